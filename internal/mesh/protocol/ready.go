package protocol

import (
	"errors"
	"slices"
	"time"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/store"
)

// readiness is the state of knowing whether this node may answer.
//
// A node becomes ready by a complete pull from a ready peer (see vouching). When there is none, claims are gathered up
// the tree: each node pulls from its children, and tells its uplink whose claims it now holds. A top that has gathered
// a majority, and then finds no ready node among the rest, is the first to be ready.
type readiness struct {
	ready bool
	// vouching is set from being level with a ready peer until this node answers.
	vouching *vouching
	// since is when catching up began. syncedAt is when this node was last level with its tree.
	since, syncedAt time.Time
	// gathered is the nodes whose claims this node holds. Once the node is ready, that is its tree.
	gathered nodeSet
	// met stands in for the children's sets when there is no tree.
	met   nodeSet
	probe *probe

	// full is set from when the store refuses claims for lack of space until a pull has made up for them.
	full bool
}

// probe is a look for ready nodes: the ranks left to dial, and the links that have yet to open or fail.
type probe struct {
	ranks []int
	links []*link
}

func (m *Machine) catchUp() {
	m.readiness = readiness{since: m.now, syncedAt: m.readiness.syncedAt}
	m.search, m.tree.stale = search{}, true
	m.rounds = rounds{next: m.now.Add(m.jitter(busyRoundEvery))}
}

func (m *Machine) becomeReady(why string) {
	m.Log.Info("ready", "because", why, "after", m.now.Sub(m.readiness.since).Round(time.Millisecond))
	r := &m.readiness
	r.ready, r.syncedAt, r.gathered, r.met, r.probe = true, m.now, m.tree.members, nil, nil
	m.waveToAll()
}

// answers reports whether this node may answer reads.
func (m *Machine) answers() bool {
	return m.readiness.ready && m.readiness.vouching == nil || !m.roster.others
}

// offersReady is what neighbours in the tree are told. A full node still answers reads, but it falls behind, so they may not rely on it.
func (m *Machine) offersReady() bool { return m.readiness.ready && !m.readiness.full }

func (m *Machine) lag() time.Duration {
	if m.readiness.syncedAt.IsZero() {
		return m.now.Sub(m.readiness.since)
	}
	return m.now.Sub(m.readiness.syncedAt)
}

// noteLevel records that the tree has brought all that it held at t, unless a pull is still owed.
func (m *Machine) noteLevel(t time.Time) {
	if m.offersReady() && t.After(m.readiness.syncedAt) && !m.behind() {
		m.readiness.syncedAt = t
	}
}

func (m *Machine) notePeerReady(l *link, ready bool) {
	l.peerReady = ready
	pulling := m.repair.pull != nil && m.repair.pull.first != nil && m.repair.pull.first.Ready && !m.repair.pull.first.Full
	if ready && !m.readiness.ready && !pulling && !m.shuns(l.peer) && !m.hasVouched(l.peer) {
		m.owe(debt{peer: l.peer})
	}
}

// levelWith follows a complete pull. How the peer stood as the pull began is in its first answer.
func (m *Machine) levelWith(peer identity.Node, first *wire.Compared) {
	r := &m.readiness
	r.full = false
	switch {
	case r.ready && first.Ready && m.NoTree:
		r.syncedAt = m.now
	case r.ready:
	case first.Ready && first.Full && m.now.Sub(r.since) < fullPeerWait:
	case first.Ready:
		m.noteVouched(peer, m.roster.read(first.Gathered))
	case m.NoTree:
		met := m.roster.alone()
		met.add(r.met)
		met.add(m.roster.read(first.Gathered))
		r.met = met
	default:
		if l := m.findLink(func(l *link) bool { return isChild(l) && l.peer.Name == peer.Name }); l != nil {
			l.gathered = m.roster.read(first.Gathered)
		}
	}
	m.tree.stale = true
}

// noteGathered takes what a child says it has gathered. Whoever has left that set must be pulled again on return.
func (m *Machine) noteGathered(l *link, gathered nodeSet) {
	if l.gathered = l.gathered.shared(gathered); !m.readiness.ready && gathered.size() > l.gathered.size() {
		m.owe(debt{peer: l.peer})
	}
}

func (m *Machine) countGathered() {
	r := &m.readiness
	if r.ready {
		r.gathered = m.tree.members
		return
	}
	gathered := m.roster.alone()
	gathered.add(r.met)
	for _, l := range m.links {
		if isChild(l) && !l.closed {
			gathered.add(l.gathered.shared(l.members))
		}
	}
	r.gathered = gathered
}

func (m *Machine) keepReadiness() {
	switch r := &m.readiness; {
	case r.vouching != nil:
		m.keepVouching(r.vouching)
	case r.ready:
	case !m.roster.others:
		m.becomeReady("it is the only node")
	default:
		m.startCold()
	}
}

// startCold makes a top ready once it has gathered a majority and no other node proves to be ready.
// Without that last look, two wiped nodes of three would vouch for each other while the third held the claims.
func (m *Machine) startCold() {
	r := &m.readiness
	if m.tree.uplink != nil || m.findLink(m.leadsToReadyPeer) != nil || !m.roster.majority(r.gathered) {
		r.probe = nil
		return
	}
	if r.probe == nil {
		r.probe = &probe{ranks: m.Rand.Perm(len(m.roster.nodes))}
	}
	if m.probed(r.probe, r.gathered) {
		m.becomeReady("level with a majority, and no other node is ready")
	}
}

func (m *Machine) leadsToReadyPeer(l *link) bool { return l.open && l.peerReady && !m.shuns(l.peer) }

// probed meets p's ranks, less those known, and reports whether each has answered or failed to.
func (m *Machine) probed(p *probe, known nodeSet) bool {
	for ; len(p.ranks) > 0; p.ranks = p.ranks[1:] {
		if rank := p.ranks[0]; !known.has(rank) {
			l := m.meet(m.roster.nodes[rank])
			if l == nil {
				return false
			}
			p.links = append(p.links, l)
		}
	}
	p.links = slices.DeleteFunc(p.links, func(l *link) bool { return l.open || l.closed })
	return len(p.links) == 0
}

// storeFailed deals with an error from the store while it worked for l.
func (m *Machine) storeFailed(l *link, err error) {
	if !errors.Is(err, store.ErrFull) {
		m.drop(l, err.Error())
		return
	}
	if !m.readiness.full {
		m.Log.Warn("the store is full: this node passes on no claims until there is space")
	}
	m.readiness.full = true
	m.owe(debt{peer: l.peer, notBefore: m.now.Add(pullRetry)})
	for _, o := range m.links {
		if isChild(o) || m.repair.pull != nil && m.repair.pull.link == o {
			m.drop(o, "the store is full")
		}
	}
}
