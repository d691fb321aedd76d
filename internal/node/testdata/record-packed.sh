#!/usr/bin/env bash
# Records a store of feature level 3 or above, for packed_test.go:
#
#   record-packed.sh PROGRAM FOLDER
#
# FOLDER gets a one-node lab that was killed, with a packed log, a pool, a policy with a total, and dropped claims that are
# still in the log. Beside it are its answers, and the id of a claim that has expired. Its keys guard nothing.
set -euo pipefail
program=$(realpath "$1") out=$2 port=27400
trap 'kill "${pid:-}" 2>/dev/null || true' EXIT
mkdir -p "$out"
"$program" cluster init --dir "$out/lab" --nodes 1 --agents-per-node 3 --port $port >/dev/null
node=$out/lab/nodes/n0000
mapfile -t tokens < <(jq -r '.nodes[0].agents[].token' "$out/lab/cluster.json")
export ECHOMEM_API=http://127.0.0.1:$port ECHOMEM_TOKEN=${tokens[0]}

call() { curl -sf -H "Authorization: Bearer ${tokens[$1]}" -H 'Content-Type: application/json' "$ECHOMEM_API$2" "${@:3}"; }
say() { call "$1" /v1/claims -d "$(jq -n "$2")" | jq -er .id; }
serve() {
	"$program" serve --dir "$node" 2>/dev/null &
	pid=$!
	until call 0 /v1/claims >/dev/null; do sleep 0.1; done
}

serve
say 0 '{kind: "observe", subject: "alone", verdict: "crashes", at: "2001-01-01T00:00:00Z"}' >"$out/expired"
for i in 1 2 3; do
	bug="kind: \"observe\", subject: \"bug $i\", verdict: \"crashes\""
	seen=$(say 0 "{$bug, run: \"job $i\", method: \"asan\", built_at: \"2026-01-01T00:00:00Z\"}")
	say 1 "{$bug, method: \"codeql\"}" >/dev/null
	say 2 "{kind: \"derive\", subject: \"conclusion $i\", verdict: \"exploitable\", parents: [\"$seen\"]}" >/dev/null
done
say 2 "{kind: \"resolve\", parents: [\"$seen\"], at: \"$(date -u +%FT%T.%6NZ)\"}" >/dev/null
for agent in 0 1; do say $agent '{kind: "observe", subject: "bug 1", same_as: "bug 2"}' >/dev/null; done
say 1 "{kind: \"relay\", parents: [\"$(printf '%016x-%064d' "$(date +%s%6N)" 7)\"]}" >/dev/null

# From level 4 these are blocks of version 7, which record their line.
jq -nc 'range(2) | {kind: "observe", subject: "imported", verdict: "crashes", body: "line \(.)"}' | ECHOMEM_IMPORT_AS=mine "$program" import - >/dev/null

# From level 5 there are copies, attachments and voids by name, and the resolve above is of version 8.
if (($(call 0 /v1/status | jq .feature_level) >= 5)); then
	say 2 '{kind: "observe", subject: "bug 1", verdict: "crashes", run: "job 1", copy: true}' >/dev/null
	"$program" observe attached crashes --attach "$out/expired" >/dev/null
	sound=$(say 1 '{kind: "observe", subject: "before the void", verdict: "crashes"}')
	say 1 '{kind: "observe", subject: "misdated", verdict: "crashes", at: "2026-06-01T00:00:00Z"}' >/dev/null
	"$program" void agent n0000-a1 --after "$sound" --authority "$out/lab/authority.key" >/dev/null
fi

# These are enough for a dictionary.
jq -n '{claims: [range(150) | {kind: "observe", subject: "filler", verdict: "crashes", body: ("report \(.)" + " of a long trace" * 150)}]}' |
	call 0 /v1/claims/batch -d @- >/dev/null
until compgen -G "$node/data/log/*.dictionary" >/dev/null && (($(stat -c %s "$node/data/log/00000001.log") < 100000)); do sleep 0.1; done

"$program" retain --claims 100 --total 1000 --reach --at-least 175200h --step 24h --now --yes --authority "$out/lab/authority.key" >/dev/null
until [ -e "$node/data/log/dropped" ] && ! call 0 "/v1/claims/$(cat "$out/expired")" >/dev/null; do sleep 0.1; done
kill "$pid"
wait "$pid"
serve
say 0 '{kind: "observe", subject: "beyond the index", verdict: "crashes"}' >/dev/null

call 0 '/v1/claims?limit=1000' | jq -c '.claims | map(if .subject == "filler" then {id} else . end)' >"$out/claims.json"
call 0 '/v1/claims?status=pending' | jq .claims >"$out/pending.json"
call 0 /v1/findings | jq '.findings | map(del(.body))' >"$out/findings.json"
call 0 /v1/status | jq '{horizon, claims_digest, policy}' >"$out/status.json"
kill -KILL "$pid"
wait "$pid" || true
rm -f "$node/lock" "$node/data/reserve"
