#!/bin/bash
# Loads a lab for 20 s and, half-way, kills or freezes a tenth of its nodes, the top of the tree among them.
# The report's second window is the 10 s after the fault. Then the nodes come back, because a few claims have both
# their copies on them.
#
# Usage: bench/mesh/tenth.sh ECHOMEM KILL|STOP [NODES [PORT]]
set -euo pipefail
echomem=$1 signal=$2 nodes=${3:-100} port=${4:-21000}
lab=$(mktemp -d)
declare -A pid
trap 'kill -KILL "${pid[@]}" 2>/dev/null || true; wait 2>/dev/null; rm -rf "$lab"' EXIT

serve() {
  GOMAXPROCS=2 "$echomem" serve --dir "$lab/lab/nodes/$1" 2>>"$lab/$1.log" &
  pid[$1]=$!
}

sleep_past() { while (($(date +%s) <= $1)); do sleep 0.02; done; }

"$echomem" cluster init --dir "$lab/lab" --nodes "$nodes" --port "$port" >/dev/null
for dir in "$lab"/lab/nodes/*; do serve "$(basename "$dir")"; done
sleep 10 # for the tree to take its settled shape

top=$(basename "$(grep -L 'took an uplink' "$lab"/*.log)" .log)
mapfile -t faulty < <(echo "$top"; printf '%s\n' "${!pid[@]}" | grep -vx "$top" | shuf -n $((nodes / 10 - 1)))

while IFS= read -r line; do
  echo "$line"
  if [[ $line =~ from\ Unix\ time\ ([0-9]+) ]]; then
    start=${BASH_REMATCH[1]}
    sleep_past $((start + 10))
    for name in "${faulty[@]}"; do kill "-$signal" "${pid[$name]}"; done
    sleep_past $((start + 21))
    for name in "${faulty[@]}"; do
      if [[ $signal == KILL ]]; then serve "$name"; else kill -CONT "${pid[$name]}"; fi
    done
  fi
done < <("$echomem" load --dir "$lab/lab" --duration 20s --window 10s --faulty "$(IFS=,; echo "${faulty[*]}")" 2>&1)
