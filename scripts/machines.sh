#!/bin/sh
# Lays out and runs a cluster for a benchmark, with one machine for each node. It does not
# reach the machines itself: copy it there, and run it with ssh or whatever you use.
#
#   machines.sh layout DIR 'META HOSTS' 'STORE HOSTS' 'GATEWAY HOSTS'
#       writes a plan with five replicas and a repacker beside each gateway, and its identities
#   machines.sh start DIR HOST DATA   starts that host's nodes, with their data and logs under DATA
#   machines.sh stop DATA             kills them; "start" brings them back with what they had
#   machines.sh clear DATA            kills them and deletes DATA
#   machines.sh bench DIR ARGUMENTS   waits until the cluster is healthy, and runs "quarry bench"
#
# For example, with the program, this script and the folder "trial" on every machine:
#
#   metas='m1 m2 m3 m4 m5' stores='s1 s2 s3 s4 s5 s6 s7 s8 s9 s10' gateways='g1 g2 g3'
#   scripts/machines.sh layout trial "$metas" "$stores" "$gateways"
#   for host in $metas $stores $gateways; do ssh $host scripts/machines.sh start trial $host /data/trial; done
#   ssh driver scripts/machines.sh bench trial appends --rate 5000 --size 4KiB
#   for host in $metas $stores $gateways; do ssh $host scripts/machines.sh clear /data/trial; done
#
# QUARRY names the program, by default bin/quarry, SHARDS sets the number of shards, and INIT_FLAGS
# go to "quarry init". DIR holds all of the cluster's keys, so this is no way to run a real one:
# see docs/deploy.md for that.
set -eu
quarry=${QUARRY:-$(dirname "$0")/../bin/quarry}

layout() {
	mkdir "$1"
	{
		[ -z "${SHARDS:-}" ] || echo "shards: $SHARDS"
		printf 'replicas: 5\nhosts:\n'
		for host in $2; do echo "  - {host: $host, roles: [meta]}"; done
		for host in $3; do echo "  - {host: $host, roles: [store]}"; done
		for host in $4; do echo "  - {host: $host, roles: [gateway, repacker]}"; done
	} >"$1/plan.yaml"
	# shellcheck disable=SC2086
	"$quarry" init "$1/plan.yaml" --out "$1" ${INIT_FLAGS:-} >"$1/commands.txt"
}

start() {
	nodes=$(awk -v host="$2" '$1 == host { sub(".*/", ""); print }' "$1/commands.txt")
	[ -n "$nodes" ] || { echo "$1 has no node on $2" >&2 && exit 1; }
	mkdir -p "$3/identity"
	for node in $nodes; do
		[ -d "$3/identity/$node" ] || { cp -r "$1/identity/$node" "$3/identity/" && sync; }
		nohup "$quarry" "${node%-*}" --identity "$3/identity/$node" --dir "$3/$node" >>"$3/$node.log" 2>&1 </dev/null &
		echo $! >"$3/$node.pid"
	done
}

stop() {
	for file in "$1"/*.pid; do
		[ -s "$file" ] || continue
		pid=$(cat "$file")
		# After a restart of the machine, the number may be another program's.
		while ps -o args= -p "$pid" | grep -qF -- "--dir ${file%.pid}"; do
			kill -KILL "$pid" 2>/dev/null || true
			sleep 0.1
		done
		rm "$file"
	done
}

clear() {
	[ -d "$1/identity" ] || return 0
	stop "$1"
	rm -rf "$1"
}

bench() {
	cluster=$1/cluster.json tries=0
	shift
	until "$quarry" --cluster "$cluster" status >/dev/null 2>&1; do
		[ $((tries += 1)) -lt 60 ] || exec "$quarry" --cluster "$cluster" status
		sleep 1
	done
	exec "$quarry" --cluster "$cluster" bench "$@"
}

case ${1:-}:$# in
layout:5 | start:4 | stop:2 | clear:2 | bench:[2-9] | bench:??) "$@" ;;
*) sed -n '2,/^set /s/^# \{0,1\}//p' "$0" >&2 && exit 2 ;;
esac
