package counting

import (
	"maps"
	"slices"
)

// A link says that two subjects are one bug. Subjects that holding links connect are a group, and the group's findings
// with one verdict are evaluated as one. An origin or a run then counts once, and the latest resolve is that of them all.
// Only what withdraws a claim stays within its own finding, which Claim.Member tells.

// MostJoined is the most subjects of a group that is joined.
const MostJoined = 256

// Curator reports whether an enrolment's word alone makes a link hold.
func (c *SignerTable) Curator(enrolment uint32) bool { return c.members[enrolment].Curator }

// Holds reports whether a link with these claims has standing witnesses on two nodes, or a curator's standing claim.
func (r *Evaluation) Holds() bool {
	holds := r.numbers.Nodes > 1
	for i := 0; i < len(r.states) && !holds; i++ {
		holds = r.isCurated(i)
	}
	return holds
}

func (r *Evaluation) isCurated(i int) bool {
	return r.states[i].status == Stands && r.signerTable.Curator(r.claims[i].Enrolment)
}

// Curators is Witnesses for the claims that were signed as a curator.
func (r *Evaluation) Curators(order Order) map[uint32]uint64 {
	return r.firstOfEach(r.isCurated, order)
}

// bars is an origin's latest retraction of each sort in one finding, or None.
type bars struct{ byID, timed int32 }

type originInMember struct {
	origin *origin
	member uint8
}

// barsOf returns those of a claim's origin and finding.
func (r *Evaluation) barsOf(i int32) *bars {
	key := originInMember{r.originOf(i), r.claims[i].Member}
	if key.member == 0 {
		return &key.origin.bars
	}
	if r.memberBars == nil {
		r.memberBars = map[originInMember]*bars{}
	}
	if r.memberBars[key] == nil {
		r.memberBars[key] = &bars{None, None}
	}
	return r.memberBars[key]
}

// AppendHolders appends the seqs of the claims by which a link holds, if it does.
func (r *Evaluation) AppendHolders(seqs []uint64, order Order) []uint64 {
	if !r.Holds() {
		return seqs
	}
	return slices.AppendSeq(slices.AppendSeq(seqs, maps.Values(r.Witnesses())), maps.Values(r.Curators(order)))
}
