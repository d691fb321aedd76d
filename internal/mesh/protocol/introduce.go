package protocol

import (
	"time"

	"tallowreach.example/echomem/internal/mesh/wire"
)

// introduceEvery is how often a new node visits one that must know of it.
const introduceEvery = 500 * time.Millisecond

// introduce makes those visits, since the trees and the pulls may lead to no such node.
func (m *Machine) introduce() {
	awaited := m.coverage.AwaitedListers()
	if awaited == nil || !m.links.Due(m.introduceAt) {
		return
	}
	m.introduceAt = m.links.After(introduceEvery)
	nodes := m.links.Roster().Nodes
	for _, rank := range m.links.Rand.Perm(len(nodes)) {
		if awaited(rank) {
			m.links.Dial(nodes[rank], wire.Visit)
			return
		}
	}
}
