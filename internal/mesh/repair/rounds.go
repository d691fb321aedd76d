package repair

import (
	"slices"
	"time"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/roster"
)

const (
	// A node outside this one's tree is met once its watermark is older than refresh.
	refresh = 1500 * time.Millisecond
	// A pass over such nodes takes sweepEvery. A root, and a node that is not ready, try one at least every eagerSweep.
	sweepEvery = 16 * time.Second
	eagerSweep = time.Second
	// step is the least time between two looks at the roster.
	step       = 250 * time.Millisecond
	auditEvery = 15 * time.Second
	// partnerWait is how long a node tries to reach its partner in a heal.
	partnerWait = 3 * time.Second
)

// Standing is what Rounds needs to know of its node.
type Standing struct {
	// Members is its tree, and Uplink is nil at the root.
	Members roster.Set
	Uplink  *links.Link
	// Settled is set if it is ready, and neither late nor in a heal.
	Ready, Settled bool
}

// Rounds chooses the pulls that no link calls for: from nodes that the tree does not reach, from a partner in a heal,
// and now and then from any node, as a check.
type Rounds struct {
	repair *Repair
	// sweep is the nodes left in this pass, and contacts those outside the tree that have answered. Both are keys.
	sweep, contacts                []uint64
	nextStep, nextSweep, nextAudit time.Duration
	auditsUplink                   bool
	partner                        identity.Node
	partnerUntil                   time.Duration
}

// NewRounds returns the rounds of a node that has just started.
func NewRounds(r *Repair) *Rounds {
	now := r.links.Now()
	return &Rounds{repair: r, nextStep: now + r.links.Jitter(step), nextAudit: now + r.links.Jitter(auditEvery)}
}

// Met notes a complete pull from a peer.
func (r *Rounds) Met(peer *identity.Node) {
	if key := roster.Key(*peer); !slices.Contains(r.contacts, key) {
		r.contacts = append(r.contacts, key)
	}
	if peer.Name == r.partner.Name {
		r.partnerUntil = 0
	}
}

// Advance asks for the pulls that are due.
func (r *Rounds) Advance(s Standing) {
	t := r.repair.links
	if r.repair.Busy() {
		r.partnerUntil = 0
		return
	}
	if t.Now() < r.partnerUntil {
		r.repair.Pull(&r.partner, CatchUp)
	}
	if whole := s.Members.Len() == t.Roster().Len(); whole {
		r.contacts = r.contacts[:0]
	} else if t.Due(r.nextStep) {
		r.nextStep = t.After(step)
		r.refreshContact(s.Members)
		r.keepSweeping(s)
	}
	if t.Now() >= r.nextAudit {
		if r.nextAudit = t.Now() + t.Jitter(auditEvery); s.Settled {
			r.audit(s)
		}
	}
}

// outside returns the node with a key, or nil if it is this one, in its tree or off the roster. Stale is set if it is due to be met.
func (r *Rounds) outside(key uint64, members roster.Set) (peer *identity.Node, stale bool) {
	t := r.repair.links
	rank, found := slices.BinarySearch(t.Roster().Keys, key)
	if !found || members.Has(rank) {
		return nil, false
	}
	peer = &t.Roster().Nodes[rank]
	return peer, !t.Shuns(peer) && t.Now() > r.repair.host.Watermark(peer)+refresh
}

// refreshContact meets one contact again, which keeps two trees level if a single pair can talk. Met puts it back.
func (r *Rounds) refreshContact(members roster.Set) {
	met := false
	r.contacts = slices.DeleteFunc(r.contacts, func(key uint64) bool {
		peer, stale := r.outside(key, members)
		if stale && !met {
			r.repair.Pull(peer, Mend)
			met = true
			return true
		}
		return peer == nil
	})
}

func (r *Rounds) keepSweeping(s Standing) {
	t := r.repair.links
	keys := t.Roster().Keys
	gap := sweepEvery / time.Duration(len(keys)-s.Members.Len())
	if s.Uplink == nil || !s.Ready {
		gap = min(gap, eagerSweep)
	}
	r.nextSweep = min(max(r.nextSweep, t.Now()-step), t.Now()+gap)
	if len(r.sweep) == 0 && r.nextSweep <= t.Now() {
		r.sweep = slices.Clone(keys)
		t.Rand.Shuffle(len(keys), func(i, j int) { r.sweep[i], r.sweep[j] = r.sweep[j], r.sweep[i] })
	}
	for ; len(r.sweep) > 0 && r.nextSweep <= t.Now(); r.sweep = r.sweep[1:] {
		if peer, stale := r.outside(r.sweep[0], s.Members); stale {
			r.repair.Pull(peer, Mend)
			r.nextSweep += gap
		}
	}
}

// audit compares with a random member or, every other time, the uplink, which may be unable to dial this node.
func (r *Rounds) audit(s Standing) {
	t := r.repair.links
	if r.auditsUplink = !r.auditsUplink; r.auditsUplink && s.Uplink != nil {
		r.repair.Pull(s.Uplink.Peer(), Audit)
	} else if others := t.Roster().Len() - 1; others > 0 {
		rank := (t.Roster().Rank + 1 + t.Rand.IntN(others)) % t.Roster().Len()
		if s.Members.Has(rank) {
			r.repair.Pull(&t.Roster().Nodes[rank], Audit)
		}
	}
}

// Joined sees a split heal, and turns to a partner on the other side. That shares out the work of serving: through the
// tree, each inner node would serve everything to each of its children while it was itself behind.
//
// The nodes of this side are dealt, in turn, to those that have joined it, from the highest rank down. The lowest
// quarter is spared, for it has children to serve.
func (r *Rounds) Joined(before, members roster.Set) {
	t := r.repair.links
	var joined []*identity.Node
	turn := 0
	for rank := range t.Roster().Nodes {
		switch peer := &t.Roster().Nodes[rank]; {
		case before.Has(rank) && rank < t.Roster().Rank:
			turn++
		case !before.Has(rank) && members.Has(rank) && !peer.Joining && t.Now() > r.repair.host.Watermark(peer)+links.MaxSilence:
			joined = append(joined, peer)
		}
	}
	if len(joined) > 1 && 4*len(joined) >= members.Len() {
		joined = joined[len(joined)/4:]
		r.partner, r.partnerUntil = *joined[len(joined)-1-turn%len(joined)], t.Now()+partnerWait
	}
}
