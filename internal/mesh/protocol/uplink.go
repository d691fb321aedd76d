package protocol

import (
	"slices"
	"time"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// search is the state of looking for a link up.
type search struct {
	// candidates are the ranks left to dial in this pass.
	candidates         []int
	nextDial, nextPass time.Time
	// alarmed is set while the uplink's silence is the reason for the search.
	alarmed bool
	// rehomeAt is when to try the parent in the heap, if the uplink is a makeshift.
	rehomeAt time.Time
	// suspicion counts the pulls from other peers that found claims which the uplink should have pushed.
	// The last was from accuser, and it last changed at judgedAt.
	suspicion int
	accuser   string
	judgedAt  time.Time
}

func joining(l *link) bool { return l.purpose == wire.Tree && l.dialled && l.role == outside }

// keepUplink looks for an uplink while there is none or it is suspect, and for a standby while it is silent.
// Whatever is wrong with an uplink, it is kept until another has answered.
func (m *Machine) keepUplink() {
	t, s := &m.tree, &m.search
	if t.patience > minPatience && m.now.Sub(t.patienceAt) > patienceDecay {
		t.patience, t.patienceAt = max(minPatience, t.patience/2), m.now
	}
	switch {
	case t.uplink == nil:
		m.dialCandidate()
	case t.standby != nil:
	case m.silent(t.uplink):
		s.alarmed = true
		m.dialCandidate()
	case m.shuns(t.uplink.peer):
		m.dialCandidate()
	case !m.now.Before(s.rehomeAt):
		m.rehome()
	}
}

func (m *Machine) silent(l *link) bool { return !l.held && m.due(l.heard.Add(m.tree.patience)) }

// dialCandidate dials the next candidate, without waiting long for those before it.
func (m *Machine) dialCandidate() {
	s := &m.search
	if m.roster.rank == 0 {
		return
	}
	if len(s.candidates) == 0 {
		if !m.due(s.nextPass) {
			return
		}
		s.candidates = m.candidates()
	}
	for len(s.candidates) > 0 && m.due(s.nextDial) {
		peer := m.roster.nodes[s.candidates[0]]
		s.candidates = s.candidates[1:]
		linked := func(l *link) bool { return l.purpose == wire.Tree && l.peer.Name == peer.Name && !isChild(l) }
		if !m.shuns(peer) && m.findLink(linked) == nil {
			m.dial(peer, wire.Tree)
			s.nextDial = m.after(dialHedge)
		}
	}
	if len(s.candidates) == 0 {
		s.nextPass = m.after(m.jitter(searchPause))
	}
}

// candidates lists lower ranks, best first: the parent in the heap, random nodes on its level and on each level
// above, and last some on this node's own level, which would deepen the tree.
func (m *Machine) candidates() []int {
	rank := m.roster.rank
	ranks := []int{heapParent(rank)}
	sample := func(first, end int) {
		order := m.Rand.Perm(end - first)
		for _, i := range order[:min(len(order), fanOut)] {
			if !slices.Contains(ranks, first+i) {
				ranks = append(ranks, first+i)
			}
		}
	}
	ownLevel, _ := heapLevel(rank)
	for end := ownLevel; end > 0; {
		first, _ := heapLevel(end - 1)
		sample(first, end)
		end = first
	}
	sample(ownLevel, rank)
	return ranks
}

// suggestUplink has a top try a lower rank that has just answered it.
func (m *Machine) suggestUplink(peer identity.Node) {
	if rank := m.roster.rankOf(peer); m.tree.uplink == nil && rank < m.roster.rank && !slices.Contains(m.search.candidates, rank) {
		m.search.candidates = slices.Insert(m.search.candidates, 0, rank)
	}
}

// rehome undoes the depth that failures and a ragged start add: a node whose uplink is on its own level of the heap
// moves to a member of its tree on the level above, its parent if it can.
func (m *Machine) rehome() {
	m.search.rehomeAt = m.now.Add(m.jitter(rehomeAfter))
	ownLevel, _ := heapLevel(m.roster.rank)
	if m.roster.rankOf(m.tree.uplink.peer) < ownLevel || m.findLink(joining) != nil {
		return
	}
	for _, rank := range m.candidates() {
		if rank < ownLevel && m.tree.members.has(rank) && !m.shuns(m.roster.nodes[rank]) {
			m.dial(m.roster.nodes[rank], wire.Tree)
			return
		}
	}
}

// join asks to be adopted. A ready node never goes beneath one that is catching up, which would hold back every
// claim whose ancestors it lacks.
func (m *Machine) join(l *link) {
	if m.readiness.ready && !l.peerReady {
		m.drop(l, "the peer is catching up")
		return
	}
	m.send(l, &wire.Join{Standby: m.search.alarmed, Recent: m.live.ring.recent()})
}

func (m *Machine) onWelcome(l *link, welcome *wire.Welcome) bool {
	if len(welcome.Recent) > maxRecent {
		return false
	}
	t := &m.tree
	l.role, l.members, t.stale = above, t.members, true
	m.startLive(l, welcome.Recent)
	m.stopSearch()
	if t.uplink == nil {
		m.takeUplink(l)
	} else if t.standby = l; !m.search.alarmed {
		m.drop(t.uplink, "a better one has answered")
	}
	m.retryConfirmations()
	return true
}

func (m *Machine) takeUplink(l *link) {
	m.Log.Info("took an uplink", "peer", l.peer.Name)
	m.tree.uplink = l
	m.tree.linkChanges++
	m.search = search{rehomeAt: m.now.Add(m.jitter(rehomeAfter))}
}

func (m *Machine) stopSearch() {
	for _, l := range m.links {
		if joining(l) {
			m.drop(l, "no longer needed")
		}
	}
	m.search.candidates, m.search.nextPass = nil, m.now
}

// uplinkSpoke ends a false alarm, and makes the next one less likely: an overloaded lab must not flap.
func (m *Machine) uplinkSpoke() {
	t := &m.tree
	if !m.search.alarmed {
		return
	}
	m.search.alarmed = false
	t.patience, t.patienceAt = min(maxPatience, 2*t.patience), m.now
	m.stopSearch()
	if t.standby != nil {
		m.drop(t.standby, "the uplink spoke")
	}
}
