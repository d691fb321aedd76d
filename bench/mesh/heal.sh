#!/bin/bash
# Splits 16 nodes in half, publishes what a 10-minute split at 1,333 claims a second would leave, but in 40 s, and times
# the heal while 1,333 a second go on. It needs nftables, 10 GB in $TMPDIR and a
# network namespace of its own.
#
# Usage: unshare -rn bench/mesh/heal.sh ECHOMEM [RATE]
set -euo pipefail
echomem=$1 rate=${2:-20000}
lab=$(mktemp -d)
pids=()
trap 'kill -KILL "${pids[@]}" 2>/dev/null || true; wait 2>/dev/null; rm -rf "$lab"' EXIT

ip link set lo up
"$echomem" cluster init --dir "$lab/lab" --nodes 16 --hosts "$(seq -s, -f 127.0.0.%g 2 17)" >/dev/null
for dir in "$lab"/lab/nodes/*; do
  GOMAXPROCS=2 "$echomem" serve --dir "$dir" 2>/dev/null &
  pids+=($!)
done
mapfile -t apis < <(grep -o 'http://[0-9.:]*' "$lab/lab/cluster.json")

metric() { for api in "${apis[@]}"; do curl -s "$api/metrics" | awk -v name="$1" '$1 == name { printf "%.0f\n", $2 }'; done; }
total() { metric "$1" | awk '{ sum += $1 } END { printf "%.0f", sum }'; }

sleep 2
nft -f - <<'RULES'
table ip split {
  chain input {
    type filter hook input priority 0
    ip saddr 127.0.0.2-127.0.0.9 ip daddr 127.0.0.10-127.0.0.17 drop
    ip saddr 127.0.0.10-127.0.0.17 ip daddr 127.0.0.2-127.0.0.9 drop
  }
}
RULES
sleep 6
# Its check fails, because the sides cannot agree yet.
"$echomem" load --dir "$lab/lab" --rate "$rate" --batch 200 --duration 37s --reads 0 --watch 1 --settle 1s >/dev/null 2>&1 || true

"$echomem" load --dir "$lab/lab" --seed 2 --duration 10m --reads 0 --watch 1 >/dev/null 2>&1 &
pids+=($!)
sleep 1
before=$(date -u +%FT%T.%3NZ)
sleep 3

token() { grep -o '"token": *"[^"]*' "$lab/lab/cluster.json" | sed -n "$(($1 * 5 + 1))s/.*\"//p"; }
digests() {
  for i in "${!apis[@]}"; do
    curl -s -H "Authorization: Bearer $(token "$i")" "${apis[i]}/v1/status?before=$before" | grep -o '"digest":"[^"]*'
  done | sort -u | wc -l
}

claims=$(total echomem_claims) pending=$(total echomem_pending_claims) cpu=$(total process_cpu_seconds_total)
mapfile -t received < <(metric echomem_peer_received_bytes_total)
nft delete table ip split
healed=$(date +%s%3N)
until (($(digests) == 1)); do
  sleep 0.5
  echo "$(($(date +%s%3N) - healed)) ms: thousands of claims $(metric echomem_claims | awk '{ printf "%d ", $1 / 1000 }')pending $(total echomem_pending_claims)"
done
echo "agreed in $(($(date +%s%3N) - healed)) ms; each node gained $((($(total echomem_claims) - claims) / 16)) claims;" \
  "$pending were pending; $(($(total process_cpu_seconds_total) - cpu)) s of CPU in all"
echo "MB received: $(paste <(metric echomem_peer_received_bytes_total) <(printf '%s\n' "${received[@]}") | awk '{ printf "%d ", ($1 - $2) / 1e6 }')"
