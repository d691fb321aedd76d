# shellcheck shell=bash
# What must hold around the upgrade of a released lab. It follows that release's checks.sh.
# Then comes upgrade-VERSION.sh, with what only that release can do: export_from,
# fill_released, check_released, and counts_may_differ, a jq test of a finding's old and new count.

places=("rack1 operator" "rack2 fuzz-2" "rack3 fuzz-3" "rack4 fuzz-4")

# everywhere WANT FUNCTION waits for FUNCTION NODE AGENT to print WANT on each node.
everywhere() {
	local place
	for place in "${places[@]}"; do becomes "$1" "$2" "${place% *}" "${place#* }"; done
}

# as_old is as, with the released command, and so with the released Go client.
as_old() { PATH=${OLD_PROGRAM%/*}:$PATH as "$@"; }

old_python() { PYTHONPATH=$OLD_SOURCE/python python3 "$@"; }
blocks() { export_from "$@" | sed '1d' | sort | sha256sum; }
findings() { as "$1" "$2" findings --stale --limit 1000000 --json; }
claim_counts() { findings "$@" | jq -c '.findings[] | [.id, .subject, .cited, .claims, .relays]' | sort | sha256sum; }
finding_counts() { findings "$@" | jq -cS '.findings | map({(.id): .count}) | add'; }
counts_digest() { finding_counts "$@" | sha256sum; }
versions() { echomem roster --json | jq -r '[.nodes[].version] | unique | join(" ")'; }
level() { as "$1" "$2" status --json | jq .feature_level; }
held_on_rack4() { as rack4 fuzz-4 show "$1" --json | jq -r .id; }
waiting() { as rack3 fuzz-3 pending list --json | jq -r '.claims[].id'; }

# The lab gets traffic, a pending claim, and a claim that only one node has.
before_upgrade_1() {
	mkdir loaded
	jq 'del(.nodes[].agents[] | select(.name == "triage-2" or .name == "pager")) | .nodes[].dir = ""' lab/cluster.json >loaded/cluster.json
	fill_released
	pending_id=$(as rack3 fuzz-3 relay --allow-pending "$(printf '%016x-%064x' "$(date +%s%6N)" 2)" --json | jq -r .id)
	same_time=$(date -u +%FT%TZ)
	same_id=$(echomem observe again seen --at "$same_time" --json | jq -r .id)
	becomes "$same_id" held_on_rack4 "$same_id" # rack4's claims are taken as the whole lab's
	local node
	for node in rack1 rack2 rack3; do ssh "root@$node" systemctl stop echomem; done
	as rack4 fuzz-4 observe lonely seen
	export_from rack4 fuzz-4 >old.jsonl
	blocks_before=$(blocks rack4 fuzz-4)
	cited_before=$(claim_counts rack4 fuzz-4)
	finding_counts rack4 fuzz-4 >counts.before
	ssh root@rack4 systemctl stop echomem
	for node in rack1 rack2 rack3; do ssh "root@$node" systemctl start echomem; done
	wait_ready rack1
}

# The lab runs the new program, and is not yet finalized.
before_upgrade_2() {
	becomes "$(echomem version | cut -d' ' -f3)" versions
	everywhere 4 level
	# A lab whose disks are all distrusted would not be ready while any node is down.
	grep 'older than it was' "$MACHINES"/rack[1-4]/journal && fail "the upgrade made a disk look old"
	everywhere "$blocks_before" blocks
	everywhere "$cited_before" claim_counts
	finding_counts rack1 operator >counts.after
	everywhere "$(sha256sum <counts.after)" counts_digest
	# The rules of the count have changed for derivations alone.
	echomem claims --limit 1000000 --json | jq '[.claims[] | select(.kind == "derive") | {(.finding): true}] | add' >derived
	jq -e --slurpfile old counts.before --slurpfile derived derived "to_entries | map({old: \$old[0][.key], new: .value, derived: \$derived[0][.key]}) |
		all(.old == .new or .derived and ($(counts_may_differ)))" counts.after || fail "a count changed that the changelog does not name"
	[[ $(count rack4 fuzz-4) == 3 ]] || fail "the upgrade changed the count of plain observations"
	[[ $(waiting) == "$pending_id" ]] || fail "the pending claim is lost"
	[[ $(echomem observe again seen --at "$same_time" --json | jq -r .id) == "$same_id" ]] || fail "a request has another id"
	refused_with 403 rack2 triage-2
}

after_upgrade() {
	everywhere 6 level
	check_released

	# The released clients work, in a finding that has each new field and kind.
	local id place
	id=$(as_old rack1 triage-1 observe old-client works --json | jq -r .id)
	as_old rack1 operator relay "$id"
	as rack1 fuzz-1 observe old-client works --about "$id"
	as rack1 fuzz-1 resolve "$id"
	as_old rack1 operator status
	as_old rack1 operator roster
	as_old rack1 operator explain old-client
	as_old rack1 operator show "$(echomem show "$id" --json | jq -r .finding)"
	[[ $(as_old rack1 operator watch --min-count 2 --limit 1 --json | jq .count) -ge 2 ]] || fail "the old watch missed a finding"
	old_python "$OLD_SOURCE/python/examples/triage.py" '[[[[['
	old_python -c 'import echomem, sys
memory = echomem.Client()
finding = memory.claim(sys.argv[1]).finding
assert memory.finding(finding).count == 2 and memory.explain(finding) and memory.status()
assert [c.kind for c in memory.claims(finding=finding)] == ["observe", "relay", "observe", "resolve"]' "$id"

	# The rest of the guide expects empty pools, and peers hold copies of a pending claim.
	for place in "${places[@]}"; do
		as "${place% *}" "${place#* }" pending purge --all --dir "$MACHINES/${place% *}/var/lib/echomem"
	done
}

# The guide restores the export that the old program made, in place of a new one.
eval "released_$(declare -f before_export_and_restore_2)"
before_export_and_restore_2() {
	released_before_export_and_restore_2
	gzip <old.jsonl >lab.jsonl.gz
}

# The founders answer once the guide has retired the machine that is gone.
eval "released_$(declare -f after_export_and_restore)"
after_export_and_restore() {
	wait_ready rack1
	[[ $(blocks rack1 operator) == "$blocks_before" ]] || fail "an old export was not restored whole"
	released_after_export_and_restore
}
