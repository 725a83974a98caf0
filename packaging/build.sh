#!/bin/sh
# build.sh FOLDER [ARCHITECTURE...] writes a static program and a Debian package for each architecture, and their checksums.
# One commit and one version of Go always give the same bytes.
set -eu
umask 022
mkdir -p "$1"
out=$(cd "$1" && pwd)
shift
[ $# -gt 0 ] || set -- amd64 arm64
cd "$(dirname "$0")/.."
command -v dpkg-deb >/dev/null || { echo "the packages need dpkg-deb: install dpkg" >&2 && exit 1; }
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
SOURCE_DATE_EPOCH=${SOURCE_DATE_EPOCH:-$(git log -1 --format=%ct 2>/dev/null || date +%s)}
export SOURCE_DATE_EPOCH CGO_ENABLED=0

build() { go build -trimpath -ldflags=-w -o "$1" ./cmd/quarry; }

build "$work/quarry"
release=$("$work/quarry" --version | grep -oE 'v[0-9]+\.[0-9]+\.[0-9]+[-+.0-9a-z]*' | head -n 1)
# For dpkg, development builds sort by their time, and before their release.
version=$(echo "${release#v}" | sed "s/-dev/~dev$SOURCE_DATE_EPOCH/")

for architecture; do
	program=quarry-$release-linux-$architecture package=quarry_${release#v}_$architecture.deb root=$work/$architecture
	(export GOOS=linux GOARCH="$architecture" && build "$out/$program")
	install -D "$out/$program" "$root/usr/bin/quarry"
	for role in meta store gateway repacker; do
		install -D -m 644 packaging/quarry.service "$root/usr/lib/systemd/system/quarry-$role@.service"
	done
	install -m 644 packaging/quarry-backup* "$root/usr/lib/systemd/system"
	"$work/quarry" completion bash >"$work/completion"
	install -D -m 644 "$work/completion" "$root/usr/share/bash-completion/completions/quarry"
	install -D scripts/demo.sh "$root/usr/share/doc/quarry/demo.sh"
	cp -r README.md CHANGELOG.md docs monitoring "$root/usr/share/doc/quarry"
	install -D -t "$root/DEBIAN" packaging/postinst packaging/prerm
	sed "s/@VERSION@/$version/; s/@ARCHITECTURE@/$architecture/; s/@KIBIBYTES@/$(($(find "$root" -type f -exec cat {} + | wc -c) / 1024))/" \
		packaging/control >"$root/DEBIAN/control"
	dpkg-deb --root-owner-group -Zgzip --build "$root" "$out/$package" >/dev/null
	(cd "$out" && sha256sum "$program" "$package") >>"$work/SHA256SUMS"
done
tee "$out/SHA256SUMS" <"$work/SHA256SUMS"
