#!/usr/bin/env bash
# Records a released program's backups, for cmd/echomem/backup_released_test.go:
#
#   record-release.sh PROGRAM FOLDER
#
# FOLDER gets three snapshots of a lab with a policy, an export from the time of the last, the lab's status then, and its
# authority's key, which guards nothing.
set -euo pipefail
program=$(realpath "$1") out=$2 port=27410 lab=$(mktemp -d)/lab
trap 'kill "${pid:-}" 2>/dev/null || true; wait; rm -rf "$(dirname "$lab")"' EXIT
mkdir -p "$out"
"$program" cluster init --dir "$lab" --nodes 1 --agents-per-node 2 --port $port >/dev/null
mapfile -t tokens < <(jq -r '.nodes[0].agents[].token' "$lab/cluster.json")
export ECHOMEM_API=http://127.0.0.1:$port ECHOMEM_TOKEN=${tokens[0]}
call() { curl -sf -H "Authorization: Bearer ${tokens[$1]}" -H 'Content-Type: application/json' "$ECHOMEM_API$2" "${@:3}"; }
observe() { call "$1" /v1/claims -d '{"kind": "observe", "subject": "'"$2"'", "verdict": "crashes", "at": "'"$3"'T00:00:00Z"}' | jq -r .id; }
follow() { call 0 /v1/claims -d '{"kind": "'"$1"'", "parents": ["'"$2"'"]}' >/dev/null; }

"$program" serve --dir "$lab/nodes/n0000" 2>/dev/null &
pid=$!
until call 0 /v1/claims >/dev/null; do sleep 0.1; done
for day in 1 2 3 4 5 6; do
	observe 0 "alone $day" "2020-01-0$day" >/dev/null
	observe 1 "confirmed $day" "2020-01-0$day" >/dev/null
	confirmed=$(observe 0 "confirmed $day" "2020-01-0$day")
done
"$program" backup "$out/backups"
follow resolve "$confirmed"
follow retract "$(observe 0 mistaken 2020-02-01)"
observe 0 newer 2020-02-02 >/dev/null
"$program" backup "$out/backups"
"$program" retain --claims 4 --at-least 48h --step 1s --now --yes --authority "$lab/authority.key" >/dev/null
until [ "$(call 0 /v1/status | jq .claims)" = 16 ]; do sleep 0.1; done
"$program" backup "$out/backups"
"$program" export "$out/export"
call 0 /v1/status | jq '{claims, claims_digest}' >"$out/status.json"
cp "$lab/authority.key" "$out"
