package identity

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"
)

// Void withdraws an origin's observations and derivations in a range of time, or only those of them that it names.
type Void struct {
	Since, Until uint64 // microseconds since 1970, both included
	Position     uint64 // see View.Withdrawals
	// Ongoing says that until its end, the origin's node signs nothing whose date would escape it.
	Ongoing bool

	// Claims has the ids that it names, end to end, if any.
	Claims string
}

// Covers reports whether the void withdraws every claim with this at.
func (v Void) Covers(at uint64) bool { return !v.NamesClaims() && v.Since <= at && at <= v.Until }

// CountingLevel is the feature level from which a root is judged in its own finding, and a run is dated by its first claim.
const CountingLevel = 4

// Withdrawals counts the records that can change a count: revocations and voids. Each has a position, from 1, in the order
// that they arrived here. So has the record of CountingLevel, which changes nothing now, since saved places of watches count it.
func (v *View) Withdrawals() uint64 { return uint64(len(v.stamps)) }

// WithdrawalStamp identifies the set of the first n withdrawals, or reports that
// there are fewer. Nodes get them in different orders, so a position that was
// noted earlier means the same now only if its stamp is the same.
func (v *View) WithdrawalStamp(n uint64) (stamp uint64, ok bool) {
	if n == 0 || n > v.Withdrawals() {
		return 0, n == 0
	}
	return v.stamps[n-1], true
}

func (v *View) addWithdrawal(r *record) {
	before, _ := v.WithdrawalStamp(v.Withdrawals())
	v.stamps = append(v.stamps, before+binary.BigEndian.Uint64(r.id[:]))
}

// IfAgentRevoked returns the view that revoking an agent would give, for a dry run.
func (v *View) IfAgentRevoked(name string) *View {
	return v.assuming(statement{Kind: agentRevocation, Name: name})
}

// IfNodeRevoked returns the view that revoking a node would give, for a dry run.
func (v *View) IfNodeRevoked(name string) *View {
	return v.assuming(statement{Kind: nodeRevocation, Name: name})
}

// IfVoided returns the view that voids of some spans, and of some claims by name, would give, for a dry run. Positions are not read.
func (v *View) IfVoided(name string, named []NamedClaim, spans ...Void) *View {
	voids := namedVoids(name, named)
	for _, span := range spans {
		voids = append(voids, statement{Kind: void, Name: name, Since: span.Since, Until: span.Until})
	}
	return v.assuming(voids...)
}

// assuming adds records that nobody has signed, so the result must not reach a peer or a disk.
func (v *View) assuming(statements ...statement) *View {
	var records []*record
	for _, s := range statements {
		s.Issued = math.MaxUint64
		records = append(records, &record{statement: s})
	}
	return v.with(records)
}

// Homes lists, by name, the nodes that may have signed for an agent since a moment, or may still. A node of the roster
// may not know that the agent has moved. Any other is taken to have stopped by then. Revoked and read-only keys are left out.
func (v *View) Homes(agent string, since uint64) (homes []Node) {
	enrolments := append([]*record{v.agents[agent]}, v.superseded[agent]...)
	byName := map[string]Node{}
	for _, e := range enrolments {
		if e == nil || e.ReadOnly || v.revokedAt(e) != 0 {
			continue
		}
		n, _ := v.Node(e.Node)
		n.Name = e.Node
		replaced := slices.ContainsFunc(enrolments, func(other *record) bool { return other.supersedes(e) && other.Issued < since })
		if !replaced || v.Established(n) && !n.Ephemeral {
			byName[n.Name] = n
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		homes = append(homes, byName[name])
	}
	return homes
}
