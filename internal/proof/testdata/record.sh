#!/usr/bin/env bash
# Records a proof and a pager's state, as a release writes them:
#
#   record.sh PROGRAM NAME
#
# The proof goes beside this script, with its lab's public key, and the state to the pager's testdata.
set -euo pipefail
program=$(realpath "$1") name=$2 here=$(realpath "$(dirname "$0")") port=27400
cd "$(mktemp -d)"
"$program" cluster init --dir lab --nodes 1 --agents-per-node 4 --port $port >/dev/null
"$program" serve --dir lab/nodes/n0000 2>/dev/null &
node=$!
trap 'kill $node; wait; rm -r "$PWD"' EXIT
mapfile -t tokens < <(jq -r '.nodes[0].agents[].token' lab/cluster.json)
as() { ECHOMEM_API=http://127.0.0.1:$port ECHOMEM_TOKEN=${tokens[$1]} "$program" "${@:2}" --json; }
page() { as 0 watch --open --state state --limit "$1"; }
until as 0 findings 2>/dev/null; do sleep 0.1; done

# Two witnesses, a copy of a run, a relay and a retraction.
first=$(as 0 observe stands crashes --run job-1 --method asan)
as 1 observe stands crashes --run job-2
as 2 observe stands crashes --run job-1
as 2 relay "$(jq -r .id <<<"$first")"
as 3 retract "$(as 3 observe stands crashes | jq -r .id)"
as 0 export --finding "$(jq -r .finding <<<"$first")" "$here/$name.jsonl"
as 0 status | jq -r .authority >"$here/$name.authority"

as 0 observe fixed crashes
fixed=$(as 1 observe fixed crashes | jq -r .finding)
page 2
as 0 resolve "$fixed"
page 1
cp state "$here/../../tools/notify/testdata/$name.state"
