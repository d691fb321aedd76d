# shellcheck shell=bash
# What must hold around each section of docs/operations.md and troubleshooting.md. The test calls
# before_SECTION_N ahead of its Nth block, and after_SECTION behind its last.

fail() {
	echo "check failed: $*" >&2
	exit 1
}

# as NODE AGENT COMMAND... runs a command with the token that the machine holds for an agent.
as() {
	ECHOMEM_API=http://$(api_of "$1") ECHOMEM_TOKEN=$(jq -r .token "$MACHINES/$1/var/lib/echomem/agents/$2.key") echomem "${@:3}"
}

# becomes WANT COMMAND... waits for a command to print WANT.
becomes() {
	local deadline=$((SECONDS + 60)) got
	until got=$("${@:2}") && [[ $got == "$1" ]]; do
		((SECONDS < deadline)) || fail "${*:2} printed '$got', not '$1'"
		sleep 0.1
	done
}

refused_with() {
	local message
	message=$(as "${@:2}" status 2>&1) && fail "the token of $3 still works on $2"
	[[ $message == *"($1 "* ]] || fail "$3 on $2 got: $message"
}

count() { as "$1" "$2" findings overflow --verdict exploitable --json | jq '.findings[0].count'; }
roster() { as "$1" "$2" roster --json | jq -r '[.nodes[].name] | sort | join(" ")'; }
alone() { echomem findings --prefix alone --limit 5000 --json | jq '.findings | length'; }
leaked() { as "$1" "$2" explain staging-db --json | jq -r '.. | strings | select(contains("hunter2"))'; }
posted() { jq -rs 'map("\(.subject) \(if .fell then "fell" else .count end)") | join(", ")' "$POSTS"; }
report_under_way() { jq -s 'last | has("begin") or has("unsure")' pager.state; }
pending() { echomem status --json | jq .pending; }
peer_of_rack3() { echomem roster --json | jq -r '.nodes[] | select(.name == "rack3") | .peer'; }

after_install_the_nodes() {
	wait_ready rack2
	as rack2 fuzz-2 observe overflow exploitable
	as rack2 triage-2 observe overflow exploitable
	becomes 2 count rack1 operator
}

after_add_machines() {
	[[ $(count rack5 fuzz-5) == 2 ]] || fail "a new node was ready without the old claims"
	becomes "rack1 rack2 rack3 rack4 rack5" roster rack2 fuzz-2
	as rack5 fuzz-5 observe overflow exploitable
	as rack5 triage-5 observe overflow exploitable
	becomes 4 count rack1 operator
}

after_add_move_or_rekey_an_agent() {
	as rack2 reviewer observe overflow exploitable
	as rack4 fuzz-5 observe overflow exploitable
	becomes 5 count rack5 triage-5
	refused_with 401 rack5 fuzz-5
	as rack1 pager observe overflow exploitable && fail "a read-only token published"
	as rack1 pager status
}

after_change_a_node_s_address() { becomes "$ANNEX" peer_of_rack3; }

# The machine that is retired holds claims that it took while no peer ran.
before_retire_a_machine_1() {
	local node
	for node in rack1 rack2 rack3 rack4; do ssh "root@$node" systemctl stop echomem; done
	seq 2000 | jq -c '{kind: "observe", subject: "alone \(.)", verdict: "seen"}' | as rack5 triage-5 import - --mine
	for node in rack1 rack2 rack3 rack4; do ssh "root@$node" systemctl start echomem; done
}

after_retire_a_machine() {
	wait_ready rack1
	becomes "rack1 rack2 rack3 rack4" roster rack4 fuzz-4
	becomes 2000 alone
}

after_withdraw_claims() {
	# reviewer, triage-2 and triage-5 are out. fuzz-5 observed it again after its move.
	[[ $(count rack1 operator) == 2 ]] || fail "revoke returned before the count showed it"
	becomes 2 count rack2 fuzz-2
	refused_with 403 rack2 triage-2
	as rack2 reviewer observe overflow exploitable
	becomes 3 count rack1 operator
}

after_withhold_text() { becomes "" leaked rack4 fuzz-4; }

