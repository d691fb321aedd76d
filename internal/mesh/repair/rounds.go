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
	// seekEvery separates the peers that a node asks for a turn.
	seekEvery = 100 * time.Millisecond
)

// Standing is what Rounds needs to know of its node.
type Standing struct {
	// Members is its tree, and Uplink is nil at the root.
	Members roster.Set
	Uplink  *links.Link
	// Late is set if it or the lab is overloaded, Healing while a backlog is being pulled anywhere in its tree, and
	// Settled if it is ready and neither.
	Ready, Late, Healing, Settled bool
}

// Rounds chooses the pulls that no link calls for: from nodes that the tree does not reach, from any that may
// have a turn free, and now and then from any node, as a check.
type Rounds struct {
	repair *Repair
	// sweep is the nodes left in this pass, and contacts those outside the tree that have answered. Both are keys.
	sweep, contacts                []uint64
	nextStep, nextSweep, nextAudit time.Duration
	auditsUplink, putOff, healing  bool
	// unasked is the keys left in this pass of asking for a turn.
	unasked  []uint64
	nextSeek time.Duration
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
}

// Advance asks for the pulls that are due.
func (r *Rounds) Advance(s Standing) {
	t := r.repair.links
	if r.watchForHeal(s.Healing); r.repair.crowded() {
		return
	}
	r.keepSeeking()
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
		} else if !s.Ready { // its uplink may be holding it back
			r.repair.seek()
		} else if r.putOff = !r.putOff; !r.putOff && !s.Late { // a lying uplink can feign a heal for ever
			r.auditsUplink = true
			r.audit(s)
		}
	}
}

// outside returns the node with a key, or nil if it is this one, in its tree or off the roster. Stale is set if it is due to be met.
func (r *Rounds) outside(key uint64, members roster.Set) (peer *identity.Node, stale bool) {
	t := r.repair.links
	rank, found := slices.BinarySearch(t.Roster().Keys, key)
	if !found || rank == t.Roster().Rank || members.Has(rank) {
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
	gap := sweepEvery / time.Duration(t.Roster().Len()-s.Members.Len())
	if s.Uplink == nil || !s.Ready {
		gap = min(gap, eagerSweep)
	}
	r.nextSweep = min(max(r.nextSweep, t.Now()-step), t.Now()+gap)
	if len(r.sweep) == 0 && r.nextSweep <= t.Now() {
		r.sweep = r.shuffled()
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
	if r.auditsUplink = !r.auditsUplink; r.auditsUplink && s.Uplink != nil {
		r.repair.Pull(s.Uplink.Peer(), Audit)
	} else if peer := r.randomPeer(); peer != nil && s.Members.Has(r.repair.links.Roster().RankOf(*peer)) {
		r.repair.Pull(peer, Audit)
	}
}

// keepSeeking asks one random peer after another for a turn, but none that this node is level with. Only a node that is
// behind goes straight on to the next, or all that have finished would fall on the few that have not.
func (r *Rounds) keepSeeking() {
	t := r.repair.links
	if !r.repair.seeking() || !t.Due(r.nextSeek) {
		return
	}
	r.nextSeek = t.After(t.Jitter(seekEvery))
	for range t.Roster().Len() {
		if len(r.unasked) == 0 {
			r.unasked = r.shuffled()
		}
		peer, stale := r.outside(r.unasked[0], nil)
		if r.unasked = r.unasked[1:]; stale {
			r.repair.Pull(peer, CatchUp)
		}
		if stale || !r.repair.isBehind() {
			return
		}
	}
}

// shuffled returns the keys of all nodes, in random order.
func (r *Rounds) shuffled() []uint64 {
	t := r.repair.links
	keys := slices.Clone(t.Roster().Keys)
	t.Rand.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	return keys
}

// randomPeer returns nil if the roster has no other node.
func (r *Rounds) randomPeer() *identity.Node {
	t := r.repair.links
	others := t.Roster().Len() - 1
	if others <= 0 {
		return nil
	}
	return &t.Roster().Nodes[(t.Roster().Rank+1+t.Rand.IntN(others))%t.Roster().Len()]
}

// watchForHeal starts a search when a heal begins anywhere in the tree, if this node has long been apart from a quarter
// of the lab. Through the tree, each node would have to wait until its uplink had pulled everything.
func (r *Rounds) watchForHeal(healing bool) {
	began := healing && !r.healing
	if r.healing = healing; !began {
		return
	}
	t, stale := r.repair.links, 0
	for rank := range t.Roster().Nodes {
		peer := &t.Roster().Nodes[rank]
		if rank != t.Roster().Rank && !peer.Joining && t.Now() > r.repair.host.Watermark(peer)+links.MaxSilence {
			stale++
		}
	}
	if stale > 1 && 4*stale >= t.Roster().Len() {
		r.repair.seek()
	}
}
