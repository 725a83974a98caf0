#!/bin/sh
# Lays out and runs a cluster for a benchmark, with one machine for each node. It does not
# reach the machines itself: copy it there, and run it with ssh or whatever you use.
# docs/scaling.md has the commands of a whole run.
#
#   machines.sh layout DIR 'META HOSTS' 'STORE HOSTS' 'GATEWAY HOSTS'
#       writes a plan with five replicas, and its identities. These variables change it:
#         RACKS       cuts each list into so many racks, in order (default: each host is one)
#         HDDS        the hosts of further stores, which have hard disks
#         REPACKERS   the repackers' hosts (default: one beside each gateway)
#         DRIVERS     the hosts that will "drive"
#         SHARDS, PORT, and INIT_FLAGS for "quarry init"
#   machines.sh start DIR HOST DATA       starts that host's nodes, with their data and logs under DATA
#   machines.sh stop DATA                 kills them; "start" brings them back with what they had
#   machines.sh clear DATA                kills them and deletes DATA
#   machines.sh stutter DATA PERCENT SECONDS
#       makes the machine a slow one: its nodes stand still for that share of the time, 15 ms at a go
#   machines.sh weather                   prints the share of its busy time that this machine's host withholds
#                                         for 5 s, and its connections' median round trip, delayed ACKs included
#   machines.sh bench DIR ARGUMENTS       waits until the cluster is healthy, and runs "quarry bench"
#   machines.sh drive DIR HOST REPORTS LOAD ...
#       runs one driver's share of a load, and leaves HOST.json and HOST.log in the folder REPORTS.
#       The numbers are those of all drivers together. Further flags go to "quarry bench".
#         ballast GIGABYTES [--verify]    large files that stay; or reads them back
#         archive RATE FILES SECONDS      bursts of 300 appends to open files, a third of which
#                                         expire, with reads and overwrites; then reads all back
#   machines.sh finish REPORTS HOST       waits until that "drive" has ended, and ends as it did
#   machines.sh merge DIR REPORTS [FLAGS] adds up the reports of all drivers, anywhere under REPORTS
#   machines.sh healed DIR SECONDS        waits that long for a healthy cluster with no orphan
#
# QUARRY names the program, by default bin/quarry. DIR holds all of the cluster's keys, so this
# is no way to run a real one: see docs/deploy.md for that.
# shellcheck disable=SC2086 # The lists of hosts are split into words.
set -eu
quarry=${QUARRY:-$(dirname "$0")/../bin/quarry}

fail() { echo "$*" >&2 && exit 1; }

whole() {
	for number; do
		case $number in '' | 0* | *[!0-9]*) fail "want a whole number above zero, not \"$number\"" ;; esac
	done
}

# hosts FIELDS HOST... prints their lines of a plan.
hosts() {
	fields=$1 i=0
	shift
	for host; do
		echo "  - {host: $host, ${RACKS:+rack: rack-$((i * RACKS / $# + 1)), }$fields}"
		i=$((i + 1))
	done
}

layout() {
	whole "${RACKS:-1}"
	mkdir "$1"
	{
		[ -z "${SHARDS:-}" ] || echo "shards: $SHARDS"
		[ -z "${PORT:-}" ] || echo "port: $PORT"
		printf 'replicas: 5\nhosts:\n'
		hosts 'roles: [meta]' $2
		hosts 'roles: [store]' $3
		hosts 'roles: [store], class: hdd' ${HDDS:-}
		if [ -n "${REPACKERS:-}" ]; then
			hosts 'roles: [gateway]' $4
			hosts 'roles: [repacker]' $REPACKERS
		else
			hosts 'roles: [gateway, repacker]' $4
		fi
	} >"$1/plan.yaml"
	for host in ${DRIVERS:-}; do echo "$host"; done >"$1/drivers.txt"
	"$quarry" init "$1/plan.yaml" --out "$1" ${INIT_FLAGS:-} >"$1/commands.txt"
}

start() {
	nodes=$(awk -v host="$2" '$1 == host { sub(".*/", ""); print }' "$1/commands.txt")
	[ -n "$nodes" ] || grep -qxF "$2" "$1/drivers.txt" || fail "$1 has no node on $2"
	mkdir -p "$3/identity"
	for node in $nodes; do
		! runs "$3/$node.pid" || continue
		[ -d "$3/identity/$node" ] || { cp -r "$1/identity/$node" "$3/identity/" && sync -f "$3"; }
		nohup "$quarry" "${node%-*}" --identity "$3/identity/$node" --dir "$3/$node" >>"$3/$node.log" 2>&1 </dev/null &
		echo $! >"$3/$node.pid"
	done
}

# After a restart of the machine, the number in a file may be another program's.
runs() { [ -s "$1" ] && ps -o args= -p "$(cat "$1")" 2>/dev/null | grep -qF -- "--dir ${1%.pid}"; }

