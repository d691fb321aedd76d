#!/usr/bin/env bash
# Builds a static archive for each architecture, and their checksums.
#
#   deploy/release.sh [VERSION [OUT_DIR [ARCH...]]]
#
# The same commit, version and Go give the same bytes. It needs Go and GNU tar.
set -euo pipefail

source=$(cd "$(dirname "$0")/.." && pwd)
version=${1:-$(git -C "$source" describe --tags --match 'v[0-9]*' --always --dirty)}
out=${2:-$source/dist}
architectures=("${@:3}")
((${#architectures[@]})) || architectures=(amd64 arm64)

if [[ ! $version =~ ^[A-Za-z0-9][A-Za-z0-9.+_-]*$ ]]; then
	echo "release: a version is letters, digits and . + _ -, such as v0.3.0" >&2
	exit 1
fi

umask 022
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT
mkdir -p "$out"

archives=()
for architecture in "${architectures[@]}"; do
	name=echomem-$version-linux-$architecture
	mkdir -p "$stage/$name"/{claim/testdata,deploy,examples/typescript,python/{echomem,examples}}
	CGO_ENABLED=0 GOOS=linux GOARCH=$architecture go -C "$source" build -trimpath -buildvcs=false \
		-ldflags "-s -w -X tallowreach.example/echomem/internal/release.stamped=$version" -o "$stage/$name/echomem" ./cmd/echomem
	cp -r "$source"/{README.md,CHANGELOG.md,LICENSE,docs} "$stage/$name/"
	cp "$source"/claim/testdata/vectors.json "$stage/$name/claim/testdata/"
	cp "$source"/deploy/{Containerfile,echomem.service,lab.sh,alerts.yml,dashboard.json} "$stage/$name/deploy/"
	cp "$source"/python/pyproject.toml "$stage/$name/python/"
	cp "$source"/python/echomem/{*.py,py.typed} "$stage/$name/python/echomem/"
	cp "$source"/python/examples/*.py "$stage/$name/python/examples/"
	cp "$source"/examples/typescript/{agent.ts,*.json} "$stage/$name/examples/typescript/"
	tar -C "$stage" --sort=name --owner=0 --group=0 --numeric-owner --mode=u=rwX,go=rX --mtime=2027-01-01T00:00Z -cf - "$name" |
		gzip -n >"$out/$name.tar.gz"
	archives+=("$name.tar.gz")
	echo "$out/$name.tar.gz"
done
(cd "$out" && sha256sum "${archives[@]}" >SHA256SUMS)
