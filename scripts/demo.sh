#!/bin/sh
# Starts a cluster, writes logs line by line, shows the repacker merging their
# pieces while the writes go on, verifies every byte, and cleans up.
set -eu

quarry=${QUARRY_BINARY:-$(dirname "$0")/../bin/quarry}
logs="api billing search"
max_rounds=90

if [ ! -x "$quarry" ]; then
	echo "$quarry is missing: run \"make build\"" >&2
	exit 1
fi

work=$(mktemp -d)
cluster=
writers=
export QUARRY_CLUSTER="$work/cluster/cluster.json"

clean_up() {
	: >"$work/stop"
	for writer in $writers; do wait "$writer" || true; done
	if [ -n "$cluster" ]; then
		kill "$cluster" 2>/dev/null || true
		wait "$cluster" || true
	fi
	rm -rf "$work"
}
trap clean_up EXIT
trap 'exit 130' INT TERM HUP

fail() {
	echo "demo failed: $*" >&2
	exit 1
}

# start_cluster PORT. A home of its own keeps this cluster from becoming the
# one that the user's other commands find.
start_cluster() {
	HOME=$work XDG_CONFIG_HOME=$work "$quarry" up --dir "$work/cluster" --listen "127.0.0.1:$1" >"$work/up.log" 2>&1 &
	cluster=$!
	until grep -qs '^ready' "$work/up.log"; do
		if ! kill -0 "$cluster" 2>/dev/null; then
			cluster=
			return 1
		fi
		sleep 1
	done
}

# write_log NAME appends one line at a time, and keeps a copy of what was acknowledged.
write_log() {
	count=0
	until [ -e "$work/stop" ]; do
		count=$((count + 1))
		line="$1 request=$count status=200 bytes=$((count * 7919 % 10007))"
		echo "$line" | "$quarry" append "default/logs/$1"
		echo "$line" >>"$work/$1"
	done
}

pieces() {
	"$quarry" stat --json "default/logs/$1" | sed -n 's/.*"extents":\([0-9]*\).*/\1/p'
}

echo "Starting a cluster: 3 meta nodes, 4 stores, a gateway and a repacker."
start_cluster 17400 || start_cluster 18400 || start_cluster 19400 || fail "$(cat "$work/up.log")"

echo "Appending to 3 logs. Each line is a durable write, and at first a piece of its own."
for log in $logs; do
	echo "$log started" | tee "$work/$log" | "$quarry" append "default/logs/$log"
	echo 0 >"$work/$log.pieces"
	write_log "$log" &
	writers="$writers $!"
done

echo
for log in $logs; do printf '%-32s' "$log"; done
echo
round=0
rounds_left=3
while [ "$rounds_left" -gt 0 ]; do
	round=$((round + 1))
	[ "$round" -le "$max_rounds" ] || fail "a log was never repacked"
	sleep 2
	all_repacked=yes
	for log in $logs; do
		now=$(pieces "$log")
		[ -n "$now" ] || fail "cannot stat $log"
		mark=' '
		if [ "$now" -lt "$(cat "$work/$log.pieces")" ]; then
			mark='*'
			: >"$work/$log.repacked"
		fi
		[ -e "$work/$log.repacked" ] || all_repacked=no
		echo "$now" >"$work/$log.pieces"
		printf '%5d lines in %4d pieces %s     ' "$(($(wc -l <"$work/$log")))" "$now" "$mark"
	done
	echo
	[ "$all_repacked" = no ] || rounds_left=$((rounds_left - 1))
done
echo "* repacked, while the appends went on"

: >"$work/stop"
for writer in $writers; do wait "$writer" || fail "an append failed"; done
writers=

echo
for log in $logs; do
	"$quarry" cat "default/logs/$log" | cmp - "$work/$log" || fail "$log differs from what was written"
	echo "Verified $log: all $(($(wc -l <"$work/$log"))) lines, byte for byte."
done
echo
"$quarry" status
echo
echo "Stopping the cluster and removing its files. To keep one: quarry up"