stop() {
	for file in "$1"/*.pid; do
		while runs "$file"; do
			kill -KILL "$(cat "$file")" 2>/dev/null || true
			sleep 0.1
		done
		rm -f "$file"
	done
}

clear() {
	[ -d "$1/identity" ] || return 0
	stop "$1"
	rm -rf "$1"
}

stutter() {
	whole "$2" "$3"
	[ "$2" -lt 100 ] || fail "want a share under 100 percent"
	pids=$(for file in "$1"/*.pid; do ! runs "$file" || cat "$file"; done)
	[ -n "$pids" ] || fail "no node runs in $1"
	awake=$(awk "BEGIN { print 0.015 * (100 - $2) / $2 }")
	trap 'kill -CONT $pids' EXIT
	trap 'exit 130' INT TERM
	sleep "$3" &
	while kill -0 $! 2>/dev/null; do
		kill -STOP $pids
		sleep 0.015
		kill -CONT $pids
		sleep "$awake"
	done
}

weather() {
	{ head -n 1 /proc/stat && sleep 5 && head -n 1 /proc/stat; } |
		awk '{ busy = $2 + $3 + $4 + $7 + $8 + $9 - busy; stolen = $9 - stolen } END { printf "%.0f %% stolen, ", 100 * stolen / (busy + 1) }'
	ss -tin state established | sed -n 's/.* rtt:\([0-9.]*\).*/\1/p' | sort -n | awk '{ trips[NR] = $1 } END { printf "%.1f ms\n", trips[int(NR / 2) + 1] }'
}

bench() {
	cluster=$1/cluster.json tries=0
	shift
	until "$quarry" --cluster "$cluster" status >/dev/null 2>&1 &&
		"$quarry" --cluster "$cluster" node list --json | grep -q '"groups_settled": *true'; do
		# Among hundreds of machines one may always be slow. The report then says that the cluster was not healthy.
		[ $((tries += 1)) -lt 30 ] || break
		sleep 1
	done
	"$quarry" --cluster "$cluster" bench "$@"
}

drive() {
	dir=$1 report=$3/$2 drivers=$(wc -l <"$1/drivers.txt")
	line=$(grep -nxF "$2" "$1/drivers.txt") || fail "$2 is none of the DRIVERS of $1"
	mkdir -p "$3"
	shift 3
	case $1 in
	ballast)
		whole "$2"
		load="ballast --set ${line%%:*} --size 50MB --files $((($2 * 20 + drivers - 1) / drivers))"
		shift 2
		;;
	archive)
		whole "$2" "${3:-}" "${4:-}"
		load="appends --rate $((($2 + drivers - 1) / drivers)) --files $((($3 + drivers - 1) / drivers)) --duration $4s"
		load="$load --burst 300 --expiring 0.3334 --overwrites 0.001 --keep"
		shift 4
		;;
	*) fail "the loads are ballast and archive" ;;
	esac
	rm -f "$report.exit"
	code=0
	bench "$dir" $load --json "$@" >"$report.json" 2>"$report.log" || code=$?
	echo $code >"$report.exit"
	finish "${report%/*}" "${report##*/}"
}

finish() {
	[ -e "$1/$2.log" ] || fail "$2 drives nothing in $1"
	until [ -s "$1/$2.exit" ]; do sleep 1; done
	tail -n 1 "$1/$2.log"
	return "$(cat "$1/$2.exit")"
}

merge() {
	dir=$1 reports=$2
	shift 2
	while read -r host; do
		report=$(find "$reports" -name "$host.json" -size +0)
		[ -f "$report" ] || fail "want one report of $host under $reports, and found: ${report:-none}"
		set -- "$@" "$report"
	done <"$dir/drivers.txt"
	"$quarry" bench merge --together "$@"
}

healed() {
	whole "$2"
	began=$(date +%s)
	until found=$("$quarry" --cluster "$1/cluster.json" fsck) && echo "$found" | grep -qx 'orphans *0' &&
		found=$("$quarry" --cluster "$1/cluster.json" status); do
		[ $(($(date +%s) - began)) -lt "$2" ] || fail "$found"
		sleep 5
	done
	echo "healthy and without an orphan at $(date -u +%FT%TZ)"
}

case ${1:-}:$# in
layout:5 | weather:1 | start:4 | stop:2 | clear:2 | stutter:4 | finish:3 | healed:3) "$@" ;;
bench:[2-9] | drive:[6-9] | merge:[3-9] | bench:?? | drive:?? | merge:??) "$@" ;;
*) sed -n '2,/^# shellcheck/{/shellcheck/!s/^# \{0,1\}//p}' "$0" >&2 && exit 2 ;;
esac
