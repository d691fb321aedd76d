# shellcheck shell=bash
# What must hold around each section of docs/operations.md. The test calls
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

count() { as "$1" "$2" findings overflow --json | jq '.findings[0].count'; }
roster() { as "$1" "$2" roster --json | jq -r '[.nodes[].name] | sort | join(" ")'; }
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
}

after_change_a_node_s_address() { becomes "$ANNEX" peer_of_rack3; }

after_retire_or_revoke() {
	# triage-2 and triage-5 are out. fuzz-5 observed it again after its move.
	[[ $(count rack1 operator) == 3 ]] || fail "revoke returned before the count showed it"
	becomes 3 count rack2 fuzz-2
	refused_with 403 rack2 triage-2
	becomes "rack1 rack2 rack3 rack4" roster rack4 fuzz-4
}

after_upgrade() { [[ $(count rack4 fuzz-4) == 3 ]] || fail "a restart changed a count"; }

after_monitor() {
	[[ $(curl -so /dev/null -w '%{http_code}' -H "Authorization: Bearer $ECHOMEM_TOKEN" "http://$METRICS/v1/status") == 404 ]] ||
		fail "the metrics port serves the API"
}

after_damage() { [[ $(count rack2 fuzz-2) == 3 ]] || fail "a wiped node answered before it had refilled"; }

before_the_pending_pool_1() {
	as rack1 triage-1 relay --allow-pending "$(printf '%016x-%064x' 1 1)"
	[[ $(pending) == 1 ]] || fail "nothing is pending"
}

after_the_pending_pool() { [[ $(pending) == 0 ]] || fail "the purge left a claim"; }

# Every machine is lost once the export is made.
before_export_and_restore_2() {
	local node
	for node in rack1 rack2 rack3 rack4; do
		ssh "root@$node" 'systemctl stop echomem && rm -r /var/lib/echomem'
	done
}

after_export_and_restore() {
	becomes 3 count rack3 fuzz-3
	becomes "rack1 rack2 rack3" roster rack3 fuzz-3
	as rack2 fuzz-2 observe overflow exploitable
	[[ $(count rack2 fuzz-2) == 3 ]] || fail "an agent of the new lab became a second origin"
}
