package protocol

import (
	"bytes"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// tree is this node's part of the spanning tree. A link up always leads to a lower rank, so there is no cycle.
type tree struct {
	// uplink is nil at the top. standby is a second link up, held only while uplink is silent.
	uplink, standby *link
	linkChanges     uint64
	// patience is the silence after which a standby is sought. It last changed at patienceAt.
	patience   time.Duration
	patienceAt time.Time

	// subtree and members are this node's subtree and its whole tree. stale is set when they need counting again.
	subtree, members nodeSet
	stale            bool

	// The last wave left at wavedAt and took the ring up to wavedTo. news is set when the next has more than claims to tell.
	wavedAt time.Time
	wavedTo uint64
	news    bool
}

// up returns the link by which waves are arriving, or nil at the top.
func (t *tree) up() *link {
	if t.standby != nil {
		return t.standby
	}
	return t.uplink
}

func isChild(l *link) bool { return l.role == child }

func (m *Machine) mayAdopt(peer identity.Node) bool { return m.roster.rankOf(peer) > m.roster.rank }

func (m *Machine) onJoin(l *link, join *wire.Join) bool {
	if len(join.Recent) > maxRecent {
		return false
	}
	if former := m.findLink(func(o *link) bool { return isChild(o) && o.peer.Name == l.peer.Name }); former != nil {
		m.drop(former, "the child has joined again")
	}
	if m.NoTree || m.readiness.full || !m.mayAdopt(l.peer) || m.shuns(l.peer) || !m.makeRoomFor(l) {
		m.drop(l, "this node cannot take the child")
		return true
	}
	l.role, l.waveDue = child, true
	m.send(l, &wire.Welcome{Recent: m.live.ring.recent()})
	m.startLive(l, join.Recent)
	m.retryConfirmations()
	return true
}

// makeRoomFor keeps the children within their cap. The one to go is the highest rank, which has the most other places
// to try, among those that are not this node's children in the heap. It reports false if that is the newcomer.
func (m *Machine) makeRoomFor(newcomer *link) bool {
	if m.countLinks(isChild) < maxChildren {
		return true
	}
	last, lastRank := newcomer, -1
	for _, l := range m.links {
		if l == newcomer || isChild(l) && !l.closed {
			if rank := m.roster.rankOf(l.peer); rank > lastRank && heapParent(rank) != m.roster.rank {
				last, lastRank = l, rank
			}
		}
	}
	m.drop(last, "this node has too many children")
	return last != newcomer
}

func (m *Machine) onWave(l *link, wave *wire.Wave) bool {
	if l == m.tree.uplink {
		m.uplinkSpoke()
	}
	if members := m.roster.read(wave.Members); members != nil && !bytes.Equal(members, l.members) {
		l.members, m.tree.stale = members, true
	}
	m.notePeerReady(l, wave.Ready)
	m.ingestLive(l, wave.Blocks, func() {
		m.noteLevel(m.now.Add(-wave.Lag))
		m.startWave()
		if m.now.Sub(l.spoke) >= reportEvery {
			l.reported = nil
		}
	})
	return true
}

// keepWaving starts the waves that this node makes itself: all of them while none come from above, and
// otherwise only heartbeats.
func (m *Machine) keepWaving() {
	t := &m.tree
	top, gap := t.up() == nil, ownBeat
	if top || m.silent(t.up()) {
		gap = topBeat
		if t.wavedTo < m.live.ring.end {
			gap = m.waveLength()
		} else if t.news {
			gap = maxWave
		}
	}
	if !m.due(t.wavedAt.Add(gap)) {
		return
	}
	if top && !m.NoTree {
		m.noteLevel(m.now)
	}
	m.startWave()
	m.after(topBeat)
}

// waveLength follows the load. Waiting saves each node wake-ups, which is worth nothing when claims are few, and
// little when nodes are few, for then publishing is most of the cost.
func (m *Machine) waveLength() time.Duration {
	load := m.live.ring.len() * len(m.roster.nodes) / int(ringAge/time.Second)
	return max(minWave, maxWave*time.Duration(min(load, fullWaveLoad))/fullWaveLoad)
}

func (m *Machine) startWave() {
	t := &m.tree
	m.live.ring.trim(m.now)
	t.wavedAt, t.wavedTo, t.news = m.now, m.live.ring.end, false
	turnAt, step := m.now, m.turnLength()
	for _, l := range m.links {
		if isChild(l) && l.turnAt.IsZero() {
			l.turnAt, turnAt = turnAt, turnAt.Add(step)
		}
	}
}

// turnLength spaces the top's children over the length of a wave. Each still gets all that is new, once a wave, but
// the lab's nodes do not all work at the same instant, which would stall those that share a machine or a switch.
func (m *Machine) turnLength() time.Duration {
	if m.tree.up() != nil {
		return 0
	}
	return (m.waveLength() / time.Duration(max(1, m.countLinks(isChild)))).Truncate(leastTurn)
}

// takeTurn makes the wave due on a child's link once its turn has come.
func (m *Machine) takeTurn(l *link) {
	if !l.turnAt.IsZero() && m.due(l.turnAt) {
		l.waveDue, l.goal, l.turnAt = true, m.live.ring.end, time.Time{}
	}
}

func (m *Machine) wave(blocks []claim.Block) *wire.Wave {
	return &wire.Wave{Ready: m.offersReady(), Lag: m.lag(), Members: m.roster.write(m.tree.members), Blocks: blocks}
}

func (m *Machine) onReport(l *link, report *wire.Report) bool {
	l.members, m.tree.stale = m.roster.read(report.Members), true
	m.noteGathered(l, m.roster.read(report.Gathered))
	m.notePeerReady(l, report.Ready)
	return true
}

// feedReport tells the uplink of any change below it.
func (m *Machine) feedReport(l *link) {
	last, gathered := l.reported, m.readiness.gathered
	unchanged := last != nil && last.Ready == m.offersReady() &&
		bytes.Equal(last.Members.Bits, m.tree.subtree) && bytes.Equal(last.Gathered.Bits, gathered)
	if !unchanged && !l.writing {
		l.reported = &wire.Report{
			Ready: m.offersReady(), Members: m.roster.write(m.tree.subtree), Gathered: m.roster.write(gathered),
		}
		m.send(l, l.reported)
	}
}

// countMembers works out who is in this node's subtree and tree.
func (m *Machine) countMembers() {
	t := &m.tree
	if !t.stale {
		return
	}
	subtree, members := m.roster.alone(), m.roster.alone()
	for _, l := range m.links {
		if isChild(l) && !l.closed {
			subtree.add(l.members)
		}
	}
	members.add(subtree)
	if up := t.up(); up != nil {
		members.add(up.members)
	}
	t.news = t.news || !bytes.Equal(members, t.members)
	t.subtree, t.members, t.stale = subtree, members, false
	m.countGathered()
}

func (m *Machine) treeLinkClosed(l *link, reason string) {
	t := &m.tree
	switch {
	case l == t.uplink:
		m.Log.Info("lost the uplink", "peer", l.peer.Name, "reason", reason)
		standby := t.standby
		t.uplink, t.standby = nil, nil
		m.search = search{}
		if standby != nil {
			m.takeUplink(standby)
		}
	case l == t.standby:
		t.standby = nil
	case l.purpose == wire.Tree && l.dialled:
		m.search.nextDial = m.now
	}
	t.stale = t.stale || l.role != outside
}
