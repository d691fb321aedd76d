#!/usr/bin/env bash
# Records what a released program writes, for release_test.go:
#
#   record-release.sh PROGRAM FOLDER
#
# FOLDER gets a one-node lab that was killed with claims beyond its index and in
# its pool, its export, and its answers. Its keys guard nothing.
set -euo pipefail
program=$(realpath "$1") out=$2 port=27400
scratch=$(mktemp -d)
trap 'kill "${pid:-}" 2>/dev/null || true; rm -rf "$scratch"' EXIT
mkdir "$out"
"$program" cluster init --dir "$out/lab" --nodes 1 --agents-per-node 4 --port $port >/dev/null
node=$out/lab/nodes/n0000
mapfile -t tokens < <(jq -r '.nodes[0].agents[].token' "$out/lab/cluster.json")
export ECHOMEM_API=http://127.0.0.1:$port ECHOMEM_TOKEN=${tokens[0]}

serve() {
	"$program" serve --dir "$1" 2>/dev/null &
	pid=$!
	until curl -sf "$ECHOMEM_API/healthz" >/dev/null; do sleep 0.1; done
}
stop() { kill "-$1" "$pid" && { wait "$pid" || true; } && pid=; }
call() { curl -sf -H "Authorization: Bearer ${tokens[$1]}" -H 'Content-Type: application/json' "$ECHOMEM_API$2" "${@:3}"; }
publish() { call "$1" /v1/claims -d "$2" | jq -r .id; }

# The late claim is signed on a copy, so that the real node has its children alone.
echo '{"kind": "observe", "subject": "late", "verdict": "crashes", "at": "2027-01-01T00:00:00Z"}' >"$out/late.json"
cp -a "$node" "$scratch/copy"
serve "$scratch/copy"
late=$(publish 0 "@$out/late.json")
stop TERM

for round in 1 2; do
	serve "$node"
	for i in 1 2 3; do
		a=$(publish 0 '{"kind": "observe", "subject": "pkg/é'$i'.c", "verdict": "exploitable", "body": "round '$round'", "confidence": 0.75,
			"evidence": [{"uri": "file:///crash-'$i'"}, {"sha256": "'"$(sha256sum <<<$i | cut -c1-64)"'"}]}')
		b=$(publish $i '{"kind": "observe", "subject": "pkg/é'$i'.c", "verdict": "exploitable"}')
		c=$(publish 2 '{"kind": "observe", "subject": "cve-2031-000'$i'", "body": "no verdict"}')
		r=$(publish 1 '{"kind": "relay", "parents": ["'"$a"'"], "drop": ["body"]}')
		r=$(publish 3 '{"kind": "relay", "parents": ["'"$r"'"], "confidence": 0.5}')
		publish 1 '{"kind": "derive", "subject": "summary", "verdict": "bad", "parents": ["'"$r"'", "'"$b"'", "'"$c"'"]}' >/dev/null
	done
	publish "$round" '{"kind": "relay", "parents": ["'"$late"'"]}' >/dev/null
	[ $round = 2 ] || stop TERM
done
"$program" revoke agent "$(jq -r '.nodes[0].agents[3].name' "$out/lab/cluster.json")" --authority "$out/lab/authority.key" >/dev/null
call 0 '/v1/claims?limit=1000' | jq .claims >"$out/claims.json"
call 0 '/v1/claims?limit=1000&status=pending' | jq .claims >"$out/pending.json"
"$program" export "$out/export" >/dev/null
stop KILL
rm -f "$node/lock"
