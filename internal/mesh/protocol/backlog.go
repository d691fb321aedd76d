package protocol

import (
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/store"
)

// backlog is the state of passing on claims that were not accepted as they came through the tree.
type backlog struct {
	// newest is the newest clock, short of the future, in any backlog so far.
	newest uint64
	// bulkAt is when this node last had many claims to pull.
	bulkAt time.Time
	// pooledFrom remembers, by short id, the link by which each pending claim came.
	pooledFrom map[uint64]LinkID
	// released counts the claims that have left the pool since releasedSince.
	released      int
	releasedSince time.Time
}

// inBulk reports whether this node, and so probably its neighbours, are in the midst of a heal or a refill.
func (m *Machine) inBulk() bool { return m.now.Sub(m.live.bulkAt) < bulkLasts }

func (m *Machine) old(id claim.ID) bool { return id.Clock() < clockOf(m.now.Add(-ringAge)) }

// addPulled pushes on the few recent claims that mend a gap on a tree link, just as if that link had pushed them.
// Otherwise each level of the tree would have to pull them in turn.
func (m *Machine) addPulled(a store.Acceptance, peer string) {
	p := m.repair.pull
	if p == nil || p.found+len(p.expected) > mendingClaims {
		m.live.bulkAt = m.now
		m.noteBulk(a.IDs[0])
	}
	l := m.treeLink(peer)
	if l != nil && !m.inBulk() && !m.old(a.IDs[0]) {
		m.addLive(detached(a, supplyBytes), source{link: l.id})
		return
	}
	m.addBacklog(a.IDs, peer)
}

// addReleased pushes on claims that leave the pool, up to a rate. It does so in a heal too: a neighbour that lacks their
// parents pools them until its own pull brings those, which costs far less than finding scattered claims afterwards.
func (m *Machine) addReleased(a store.Acceptance) {
	b := &m.live.backlog
	if m.now.Sub(b.releasedSince) > time.Second {
		b.released, b.releasedSince = 0, m.now
	}
	if len(a.IDs) > mendingClaims {
		m.noteBulk(a.IDs[0])
	}
	var left []claim.ID
	hurry := false
	for i, id := range a.IDs {
		from := b.pooledFrom[shortID(id)]
		delete(b.pooledFrom, shortID(id))
		if b.released >= releasesPerSecond {
			left = append(left, id)
			continue
		}
		b.released++
		block := a.Blocks[i]
		block.Payload = slices.Clone(block.Payload) // or it would keep a stretch of the pool's log in memory
		m.live.ring.add(id, block, source{link: from}, m.now)
		hurry = hurry || m.old(id)
	}
	if hurry {
		m.hurry()
	}
	if len(left) > 0 {
		m.addBacklog(left, "")
	}
}

// hurry shortens the next wave. After a split, claims wait on each other across nodes in long chains, and each step takes a wave.
func (m *Machine) hurry() {
	for _, l := range m.links {
		l.hurry = l.role != outside
	}
}

func (m *Machine) notePooled(id claim.ID, l *link) {
	if len(m.live.pooledFrom) >= maxPooledSources {
		clear(m.live.pooledFrom)
	}
	m.live.pooledFrom[shortID(id)] = l.id
}

// addBacklog offers claims to every neighbour but the one that they came from.
func (m *Machine) addBacklog(ids []claim.ID, from string) {
	future := clockOf(m.now.Add(skipAhead))
	for _, id := range ids {
		if clock := id.Clock(); clock < future {
			m.live.newest = max(m.live.newest, clock)
		}
	}
	for _, l := range m.links {
		if l.role != outside && l.peer.Name != from {
			m.offer(l, ids)
		}
	}
}

func (c *liveCursor) nudge(newest uint64) {
	if c.nudgeDue != nil {
		newest = max(newest, c.nudgeDue.Newest)
	}
	c.nudgeDue = &wire.Nudge{Newest: newest}
}

func (m *Machine) feedNudge(l *link) {
	if l.nudgeDue != nil && !l.writing && m.due(l.nudgedAt.Add(nudgeEvery)) {
		m.send(l, l.nudgeDue)
		l.nudgeDue, l.nudgedAt = nil, m.now
	}
}
