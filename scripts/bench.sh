#!/bin/sh
# Runs "quarry bench ARGUMENTS" against a fresh local cluster, and removes it.
#
#   scripts/bench.sh appends --rate 5000 --size 4KiB
#
# The data lies under TMPDIR, which must be a real disk. These variables change the run:
#
#   UP_FLAGS      go to "quarry up", such as --https
#   LISTEN        the first gateway's address
#   QUARRY        the program, by default bin/quarry
#   SERVERS       another program for the cluster, and
#   DRIVER        another for the driver, to measure two versions with one driver
#   DRIVER_CORES  how many cores the driver has to itself: by default a third, and at most ten,
#                 if there are eight or more
#   FAULT         such as "kill meta-1 40" or "freeze store-2 40": what to do to which node, and
#                 after how many seconds. A frozen node is woken after 15 s.
#   DELAY         such as 3ms: the least round trip between nodes, which loopback lacks, and
#   JITTER        the mean of a random time on top. The run then ends with what the nodes sent to
#                 each other. It needs Linux and Go, and the relay shares the driver's cores.
set -eu
quarry=${QUARRY:-$(dirname "$0")/../bin/quarry}
dir=$(mktemp -d)
cores=$(nproc)
own=${DRIVER_CORES:-$((cores < 8 ? 0 : cores > 30 ? 10 : cores / 3))}
servers='' driver=''
if [ "$own" -gt 0 ] && command -v taskset >/dev/null; then
	first=$(taskset -pc $$ | sed 's/.*: //; s/[-,].*//') # not 0 if this script itself runs under taskset
	servers="taskset -c $first-$((first + cores - own - 1))"
	driver="taskset -c $((first + cores - own))-$((first + cores - 1))"
fi

up='' relay='' fault='' victim=''
trap 'set +e; kill $fault $up $relay 2>/dev/null; kill -CONT $victim 2>/dev/null; wait $up $relay; rm -rf "$dir"' EXIT
trap 'exit 130' INT TERM

start() {
	: >"$dir/up.log"
	# shellcheck disable=SC2086
	XDG_CONFIG_HOME=$dir $servers "${SERVERS:-$quarry}" up --dir "$dir/cluster" --listen "${LISTEN:-127.0.0.1:7400}" ${UP_FLAGS:-} >"$dir/up.log" 2>&1 &
	up=$!
	until grep -q '^ready' "$dir/up.log"; do
		kill -0 $up 2>/dev/null || { cat "$dir/up.log" >&2; exit 1; }
		sleep 0.2
	done
}

start
if [ -n "${DELAY:-}${JITTER:-}" ]; then
	kill $up && wait $up
	go build -C "$(dirname "$0")/delay" -o "$dir/delay"
	"$dir/delay" -move "$dir/cluster"
	$driver "$dir/delay" -trip "${DELAY:-0}" -jitter "${JITTER:-0}" "$dir/cluster" >&2 &
	relay=$!
	start
fi

# FAULT shows how long a failure pauses writes; it has no gain to measure. It is off because the pause spoils the
# other figures. Set it to time a failover. No journal entry treats it: see docs/performance.md, and
# journal/benchmark-driver.md for what counts as a pause.
if [ -n "${FAULT:-}" ]; then
	read -r action node delay <<-END
		$FAULT
	END
	victim=$(awk -v name="\"$node\"," '$1 == "\"name\":" { found = $2 == name } found && $1 == "\"pid\":" { print $2 + 0 }' "$dir/cluster/cluster.json")
	case $action:${victim:+known}:${delay:+given} in
	kill:known:given) (sleep "$delay" && kill -KILL "$victim" && echo "killed $node") >&2 & ;;
	freeze:known:given) (sleep "$delay" && kill -STOP "$victim" && echo "froze $node" && sleep 15 && kill -CONT "$victim") >&2 & ;;
	*) echo "FAULT must be kill or freeze, a node's name, and seconds" >&2 && exit 2 ;;
	esac
	fault=$!
fi
$driver "${DRIVER:-$quarry}" --cluster "$dir/cluster/cluster.json" bench "$@"
