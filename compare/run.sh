#!/bin/sh
# Installs and builds what the comparison needs, runs it, and removes its data. See README.md.
#
#   compare/run.sh [-measure DURATION] [quarry] [jetstream] [ceph]
#   compare/run.sh install
#
# The data lies under TMPDIR, which must be a real disk.
set -eu
cd "$(dirname "$0")"
packages='ceph-mon ceph-mgr ceph-osd librados-dev gcc'
nats_server=github.com/nats-io/nats-server/v2@v2.15.3
bin=$PWD/bin

# shellcheck disable=SC2086
install() {
	if ! dpkg -s $packages >/dev/null 2>&1; then
		as_root=$([ "$(id -u)" = 0 ] || echo sudo)
		$as_root apt-get update -qq
		$as_root env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends $packages
	fi
	GOBIN=$bin go install $nats_server
	CGO_ENABLED=0 go build -C .. -o "$bin/" ./cmd/quarry
	CGO_ENABLED=1 go build -o "$bin/" .
}
install >&2
[ "${1:-}" != install ] || exit 0

# As in scripts/bench.sh, the driver has a third of the cores to itself, and at most ten.
export PATH="$bin:$PATH"
cores=$(OMP_NUM_THREADS='' nproc)
[ "$cores" -ge 8 ] || exec compare "$@"
first=$(taskset -pc $$ | sed 's/.*: //; s/[-,].*//')
end=$((first + cores))
split=$((end - (cores > 30 ? 10 : cores / 3)))
exec taskset -c "$split-$((end - 1))" compare -server-cores "$first-$((split - 1))" "$@"
