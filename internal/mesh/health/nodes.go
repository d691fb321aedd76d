package health

import (
	"slices"
	"time"

	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/roster"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/release"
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
	// MayHaveGoneBack is set if its disk could not save word of a change of release, and its report does not show its level either.
	// It is also set if a node that is not Silent reports that it has.
	MayHaveGoneBack bool
}

// SureLevel returns the highest feature level that the node is sure to know, given the one that it last announced.
func (n *Node) SureLevel(announced int) int {
	const lastUnreported = 3
	if n.MayHaveGoneBack {
		return min(announced, lastUnreported)
	}
	return announced
}

func mayHaveGoneBack(r *wire.Report) bool { return r.Level == 0 && (r.Full || cannotWrite(r)) }

func cannotWrite(r *wire.Report) bool { return State(r.State) == CatchingUp && r.Why == SlowDisk }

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
	var goneBack []uint64
	for rank, key := range r.Keys {
		report := t.reports[key].Report
		heard, catchingUp := t.config.Clocks.Heard(rank)
		if rank == r.Rank {
			report, heard, catchingUp = t.own, now, !ready
			report.Warnings = t.warnings.List()
		}
		n := Node{State(report.State), report.Why, now - heard, heard > 0, report.Warnings, report.Full, report.RefilledAt, mayHaveGoneBack(&report)}
		switch {
		case !n.Seen || n.Age > silentAfter:
			n.State, n.Why, n.Full = Silent, "", false
		case n.State >= Silent:
			n.State = Slow
		case catchingUp && n.State == OK: // one that is too slow to keep up is slow, which says more
			n.State = CatchingUp
		}
		nodes[r.Nodes[rank].Name] = n
		if n.State != Silent {
			goneBack = append(goneBack, report.GoneBack...)
		}
	}
	for _, key := range goneBack {
		if rank, listed := slices.BinarySearch(r.Keys, key); listed && t.reports[key].Level == 0 { // or it has been upgraded since
			n := nodes[r.Nodes[rank].Name]
			n.MayHaveGoneBack = true
			nodes[r.Nodes[rank].Name] = n
		}
	}
	return nodes
}

// goneBack returns this node's wire.Report.GoneBack.
func (t *Table) goneBack() (keys []uint64) {
	r := t.links.Roster()
	for _, l := range t.links.All() {
		if !l.Open() || l.Hello().Level >= release.Level {
			continue
		}
		key := roster.Key(*l.Peer())
		if rank, listed := slices.BinarySearch(r.Keys, key); listed && int(l.Hello().Level) < r.Nodes[rank].Level {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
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
