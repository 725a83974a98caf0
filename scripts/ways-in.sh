#!/bin/bash
# Times HTTPS, S3 and the command line against a fresh local cluster with TLS. Each line has a load, the seconds
# that it took, and the seconds of the gateway's CPU. It needs curl and jq, and TMPDIR on a real disk.
#
#   QUARRY=bin/quarry scripts/ways-in.sh
#
# PORT is the gateway's, and the cluster's other ports lie just above it.
set -euo pipefail
port=${PORT:-7400}
quarry=$(realpath "${QUARRY:-$(dirname "$0")/../bin/quarry}")
dir=$(mktemp -d)
cd "$dir"
XDG_CONFIG_HOME=$dir "$quarry" up --dir cluster --listen "127.0.0.1:$port" --https >up.log 2>&1 &
up=$!
trap 'set +e; kill $up; wait $up; rm -rf "$dir"' EXIT
until grep -qs '^ready' up.log; do
	kill -0 $up || { cat up.log >&2; exit 1; }
	sleep 0.2
done
export QUARRY_CLUSTER=cluster/cluster.json
field() { jq -r "$1" $QUARRY_CLUSTER; }
gateway=$(field '.nodes[] | select(.name == "gateway-1").pid')

send() { curl --insecure --no-progress-meter --fail --fail-early --parallel --parallel-immediate --parallel-max 32 "$@" >/dev/null; }
https() { send -H "Authorization: Bearer $(field .token)" "${@:2}" "https://127.0.0.1:$port/v1/files/default/$1"; }
s3() {
	send --aws-sigv4 aws:amz:us-east-1:s3 --user "$(field '.s3.access_key + ":" + .s3.secret_key')" \
		-H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "${@:2}" "https://127.0.0.1:$((port + 1))/default/$1"
}
clocks() { echo "$(date +%s.%N) $(awk '{ print ($14 + $15) / 100 }' "/proc/$gateway/stat")"; }
timed() {
	before=$(clocks)
	"${@:2}"
	echo "$before $(clocks)" | awk -v load="$1" '{ printf "%s: %.2f %.2f\n", load, $3 - $1, $4 - $2 }'
}
piped() { "$quarry" append "$@" < <(cat lines) >/dev/null; }

head -c 1K /dev/urandom >small
head -c 64M /dev/urandom >large
head -c 24M /dev/urandom | base64 -w 200 | awk '{ print NR % 100 "\t" $0 }' >lines
timed '4,000 HTTPS appends' https 'log[1-4000]?append' --data-binary @small
timed '4,000 S3 appends' s3 'grown[1-4000]' -X PUT -H 'x-amz-write-offset-bytes: 0' --data-binary @small
timed '4,000 S3 puts' s3 'small[1-4000]' -X PUT --data-binary @small
timed '4,000 S3 gets' s3 'small[1-4000]'
timed '8 S3 puts of 64 MiB' s3 'large[1-8]' -T large
timed '8 S3 gets of 64 MiB' s3 'large[1-8]'
timed 'quarry append, 34 MB' piped default/piped
timed 'the same with --split' piped default/split/ --split
