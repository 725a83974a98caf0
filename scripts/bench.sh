#!/bin/sh
# Runs "quarry bench ARGUMENTS" against a fresh local cluster, and removes it.
# With eight cores or more, the driver gets the last quarter of them to itself.
#
#   scripts/bench.sh appends --rate 5000 --size 4KiB
#
# UP_FLAGS goes to "quarry up". The data lies under TMPDIR, which must be a real disk.
# QUARRY is the program to measure, and DRIVER another one to measure it with.
set -eu
quarry=${QUARRY:-$(dirname "$0")/../bin/quarry}
dir=$(mktemp -d)
cores=$(nproc)
servers='' driver=''
if [ "$cores" -ge 8 ] && command -v taskset >/dev/null; then
	servers="taskset -c 0-$((cores * 3 / 4 - 1))"
	driver="taskset -c $((cores * 3 / 4))-$((cores - 1))"
fi

# shellcheck disable=SC2086
XDG_CONFIG_HOME=$dir $servers "$quarry" up --dir "$dir/cluster" --listen "${LISTEN:-127.0.0.1:7400}" ${UP_FLAGS:-} >"$dir/up.log" 2>&1 &
up=$!
trap 'kill $up 2>/dev/null; wait $up; rm -rf "$dir"' EXIT
trap 'exit 130' INT TERM
until grep -q '^ready' "$dir/up.log"; do
	kill -0 $up 2>/dev/null || { cat "$dir/up.log" >&2; exit 1; }
	sleep 0.2
done
$driver "${DRIVER:-$quarry}" --cluster "$dir/cluster/cluster.json" bench "$@"
