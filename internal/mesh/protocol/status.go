package protocol

import "time"

// Status is what the Machine knows of its place in the lab.
type Status struct {
	// Ready is false while the node is catching up.
	Ready bool
	// Reason says why it is not, and is empty otherwise.
	Reason string
	// OneCopy is at least the number of acknowledged claims that only this disk holds.
	OneCopy uint64
	// Overloaded is set while live claims come faster than they can be taken, so publishers should hold back.
	Overloaded bool
	// Connected counts the nodes in this node's tree, itself included, out of the Roster.
	Connected, Roster int
	// SyncedAt is when this node was last level with its tree. It is zero until then.
	SyncedAt time.Time
	// Lag is the time since SyncedAt, or since the start while that is zero.
	Lag time.Duration
	// BytesSent and BytesReceived are measured by the driver at the sockets, TLS included.
	BytesSent, BytesReceived uint64
	// Uplink names the node above this one. It is empty at the top of a tree.
	Uplink   string
	Children int
	// LinkChanges counts the uplinks that this node has taken.
	LinkChanges uint64
	// Repaired counts the claims that pulls have brought.
	Repaired uint64
}

// Status sees a pause as any input does, so it is never ready on the strength of what held before one.
func (m *Machine) Status(now time.Time) Status {
	m.observe(now)
	m.followRoster()
	m.countMembers()
	s := Status{
		Ready: m.answers(), Connected: m.tree.members.size(), Roster: len(m.roster.nodes),
		SyncedAt: m.readiness.syncedAt, Lag: m.lag(), Children: m.countLinks(isChild),
		Overloaded: m.overloaded(), LinkChanges: m.tree.linkChanges, Repaired: m.repair.repaired,
	}
	if !s.Ready {
		s.Reason = "it is not yet level with its peers"
	}
	if up := m.tree.up(); up != nil {
		s.Uplink = up.peer.Name
	}
	return s
}
