#!/usr/bin/env bash
# Grows one node to 200 million small claims, or as far as the disk and the time allow. Then it times a restart and reads,
# runs the node in 1 GiB through a cut of 5 million (which needs root), and times each feature through each interface. It needs about 75 GB.
#
#   go build -o bin/ ./cmd/echomem ./bench/store ./bench/features && bench/size/run.sh DIR [SECONDS_TO_FILL [SEED]]
set -u
dir=$1
store=(bin/store -dir "$dir" -ledger "${TMPDIR:-/tmp}/$(basename "$dir").ledger" -seed "${3:-1}" -cores 12 -reach 70)
mkdir -p "$dir"

free_gb() { df --output=avail -BG "$dir" | tr -dc 0-9; }

millions=0
while ((millions < 200 && SECONDS < ${2:-3600} && $(free_gb) > 7)); do
	millions=$((millions + 10))
	"${store[@]}" -millions $millions -samples 0 || exit
done
echo "filled in $SECONDS s, with $(free_gb) GiB free"
"${store[@]}" -millions $millions -samples 300 -differences 0
cut=()
((millions > 70)) && cut=(-retain $((millions - 5)))
"${store[@]}" -millions $millions -samples 0 -serve 50,50 -phase 30s -memory 1024 -kills 1 "${cut[@]}"

bin/echomem serve --dir "$dir/nodes/n0000" 2>"$dir/node.log" &
node=$!
trap 'kill $node' EXIT
field() { grep -m1 "\"$1\"" "$dir/cluster.json" | cut -d'"' -f4; }
until curl -s "$(field api)/healthz" | grep -q '"ready"'; do
	kill -0 $node || exit
	sleep 0.2
done
ECHOMEM_API=$(field api) ECHOMEM_TOKEN=$(field token) bin/features -echomem bin/echomem -runs 3
