package coverage

import "tallowreach.example/echomem/internal/identity"

// ListedBy notes that this node is on a peer's roster. That this node exists must outlast a lost disk, as its claims do, so it takes
// two peers that are as far apart as any. What an ephemeral node acknowledges is on a permanent one, so one will do for that.
func (t *Table) ListedBy(peer *identity.Node) {
	rank := t.roster.RankOf(*peer)
	if !t.joined(rank) {
		return
	}
	if t.lister.Name == "" {
		t.lister = *peer
	}
	t.known = t.known || t.roster.Self.Ephemeral || t.farthest()(rank)
}

func (t *Table) joined(rank int) bool {
	return rank < len(t.entries) && !t.entries[rank].joining && !t.entries[rank].ephemeral
}

// farthest returns a test for the nodes that have joined, and are as far from the lister as any such.
func (t *Table) farthest() func(rank int) bool {
	most := 0
	for rank := range t.entries {
		if t.joined(rank) {
			most = max(most, t.apart(&t.lister, &t.roster.Nodes[rank]))
		}
	}
	return func(rank int) bool { return t.joined(rank) && t.apart(&t.lister, &t.roster.Nodes[rank]) == most }
}

// AwaitedListers returns a test for the nodes of which one has yet to list an Unknown node. It is nil until some other has.
func (t *Table) AwaitedListers() func(rank int) bool {
	if !t.Unknown() || t.lister.Name == "" {
		return nil
	}
	return t.farthest()
}

// Unheard names those nodes.
func (t *Table) Unheard() string {
	if awaited := t.AwaitedListers(); awaited != nil {
		return t.names(awaited)
	}
	return ""
}

// apart rises with how much must be lost for two nodes' disks to go together.
func (t *Table) apart(a, b *identity.Node) int {
	switch {
	case a.Name == b.Name:
		return 0
	case a.Host == b.Host:
		return 1
	case a.Zone == b.Zone || !t.roster.View.ZonesRequired():
		return 2
	}
	return 3
}

// Unknown reports whether this node is new, and the lab may not have heard of it. Others may then say that they cover everyone.
// Any ephemeral process may be a new machine, which has only the records of its bundle.
func (t *Table) Unknown() bool {
	return !t.known && t.roster.Rank < len(t.entries) && (t.entries[t.roster.Rank].joining || t.roster.Self.Ephemeral)
}
