package coverage

import (
	"time"

	"tallowreach.example/echomem/internal/mesh/roster"
)

// When a disk is lost, or its node leaves the roster, what that node acknowledged is on other disks, and nobody knows which.
// So only being in sync with all the others, from after that moment, shows that it is held. Receipts do not, since they name
// only what each node has acknowledged itself.
//
// This lowers Connected and nothing else. Whether a node answers, and whether it counts towards the 45%, go by Reached.
type owed struct {
	// owes is set from lostAt, when this node's disk was found empty or old, until it has been in sync with all the others.
	owes   bool
	lostAt time.Duration
	// leftAt is when a permanent node last left the roster, or may have.
	leftAt time.Duration
}

// Owes reports whether this node's log may lack claims that it has acknowledged, and that some other node holds.
func (t *Table) Owes() bool { return t.owes }

// stillOwes is what Owes says once the node is admitted, and so knows the roster.
func (t *Table) stillOwes() bool { return t.owes && !t.inSyncSince(t.lostAt) }

// inSyncSince reports whether this node holds the log of every other permanent one as of a moment, or later.
func (t *Table) inSyncSince(at time.Duration) bool {
	for rank := range t.entries {
		if e := &t.entries[rank]; !e.ephemeral && rank != t.roster.Rank && e.at < at {
			return false
		}
	}
	return true
}

// AllOwing returns the nodes that owed at their watermarks in Ages, or nil if there are none.
func (t *Table) AllOwing() roster.Set { return t.all(t.owes, func(e *entry) bool { return e.owes }) }

// all returns the permanent nodes of which something holds, or nil. own says whether it holds of this one.
func (t *Table) all(own bool, holds func(*entry) bool) (nodes roster.Set) {
	for rank := range t.entries {
		if e := &t.entries[rank]; !e.ephemeral && (holds(e) || rank == t.roster.Rank && own) {
			if nodes == nil {
				nodes = t.roster.NewSet()
			}
			nodes.Add(rank)
		}
	}
	return nodes
}

// Counted is Covered, or 0 for a rank that Connected leaves out because it owes.
func (t *Table) Counted(rank int) time.Duration {
	if rank < len(t.entries) && t.entries[rank].owes {
		return 0
	}
	return t.Covered(rank)
}
