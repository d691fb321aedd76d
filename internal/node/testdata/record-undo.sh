#!/usr/bin/env bash
# Records a store of 0.3.0 with all its formats in use, for undo_test.go. Run it as root:
#
#   unshare -m record-undo.sh PROGRAM FOLDER
#
# FOLDER gets a lab of one node that was killed, with a pool, a policy, compressed files, and a drop that a full
# peer forced and that could still be undone. Beside it are its answers, an export and a pager's state. Its keys guard nothing.
set -euo pipefail
program=$(realpath "$1") out=$2 port=27400 pids=()
scratch=$(mktemp -d)
trap 'kill -KILL "${pids[@]}" 2>/dev/null || true; wait; umount "$scratch"; rmdir "$scratch"' EXIT
mount -t tmpfs -o size=48m none "$scratch"
mkdir -p "$out"
"$program" cluster init --dir "$out/lab" --nodes 2 --agents-per-node 4 --port $port >/dev/null
node=$out/lab/nodes/n0000
mv "$out/lab/nodes/n0001" "$scratch"
echo 'compress = true' >>"$node/settings.toml"
mapfile -t tokens < <(jq -r '.nodes[0].agents[].token' "$out/lab/cluster.json")
export ECHOMEM_API=http://127.0.0.1:$port ECHOMEM_TOKEN=${tokens[0]}

call() { curl -sf -H "Authorization: Bearer ${tokens[$1]}" -H 'Content-Type: application/json' "$ECHOMEM_API$2" "${@:3}"; }
publish() { call "$1" /v1/claims -d "$2" | jq -er .id; }
observe() { publish "$1" '{"kind": "observe", "subject": "'"$2"'", "verdict": "crashes"'"${3:+, $3}"'}'; }
administer() { "$program" "$@" --authority "$out/lab/authority.key" >/dev/null; }
await() { until call 0 /v1/status | jq -e "$1" >/dev/null; do sleep 0.1; done; }
list() {
	local page next=
	while page=$(call 0 "/v1/$1?limit=1000${2-}${next:+&after=$next}") && jq ".${1}[]" <<<"$page" && next=$(jq -r '.next // ""' <<<"$page") && [[ $next ]]; do :; done |
		jq -s 'map(if (.body | length) > 1000 then del(.body) else . end)'
}

for dir in "$node" "$scratch/n0001"; do
	"$program" serve --dir "$dir" 2>/dev/null &
	pids+=($!)
done
await '.state == "ready" and .connected == 2'

for i in 1 2 3; do
	a=$(observe 0 "confirmed $i" '"run": "job '$i'", "evidence": [{"uri": "file:///crash-'$i'"}]')
	observe 1 "confirmed $i" '"run": "job '$i'"' >/dev/null
	observe 2 "confirmed $i" '"about": ["'"$a"'"]' >/dev/null
	b=$(publish 1 '{"kind": "relay", "parents": ["'"$a"'"], "drop": ["evidence"]}')
	publish 0 '{"kind": "derive", "subject": "conclusion '$i'", "verdict": "exploitable", "parents": ["'"$b"'"]}' >/dev/null
done
"$program" watch --state "$out/pager.state" --limit 3 >/dev/null
publish 3 '{"kind": "resolve", "parents": ["'"$a"'"], "body": "patched"}' >/dev/null
observe 3 "confirmed 3" >/dev/null
a=$(observe 0 "thought again")
publish 0 '{"kind": "retract", "parents": ["'"$a"'"], "body": "a flaky test"}' >/dev/null
observe 0 "thought again" '"default_at": "'"$(date -u -d '-1 minute' +%FT%TZ)"'"' >/dev/null
administer withhold "$(observe 1 secret '"body": "hunter2"')"
observe 2 voided '"at": "2026-06-01T12:00:00Z"' >/dev/null
administer void agent n0000-a2 --since 2026-06-01T00:00:00Z --until 2026-06-02T00:00:00Z
publish 1 '{"kind": "relay", "parents": ["'"$(printf '%016x-%064d' "$(date +%s%6N)" 7)"'"]}' >/dev/null
list claims >"$out/exported.json"
"$program" export "$out/export" --dir "$node" >/dev/null

# These finish a file of the log, which is then compressed.
filler=$(head -c 60000 /dev/zero | tr '\0' x)
for i in $(seq 71); do observe 0 "old $i" '"at": "2001-01-01T00:00:00Z", "body": "'"$filler"'"' >/dev/null; done
until compgen -G "$node/data/log/*.zst" >/dev/null; do sleep 0.1; done
list claims >"$out/claims.json"
list claims '&status=pending' >"$out/pending.json"
list findings >"$out/findings.json"

cat /dev/zero >"$scratch/filler" 2>/dev/null || true
administer retain --claims 1 --at-least 87600h --step 1s --yes
await ".claims == $(jq length "$out/exported.json")"
kill -KILL "${pids[1]}"
administer retire n0001
await '.state == "ready" and .roster == 1'
test -e "$node/data/undo"
kill -KILL "${pids[0]}"
wait
rm -f "$out/pager.state.lock" "$node/lock" "$node/data/reserve"
jq '.nodes |= .[:1]' "$out/lab/cluster.json" >"$out/cluster.json"
mv "$out/cluster.json" "$out/lab"
