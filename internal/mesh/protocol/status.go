package protocol

import (
	"tallowreach.example/echomem/internal/mesh/coverage"
)

// Status is what the Machine knows of its place in the lab.
type Status struct {
	coverage.Verdict
	Roster int
	// Refuse is the share of publishes to refuse, because claims come faster than the lab takes them.
	Refuse  float64
	OneCopy uint64
	// Uplink names the node above this one. It is empty at the root of a tree.
	Uplink   string
	Children int
	// LinkChanges counts the uplinks that this node has taken, and Repaired the claims that pulls have brought.
	LinkChanges, Repaired uint64
}

// Status is as of the last Advance. It holds until its Until, or a Pause after that Advance if that is sooner.
func (m *Machine) Status() Status {
	s := Status{
		Verdict: m.verdict, Refuse: m.refuse, Roster: m.links.Roster().Len(), OneCopy: m.copies.Lone(), Children: m.tree.Children(),
		LinkChanges: m.tree.Changes(), Repaired: m.repair.Repaired(),
	}
	if up := m.tree.Uplink(); up != nil {
		s.Uplink = up.Peer().Name
	}
	return s
}
