#!/bin/sh
# Times backups and restores between fresh local clusters, and removes them.
#
#   scripts/backup-bench.sh large    one file of LARGE bytes (default 2G) that do not compress, beside its put
#   scripts/backup-bench.sh small    SMALL files (default 200000) of 1 KiB
#   scripts/backup-bench.sh follow   "backup --follow" under RATE appends a second (default 50000) to FILES files (100000), for SECONDS_OF_LOAD (60)
#
# The data lies under TMPDIR. UP_FLAGS go to "quarry up", and PORT is the first of 200 ports. It needs curl and jq.
set -eu
quarry=${QUARRY:-$(dirname "$0")/../bin/quarry}
dir=$(mktemp -d) pids='' port=${PORT:-7400}
trap 'set +e; kill $pids 2>/dev/null; wait; rm -rf "$dir"' EXIT
trap 'exit 130' INT TERM

up() {
	# shellcheck disable=SC2086
	XDG_CONFIG_HOME=$dir "$quarry" up --dir "$dir/$1" --listen "127.0.0.1:$2" ${UP_FLAGS:-} >"$dir/$1.log" 2>&1 &
	pids="$pids $!"
	until grep -qs '^ready' "$dir/$1.log"; do
		kill -0 $! 2>/dev/null || { cat "$dir/$1.log" >&2; exit 1; }
		sleep 0.2
	done
}

old() { "$quarry" --cluster "$dir/old" "$@"; }
new() { "$quarry" --cluster "$dir/new" "$@"; }

# timed LABEL COUNT UNIT COMMAND... prints the count a second.
timed() {
	sync # No step pays for the writes of the one before.
	label=$1 count=$2 unit=$3 began=$(date +%s.%N)
	shift 3
	"$@" >/dev/null
	echo "$began $(date +%s.%N)" | awk -v label="$label" -v count="$count" -v unit="$unit" '{ printf "%s: %.2f s, %.0f %s/s\n", label, $2 - $1, count / ($2 - $1), unit }'
}

# there_and_back COUNT UNIT
there_and_back() {
	timed backup "$1" "$2" old backup "$dir/backup"
	timed 'backup, unchanged' "$1" "$2" old backup "$dir/backup"
	timed verify "$1" "$2" old backup verify "$dir/backup"
	up new $((port + 100))
	timed restore "$1" "$2" new restore "$dir/backup"
	timed 'restore, again' "$1" "$2" new restore "$dir/backup"
	timed 'restore to a folder' "$1" "$2" new restore "$dir/backup" --to "$dir/folder"
}

up old "$port"
case ${1:-} in
large)
	head -c "${LARGE:-2G}" /dev/urandom >"$dir/large"
	megabytes=$(($(wc -c <"$dir/large") / 1000000))
	timed put $megabytes MB old put "$dir/large" default/large
	rm "$dir/large"
	there_and_back $megabytes MB
	;;
small)
	# Each append of a batch makes a file.
	awk -v files="${SMALL:-200000}" -v dir="$dir" 'BEGIN {
		for (i = 0; i < files; i++) {
			text = ""
			while (length(text) < 1024) text = text sprintf("%08x", rand() * 2^31)
			batch = dir "/batch-" int(i / 1000)
			printf "default/host-%d/%d.log 1024\n\n%s", i % 100, i, text >batch
			if (i % 1000 == 999) close(batch)
		}
	}'
	for batch in "$dir"/batch-*; do
		curl -sSf -o /dev/null -H "Authorization: Bearer $(jq -r .token "$dir/old/cluster.json")" --data-binary "@$batch" "http://127.0.0.1:$port/v1/appends"
	done
	there_and_back "$(old status --json | jq .files)" files
	;;
follow)
	"$quarry" --cluster "$dir/old" backup "$dir/backup" --follow --json >"$dir/rounds" &
	pids="$pids $!"
	(while sleep 1; do old status --json | jq '.backups[].lag_seconds'; done >"$dir/lags" 2>/dev/null) &
	watcher=$! pids="$pids $!"
	old bench appends --quick --json --rate "${RATE:-50000}" --files "${FILES:-100000}" --duration "${SECONDS_OF_LOAD:-60}s" | tail -1 |
		jq -c '.figures | {appends_per_second, append_failures, append_p50_ms, append_p99_ms, read_first_byte_p99_ms, server_cpu_per_append_us}'
	kill $watcher
	echo "longest lag: $(sort -g "$dir/lags" | tail -1) s"
	jq -c '{seconds: ([.point, .began] | map(sub("\\.\\d+Z"; "Z") | fromdate) | .[0] - .[1]), changed_files, read_bytes, sent_bytes}' "$dir/rounds"
	echo "indexes: $(du -sb "$dir/backup/index" | cut -f1) bytes"
	;;
*) sed -n '2,8s/^# \{0,1\}//p' "$0" >&2 && exit 2 ;;
esac
