package protocol

import (
	"bytes"
	"time"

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

	// nextTurn is when this node may next start a wave of its own.
	nextTurn time.Time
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
	if m.NoTree || m.readiness.full || !m.mayAdopt(l.peer) || m.shuns(l.peer) || !m.makeRoomFor(l, join.Standby) {
		m.drop(l, "this node cannot take the child")
		return true
	}
	l.role = child
	m.send(l, &wire.Welcome{Recent: m.live.ring.recent()})
	m.startLive(l, join.Recent)
	m.waveTo(l)
	m.retryConfirmations()
	return true
}

// makeRoomFor keeps the children within their cap. The one to go is the highest rank, which has the most other places
// to try, among those that are not this node's children in the heap. It reports false if that is the newcomer.
// A standby is most often a false alarm, so it displaces only a node on a deeper level than its own.
func (m *Machine) makeRoomFor(newcomer *link, standby bool) bool {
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
	if _, deeper := heapLevel(m.roster.rankOf(newcomer.peer)); standby && lastRank < deeper {
		last = newcomer
	}
	m.drop(last, "this node has too many children")
	return last != newcomer
}

func (m *Machine) onReport(l *link, report *wire.Report) bool {
	l.members, m.tree.stale = m.roster.read(report.Members), true
	m.noteGathered(l, m.roster.read(report.Gathered))
	m.notePeerHealing(l, report.Healing)
	m.notePeerReady(l, report.Ready)
	return true
}

// feedReport tells the uplink of any change below it.
func (m *Machine) feedReport(l *link) {
	last, gathered := l.reported, m.readiness.gathered
	if m.readiness.ready {
		gathered = nil // it is the whole tree, which the uplink knows
	}
	unchanged := last != nil && last.Ready == m.offersReady() && last.Healing == m.healing() &&
		bytes.Equal(last.Members.Bits, m.tree.subtree) && bytes.Equal(last.Gathered.Bits, gathered)
	if !unchanged && !l.writing {
		l.reported = &wire.Report{
			Ready: m.offersReady(), Healing: m.healing(), Members: m.roster.write(m.tree.subtree), Gathered: m.roster.write(gathered),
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
	if !bytes.Equal(members, t.members) {
		for _, l := range m.links {
			l.news = true
		}
	}
	m.noteMembers(members)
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
