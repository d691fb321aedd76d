package health

import (
	"cmp"
	"slices"
	"time"

	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/roster"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// silentAfter is how long a node may go unheard. It leaves room for a reply within the promised 10 s.
const silentAfter = 8 * time.Second

// State is how a node is. The numbers are on the wire.
type State uint8

// The states. A node never reports that it is Silent, and any that a later release adds reads as Slow.
const (
	OK State = iota
	Slow
	CatchingUp
	Silent
)

func (s State) String() string { return [...]string{"ok", "slow", "catching_up", "silent"}[s] }

// Node is how one node is, as far as this one knows.
type Node struct {
	State State
	// Why is what is slow, if anything is. For a node that cannot write, it is its disk.
	Why string
	// Age is how long ago it is last known to have been running. Seen is false if this process has never heard of that.
	Age      time.Duration
	Seen     bool
	Warnings []string
	// Full is set if it has no room for publishes, and is not Silent.
	Full bool
	// RefilledAt is that of its report.
	RefilledAt uint64
	// Level is the highest feature level that its release knew when it last reported, or 0.
	Level int
}

// SureLevel returns the highest feature level that the node is sure to know, given the one that it last announced.
// One that goes back a release on a full disk cannot announce that, but its report shows it.
func (n Node) SureLevel(announced int) int { return min(announced, cmp.Or(n.Level, announced)) }

// ownState returns what this node should report. That it is catching up is left to the readings of its clock, unless it cannot write.
func (t *Table) ownState() (State, string) {
	why := ""
	if t.config.Slow != nil {
		why = t.config.Slow()
	}
	switch {
	case !t.config.Coverage.Writable():
		return CatchingUp, SlowDisk
	case why != "" && t.config.Coverage.Trusted(): // a refill works the machine hard
		return Slow, why
	}
	return OK, ""
}

// Nodes returns how each node of the roster is, by name.
func (t *Table) Nodes(ready bool) map[string]Node {
	r, now := t.links.Roster(), t.links.Now()
	nodes := make(map[string]Node, r.Len())
	for rank, key := range r.Keys {
		report := t.reports[key].Report
		heard, catchingUp := t.config.Clocks.Heard(rank)
		if rank == r.Rank {
			report, heard, catchingUp = t.own, now, !ready
			report.Warnings = t.warnings.List()
		}
		n := Node{State(report.State), report.Why, now - heard, heard > 0, report.Warnings, report.Full, report.RefilledAt, int(report.Level)}
		switch {
		case !n.Seen || n.Age > silentAfter:
			n.State, n.Why, n.Full = Silent, "", false
		case n.State >= Silent:
			n.State = Slow
		case catchingUp && n.State == OK: // one that is too slow to keep up is slow, which says more
			n.State = CatchingUp
		}
		nodes[r.Nodes[rank].Name] = n
	}
	return nodes
}

// absentWarning says that the lab is near to stopping its reads.
func (t *Table) absentWarning() string {
	r, silent := t.links.Roster(), 0
	for rank := range r.Nodes {
		heard, _ := t.config.Clocks.Heard(rank)
		if n := &r.Nodes[rank]; t.links.Now() > max(heard, t.startedAt)+silentAfter && rank != r.Rank && !n.Ephemeral && !n.Joining {
			silent++
		}
	}
	if silent == 0 || 3*silent < r.Permanent() {
		return ""
	}
	return "a third or more of the permanent nodes are silent, and reads stop at 55%; `echomem retire --unreachable` lists them. " +
		"Retire those that are gone for good, and enrol machines that come and go with --ephemeral"
}

// Witnesses returns the links by which this node can judge its own network: one to each peer that it sends live claims or
// heartbeats, and that has not blamed its own. A keeper sends too little to those that it keeps for.
func (t *Table) Witnesses() (ids []links.ID) {
	var peers []uint64
	for _, l := range t.links.All() {
		key := roster.Key(*l.Peer())
		sends := l.Purpose() == wire.Tree || l.Asks()
		if l.Open() && sends && t.reports[key].Why != SlowNetwork && !slices.Contains(peers, key) {
			ids, peers = append(ids, l.ID()), append(peers, key)
		}
	}
	return ids
}

func cannotWrite(r *wire.Report) bool { return State(r.State) == CatchingUp && r.Why == SlowDisk }