# The webhook refuses its first post, redirects its second, and logs the others. The pager is killed, and moves to another node.
after_send_escalations_to_a_webhook() {
	local pager=$! second sent="overflow 2, double-free 2, double-free fell, double-free 2"
	as rack1 triage-1 observe overflow reported
	as rack3 fuzz-3 observe overflow reported
	becomes "overflow 2" posted
	as rack1 triage-1 observe noise reported
	as rack3 fuzz-3 observe noise reported
	as rack1 triage-1 observe double-free reported
	as rack3 fuzz-3 observe double-free reported
	as rack1 triage-1 observe double-free exploitable
	as rack3 fuzz-3 observe double-free exploitable
	becomes "overflow 2, double-free 2" posted
	# A resolve is a fall. When the crash comes back it is posted once, at its second witness.
	as rack1 triage-1 resolve --subject double-free
	becomes "overflow 2, double-free 2, double-free fell" posted
	[[ $(jq -rs 'last.resolved_by' "$POSTS") == triage-1 ]] || fail "the fall does not say who resolved it"
	as rack1 triage-1 observe double-free reported
	as rack3 fuzz-3 observe double-free reported
	second=$(as rack3 fuzz-3 observe double-free reported --json | jq -r .id)
	becomes "$sent" posted
	becomes false report_under_way # which the next pager would rightly post again
	kill -KILL "$pager"
	as rack3 fuzz-3 retract "$second"
	as rack4 fuzz-4 watch --verdict reported --min-count 2 --if exploitable:2 --joined --open --state pager.state --limit 1 --exec "curl -fsS --json @- $WEBHOOK"
	becomes "$sent, double-free fell" posted
}

after_upgrade() { [[ $(count rack4 fuzz-4) == 3 ]] || fail "a restart changed a count"; }

# Thrice: monitor_1
after_monitor() {
	[[ $(curl -so /dev/null -w '%{http_code}' -H "Authorization: Bearer $ECHOMEM_TOKEN" "http://$METRICS/v1/status") == 404 ]] ||
		fail "the metrics port serves the API"
}

# Thrice: damage_2
after_damage() { [[ $(count rack2 fuzz-2) == 3 ]] || fail "a wiped node answered before it had refilled"; }

before_the_pending_pool_1() {
	as rack1 triage-1 relay --allow-pending "$(printf '%016x-%064x' 1 1)"
	[[ $(pending) == 1 ]] || fail "nothing is pending"
}

after_the_pending_pool() { [[ $(pending) == 0 ]] || fail "the purge left a claim"; }

# Every machine is lost once the backup is made.
before_back_up_and_restore_2() {
	local node
	for node in rack1 rack2 rack3 rack4; do
		ssh "root@$node" 'systemctl stop echomem && rm -r /var/lib/echomem'
	done
}

after_back_up_and_restore() {
	echomem backup backups --dir lab/nodes/rack1 --json | jq -e '.new == 0 and .lacking == 0' || fail "a restored lab differs from its backup"
	echomem export - --dir lab/nodes/rack1 | gzip >lab.jsonl.gz
	{ gunzip <lab.jsonl.gz && printf '{"id":"%016x-%064x"}\n' $((1 << 60)) 1; } | gzip | tee fuller.gz >fuller.copy
	cp lab.jsonl.gz next.gz
	echomem covers --replace next.gz fuller.gz && fail "an export that lacks a claim of the last did not say so"
	cmp fuller.gz.kept-* fuller.copy || fail "an export that has a claim more was destroyed"
	echomem covers --replace lab.jsonl.gz fuller.gz || fail "one such file has stopped the exports"
	becomes 3 count rack3 fuzz-3
	becomes "" leaked rack3 fuzz-3
	becomes "rack1 rack2 rack3" roster rack3 fuzz-3
	becomes 3 count rack2 fuzz-2
	refused_with 403 rack2 triage-2
	as rack2 fuzz-2 observe overflow exploitable
	[[ $(count rack2 fuzz-2) == 3 ]] || fail "an agent of the new lab became a second origin"
}

after_keep_a_fixed_amount() {
	echomem status --json | jq -e .policy || fail "no policy was set"
	[[ $(alone) == 2000 ]] || fail "a claim that the policy keeps is gone"
}
