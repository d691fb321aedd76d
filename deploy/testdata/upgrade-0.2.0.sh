# shellcheck shell=bash
# The part of upgrade.sh that is for release 0.2.0: a policy, and pagers with a state.

export_from() { as "$1" "$2" export - --stale --dir "$MACHINES/$1/var/lib/echomem"; }
aged() { as "$1" "$2" findings --stale --prefix aged --limit 5000 --json | jq '.findings | length'; }
horizon() { as "$1" "$2" status --json | jq -r .horizon; }
paged() { jq -rs 'map(.subject) | join(" ")' "$1.paged"; }

# observe_aged NODE AGENT N DAYS observes N subjects, so many days ago.
observe_aged() {
	seq "$3" | jq -c --arg at "$(date -ud "-$4 days" +%FT%TZ)" '{kind: "observe", subject: "aged \(.)", verdict: "seen", $at}' | as "$1" "$2" import -
}

# pager NAME AS FLAGS... runs a pager that keeps its state in NAME.state.
pager() { "$2" rack1 operator watch --min-count 2 --prefix paged --state "$1.state" --exec "cat >> $1.paged" "${@:3}"; }

escalate() {
	as rack1 triage-1 observe "$1" seen
	as rack3 fuzz-3 observe "$1" seen
}

# Of 3,000 old findings the policy keeps the ten that have two witnesses.
fill_released() {
	observe_aged rack1 triage-1 3000 30
	observe_aged rack3 fuzz-3 10 30
	everywhere 3000 aged
	everywhere "$(blocks rack3 fuzz-3)" blocks
	echomem retain --claims 100 --at-least 10d --authority lab/authority.key
	everywhere 10 aged
	observe_aged rack1 triage-1 500 5
	echomem load --dir loaded --preload 20000 --duration 2s --warmup 0s --rate 300 --retractions 0.02 --runs 0.2

	# One pager runs through the upgrade. The other is stopped before it, and is upgraded too.
	escalate paged-before
	pager stopped as_old --limit 1
	pager running as_old &
	becomes paged-before paged running
}

check_released() {
	escalate paged-after
	pager stopped as --limit 1
	[[ $(paged stopped) == "paged-before paged-after" ]] || fail "a pager with an old state sent: $(paged stopped)"
	becomes "paged-before paged-after" paged running

	[[ $(echomem retain --json | jq -c '[.claims, .keep_count]') == "[100,2]" ]] || fail "the policy is lost"
	everywhere "$(horizon rack1 operator)" horizon
	[[ $(horizon rack1 operator) != null ]] || fail "the horizon is lost"
	everywhere 500 aged
	echomem retain --at-least 2d --grace 1s --yes --authority lab/authority.key
	everywhere 10 aged
	echomem retain --all --authority lab/authority.key
	everywhere null horizon
}

counts_may_differ() { echo true; }

# The released checks kill a pager once the webhook has its report. One that has yet to note that would rightly post it again.
kill() {
	[[ $1 != -KILL || ! -e pager.state ]] || becomes false jq -s 'last | has("begin") or has("unsure")' pager.state
	builtin kill "$@"
}

# The released check cites an id from 1970, which counts as expired even once the policy has ended.
before_the_pending_pool_1() {
	as rack1 triage-1 relay --allow-pending "$(printf '%016x-%064x' "$(date +%s%6N)" 1)"
	[[ $(pending) == 1 ]] || fail "nothing is pending"
}
