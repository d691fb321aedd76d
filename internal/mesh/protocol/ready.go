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
// A node becomes ready by a complete pull from a ready peer. When there is none, claims are gathered up the tree:
// each node pulls from its children, and tells its uplink whose claims it now holds. A top that has gathered a
// majority, and then finds no ready node among the rest, is the first to be ready.
type readiness struct {
	ready bool
	// since is when catching up began. syncedAt is when this node was last level with its tree.
	since, syncedAt time.Time
	// gathered is the nodes whose claims this node holds. It is nil once the node is ready.
	gathered nodeSet
	// met stands in for the children's sets when there is no tree.
	met   nodeSet
	probe *probe

	// full is set from when the store refuses claims for lack of space until a pull has made up for them.
	full bool
}

// probe is a top's last look for a ready node before it declares a cold start.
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
	r.ready, r.syncedAt, r.gathered, r.met, r.probe = true, m.now, nil, nil, nil
	m.waveToAll()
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
	if ready && !m.readiness.ready && !pulling && !m.shuns(l.peer) {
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
		m.becomeReady("level with " + peer.Name)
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

// startCold makes a top ready once it has gathered a majority and no other node proves to be ready.
// Without that last look, two wiped nodes of three would vouch for each other while the third held the claims.
func (m *Machine) startCold() {
	r := &m.readiness
	if r.ready {
		return
	}
	if !m.roster.others {
		m.becomeReady("it is the only node")
		return
	}
	readyPeer := m.findLink(func(l *link) bool { return l.open && l.peerReady && !m.shuns(l.peer) })
	if m.tree.uplink != nil || readyPeer != nil || r.gathered.size() <= len(m.roster.nodes)/2 {
		r.probe = nil
		return
	}
	if r.probe == nil {
		r.probe = &probe{ranks: m.Rand.Perm(len(m.roster.nodes))}
	}
	p := r.probe
	for ; len(p.ranks) > 0; p.ranks = p.ranks[1:] {
		if rank := p.ranks[0]; !r.gathered.has(rank) {
			l := m.meet(m.roster.nodes[rank])
			if l == nil {
				return
			}
			p.links = append(p.links, l)
		}
	}
	if p.links = slices.DeleteFunc(p.links, func(l *link) bool { return l.open || l.closed }); len(p.links) == 0 {
		m.becomeReady("level with a majority, and no other node is ready")
	}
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
