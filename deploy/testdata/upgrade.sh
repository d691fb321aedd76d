# shellcheck shell=bash
# What must hold around the upgrade of a released lab. It follows that release's checks.sh.

blocks() { as "$1" "$2" export - --stale | sed '1d' | sort | sha256sum; }
claim_counts() { as "$1" "$2" findings --stale --limit 1000000 --json | jq -c '.findings[] | [.id, .subject, .cited, .claims, .relays]' | sort | sha256sum; }
finding_counts() { as "$1" "$2" findings --stale --limit 1000000 --json | jq -c '.findings | map({(.id): .count}) | add'; }
versions() { echomem roster --json | jq -r '[.nodes[].version] | unique | join(" ")'; }
held_on_rack4() { as rack4 fuzz-4 show "$1" --json | jq -r .id; }
waiting() { as rack3 fuzz-3 pending list --json | jq -r '.claims[].id'; }

# The lab gets traffic, a pending claim, and a claim that only one node has.
before_upgrade_1() {
	mkdir loaded
	jq 'del(.nodes[].agents[] | select(.name == "triage-2")) | .nodes[].dir = ""' lab/cluster.json >loaded/cluster.json
	echomem load --dir loaded --preload 20000 --duration 2s --warmup 0s --rate 300
	pending_id=$(as rack3 fuzz-3 relay --allow-pending "$(printf '%016x-%064x' 2 2)" --json | jq -r .id)
	same_id=$(echomem observe again seen --at 2026-01-02T03:04:05Z --json | jq -r .id)
	becomes "$same_id" held_on_rack4 "$same_id" # rack4's claims are taken as the whole lab's
	local node
	for node in rack1 rack2 rack3; do ssh "root@$node" systemctl stop echomem; done
	as rack4 fuzz-4 observe alone seen
	blocks_before=$(blocks rack4 fuzz-4)
	cited_before=$(claim_counts rack4 fuzz-4)
	finding_counts rack4 fuzz-4 >counts.before
	ssh root@rack4 systemctl stop echomem
	for node in rack1 rack2 rack3; do ssh "root@$node" systemctl start echomem; done
	wait_ready rack1
}

after_upgrade() {
	becomes "$(echomem version | cut -d' ' -f3)" versions
	local place
	for place in "rack1 operator" "rack2 fuzz-2" "rack3 fuzz-3" "rack4 fuzz-4"; do
		# shellcheck disable=SC2086 # a node and an agent
		becomes "$blocks_before" blocks $place && becomes "$cited_before" claim_counts $place
	done
	# Conclusions from an agent's own observations now count, so no count falls and some may rise.
	finding_counts rack1 operator | jq -e --slurpfile old counts.before 'to_entries | all(.value >= $old[0][.key])'
	[[ $(count rack4 fuzz-4) == 3 ]] || fail "the upgrade changed the count of plain observations"
	[[ $(waiting) == "$pending_id" ]] || fail "the pending claim is lost"
	[[ $(echomem observe again seen --at 2026-01-02T03:04:05Z --json | jq -r .id) == "$same_id" ]] || fail "a request has another id"
	refused_with 403 rack2 triage-2

	# The rest of the guide expects empty pools. Peers now hold a copy of a pending claim.
	for place in "rack3 fuzz-3" "rack1 operator" "rack2 fuzz-2" "rack4 fuzz-4"; do
		# shellcheck disable=SC2086
		as $place pending purge --all --dir "$MACHINES/${place% *}/var/lib/echomem"
	done
}
