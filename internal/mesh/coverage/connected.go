package coverage

import (
	"time"

	"tallowreach.example/echomem/internal/mesh/roster"
)

// This file decides what Connected counts. An answer promises to reflect all that the nodes which it counts had
// acknowledged, so a node counts only on evidence of that:
//
//  1. It is reached: within Lifetime, this node held all of its log, and its disk was then trusted.
//  2. It owes nothing. Say that A gives a 201 with its second copy on B, B stops, and A loses its disk and refills from C.
//     A's log now lacks the claim, and A cannot know that. So a node whose disk was empty or old owes until it has been in
//     sync with every other.
//  3. A node that has rebooted may be on an old image, and so be in A's position, until it too has been in sync with every
//     other. As elsewhere, any one machine may be. So of such nodes, those of the machine that has most are left out.
//  4. When a node leaves the roster, nobody knows who has its claims either. So the count stays one short of the whole lab
//     until this node has been in sync with all the others since. Receipts do not show that, since they name only what
//     each node has acknowledged itself.
//
// Only the first bears on whether a node answers: the 45% go by Reached, so a dead machine stops no refilled one from serving.
type owed struct {
	// owes is set from lostAt, when this node's disk was found empty or old, until it has been in sync with all the others.
	// mayOwe is the same for a disk that was unproven.
	owes, mayOwe bool
	lostAt       time.Duration
	// leftAt is when a permanent node last left the roster, or may have.
	leftAt time.Duration
	// newDiskAt is when this node last heard that another had begun to owe, less the blur of a watermark. No disk is drained,
	// replaced and heard of again in that time, and a new lab would otherwise wait for one more round of heartbeats.
	newDiskAt time.Duration
}

// connect fills in Connected, given the rest of the verdict.
func (t *Table) connect(now time.Duration, v *Verdict) {
	owing, together, _ := t.leftOut(now, !t.duplicated)
	v.Connected = v.Reached - owing - together
	if !v.Ready && v.Reached > 0 && !t.roster.Self.Ephemeral { // its answers are marked as stale, and 1 then speaks only for its own log
		v.Connected = max(v.Connected, 1)
	}
	if v.Connected == v.Roster && !t.inSyncSince(t.leftAt) {
		v.Connected--
	}
}

// leftOut counts the reached nodes that owe, and those that may owe on the machine that has most. self says whether this one is reached.
func (t *Table) leftOut(now time.Duration, self bool) (owing, together int, machine string) {
	rebootedOn := map[string]int{}
	for rank := range t.entries {
		e := &t.entries[rank]
		reached, owes, mayOwe := e.covered(now), e.owes, e.mayOwe
		if rank == t.roster.Rank {
			reached, owes, mayOwe = self, t.owes, t.mayOwe
		}
		switch {
		case !reached || e.ephemeral:
		case owes:
			owing++
		case mayOwe:
			host := t.roster.Nodes[rank].Host
			rebootedOn[host]++
			if rebootedOn[host] > together {
				together, machine = rebootedOn[host], host
			}
		}
	}
	return owing, together, machine
}

// Owes reports whether this node's log may lack claims that it has acknowledged, and that some other node holds.
func (t *Table) Owes() bool { return t.owes }

// HoldsAcknowledged reports whether this node's log has all that a rank had acknowledged by a moment, on any disk that it has had.
func (t *Table) HoldsAcknowledged(rank int, by time.Duration) bool {
	if rank == t.roster.Rank {
		return t.Trusted() && !t.Unproven() && !t.owes && !t.mayOwe
	}
	return t.Counted(rank) >= by && !t.entries[rank].mayOwe
}

// owedSince is the moment as of which this node must hold the others' logs. One that has left, or has a new disk,
// may have drained its copy to any.
func (t *Table) owedSince() time.Duration { return max(t.lostAt, t.leftAt, t.newDiskAt) }

// paidUp reports whether the node owes or may owe, and has since been in sync with all the others. That shows nothing
// until it is admitted, and so knows the roster.
func (t *Table) paidUp() bool { return (t.owes || t.mayOwe) && t.inSyncSince(t.owedSince()) }

// Settle ends what is paidUp, once the disk has a record of that. Otherwise a crash would bring it back.
func (t *Table) Settle() {
	if t.paidUp() {
		t.owes, t.mayOwe = false, false
		t.change()
	}
}

// Owed names the nodes that this one has yet to be in sync with, if it Owes.
func (t *Table) Owed() string {
	return t.names(func(rank int) bool { return t.owes && t.lacksLog(rank, t.owedSince()) })
}

// lacksLog reports whether a rank is another permanent node, whose log this one has not held as of a moment, or later.
func (t *Table) lacksLog(rank int, at time.Duration) bool {
	return !t.entries[rank].ephemeral && rank != t.roster.Rank && t.entries[rank].at < at
}

func (t *Table) inSyncSince(at time.Duration) bool {
	for rank := range t.entries {
		if t.lacksLog(rank, at) {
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
