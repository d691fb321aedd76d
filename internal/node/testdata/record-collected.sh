#!/usr/bin/env bash
# Records a lab that a released program has collected, for collect_test.go:
#
#   record-collected.sh PROGRAM FOLDER
#
# FOLDER gets a one-node lab that was killed, its claims and status, and the id of one that has expired. Its keys guard nothing.
set -euo pipefail
program=$(realpath "$1") out=$2 port=27400
trap 'kill "${pid:-}" 2>/dev/null || true' EXIT
mkdir -p "$out"
"$program" cluster init --dir "$out/lab" --nodes 1 --agents-per-node 2 --port $port >/dev/null
mapfile -t tokens < <(jq -r '.nodes[0].agents[].token' "$out/lab/cluster.json")
export ECHOMEM_API=http://127.0.0.1:$port ECHOMEM_TOKEN=${tokens[0]}
call() { curl -sf -H "Authorization: Bearer ${tokens[$1]}" -H 'Content-Type: application/json' "$ECHOMEM_API$2" "${@:3}"; }
observe() { call "$1" /v1/claims -d '{"kind": "observe", "subject": "'"$2"'", "verdict": "crashes", "at": "'"$3"'T00:00:00Z"}' | jq -r .id; }

"$program" serve --dir "$out/lab/nodes/n0000" 2>/dev/null &
pid=$!
until call 0 /v1/claims >/dev/null; do sleep 0.1; done
for day in 1 2 3 4 5 6; do
	observe 0 "alone $day" "2020-01-0$day" >"$out/expired"
	observe 0 "confirmed $day" "2020-01-0$day" >/dev/null
	observe 1 "confirmed $day" "2020-01-0$day" >/dev/null
done
for day in 1 2 3 4; do observe 0 "newer $day" "2020-02-0$day" >/dev/null; done
"$program" retain --claims 4 --at-least 48h --step 1s --authority "$out/lab/authority.key" >/dev/null
until [ "$(call 0 /v1/status | jq .claims)" = 16 ]; do sleep 0.1; done
sleep 1
call 0 '/v1/claims?limit=1000' | jq .claims >"$out/claims.json"
call 0 /v1/status | jq '{horizon, claims_digest}' >"$out/status.json"
kill -KILL "$pid"
wait "$pid" || true
rm -f "$out/lab/nodes/n0000/lock" "$out/lab/nodes/n0000/data/reserve"
