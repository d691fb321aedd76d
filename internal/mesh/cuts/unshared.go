package cuts

import (
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/mesh/coverage"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/retention"
)

// Both copies of a 201 may be on the small side of a split. If the lab makes a cut meanwhile, both holders would follow it as
// they return, and drop a claim that no backup could have seen. So a node that has missed a cut spares what it acknowledged or
// confirmed since it was last in touch with most of the lab, and the next cut judges that after a backup.
//
// It cannot tell whether the last of those got out before the split. They may have expired in the lab, and then return for one cut.
// So this is done only in a lab that is backed up.

const (
	// spreadTime is how long a claim is given to reach the lab, while the node stays in touch with that.
	spreadTime = 2 * time.Second
	// A claim that is still unshared after overdueAfter is written down. Until then a restart forgets it.
	overdueAfter = spreadTime + coverage.Lifetime
	// Claims that come within one stretch share a time.
	stretch = 100 * time.Millisecond
)

// unshared lists those claims, the oldest first.
type unshared struct {
	batches []batch
	// prunedAt is when the watermarks were last looked at.
	prunedAt time.Duration
}

// A batch has the claims that came in the stretch before a moment. saved is set once they have been handed out to be written down.
type batch struct {
	by     time.Duration
	claims []wire.Prefix
	saved  bool
}

// ResumeUnshared takes up what an earlier process wrote down.
func (t *Table) ResumeUnshared(claims []wire.Prefix) {
	if len(claims) > 0 {
		t.unshared.batches = []batch{{by: t.links.Now(), claims: claims, saved: true}}
	}
}

// Vouch notes claims that this node has acknowledged, or has confirmed to a peer.
func (t *Table) Vouch(ids []claim.ID) {
	if len(ids) == 0 || len(t.facts.BackupRuns) == 0 || t.idle() {
		return
	}
	u, now := &t.unshared, t.links.Now()
	if len(u.batches) == 0 || now >= u.batches[len(u.batches)-1].by {
		u.batches = append(u.batches, batch{by: now + stretch})
	}
	last := &u.batches[len(u.batches)-1]
	for _, id := range ids {
		last.claims = append(last.claims, wire.PrefixOf(id))
	}
}

// pruneUnshared forgets the claims that have had their time to spread. No watermarks pass between cuts, so it forgets none while this node is behind.
func (t *Table) pruneUnshared() {
	u, now := &t.unshared, t.links.Now()
	if len(u.batches) == 0 || now < u.prunedAt+time.Second {
		return
	}
	u.prunedAt = now
	inTouch := t.inTouchAt()
	u.batches = slices.DeleteFunc(u.batches, func(b batch) bool { return b.by+spreadTime <= inTouch })
}

// inTouchAt returns the latest moment as of which this node holds the logs of over half of the permanent nodes.
func (t *Table) inTouchAt() time.Duration {
	var marks []time.Duration
	r := t.links.Roster()
	for rank := range r.Nodes {
		switch {
		case r.Nodes[rank].Ephemeral:
		case rank == r.Rank:
			marks = append(marks, t.links.Now())
		default:
			marks = append(marks, t.coverage.At(rank))
		}
	}
	if len(marks) == 0 {
		return 0
	}
	slices.Sort(marks)
	return marks[(len(marks)-1)/2]
}

// TakeOverdue returns the claims that are yet to be written down, and reports whether any that have been are still unshared.
func (t *Table) TakeOverdue() (claims []wire.Prefix, anySaved bool) {
	for i := range t.unshared.batches {
		b := &t.unshared.batches[i]
		if !b.saved && t.links.Now() >= b.by+overdueAfter {
			claims, b.saved = append(claims, b.claims...), true
		}
		anySaved = anySaved || b.saved
	}
	return claims, anySaved
}

// sparedBy returns the claims that a task must spare as this node's own. A small side that drops on the operator's word has no lab to wait for.
func (t *Table) sparedBy(task retention.Task) []wire.Prefix {
	spared := t.host.Unspread()
	dropsAlone := t.facts.Minority && !t.machine.AwaitsNodes(&t.facts)
	if task.Verb != retention.Drop || !task.Strict || dropsAlone {
		return spared
	}
	spared = slices.Clone(spared)
	for _, b := range t.unshared.batches {
		spared = append(spared, b.claims...)
	}
	return spared
}
