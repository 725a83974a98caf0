#!/bin/sh
# Runs the append benchmark, and sends one meta node a signal after 15 seconds.
# The longest append (append_max_ms) is how long writes paused.
#
#   scripts/failover.sh KILL --rate 40000
#   scripts/failover.sh STOP --rate 40000
#
# A frozen node is woken after ten seconds. The variables of bench.sh apply.
set -eu
signal=$1
shift
TMPDIR=$(mktemp -d)
export TMPDIR
trap 'rm -rf "$TMPDIR"' EXIT
(
	sleep 15
	victim=$(python3 -c 'import json, sys; print(json.load(open(sys.argv[1]))["nodes"][0]["pid"])' "$TMPDIR"/*/cluster/cluster.json)
	kill -"$signal" "$victim"
	sleep 10
	[ "$signal" != STOP ] || kill -CONT "$victim"
) &
"$(dirname "$0")/bench.sh" appends --duration 30s --quick "$@"
