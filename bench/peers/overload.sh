#!/usr/bin/env bash
# Finds the most that a lab on a few cores can spread within 2 s, and then offers it twice that.
# The load runs on the machine's other cores. It needs jq and taskset. To measure
# an older program, name this one in $LOAD and add --findings 0.
#
# Usage: bench/peers/overload.sh ECHOMEM [NODES [CORES [FIRST_RATE [LOAD FLAGS...]]]]
set -euo pipefail
echomem=$1 nodes=${2:-60} cores=${3:-2} rate=${4:-500}
dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT
printf '#!/bin/sh\nexec taskset -c 0-%d %q "$@"\n' $((cores - 1)) "$(realpath "$echomem")" >"$dir/pinned"
chmod +x "$dir/pinned"

# offer RATE DURATION [FLAGS...] loads a new lab steadily, and prints a row.
offer() {
	taskset -c "$cores-$(($(nproc) - 1))" "${LOAD:-$echomem}" load --nodes "$nodes" --echomem "$dir/pinned" --rate "$1" --burst 1 \
		--duration "$2" --watch 8 --reads 0 --settle 3m --json "${@:3}" >"$dir/report" 2>"$dir/errors" || cat "$dir/errors" >&2
	jq -r '[.rate, .stored_rate, (.calls | .["publish: refused 429"].n, .["publish: local"].n, .["publish: unanswered"].n),
		.counted.node_p99_ms.worst, .cpu_us_per_claim.mean, .wrong] | map(. // 0 | round) | @tsv' "$dir/report"
}

printf 'offered\tstored\t429s\tlocal\tsilent\tp99 ms\tCPU µs\twrong\n'
best=0
while true; do
	row=$(offer "$rate" 12s "${@:5}")
	echo "$row"
	read -r _ stored _ _ _ p99 _ <<<"$row"
	((p99 <= 2000 && stored > best)) || break
	best=$stored
	rate=$((rate * 13 / 10))
done
((best > 0)) || { echo "the lab cannot take $rate a second: start lower" >&2 && exit 1; }
row=$(offer $((2 * best)) 40s "${@:5}")
read -r _ stored _ _ _ p99 _ <<<"$row"
echo "$row"
echo "Offered twice its best rate of $best, the lab stored $((100 * stored / best))% of that, with a worst p99 of $p99 ms."
