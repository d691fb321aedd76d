// Package peers keeps the links on which a node asks others to hold copies of its claims: one to each keeper, and a few
// to spares. It knows which nodes' disks count, and how quickly each answers. Requests of all kinds share its messages.
package peers

import (
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/roster"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/retention"
	"tallowreach.example/echomem/internal/store"
)

const (
	// Hedge is the least that a peer may take over an answer before another is asked as well.
	Hedge = 6 * GroupGap
	// LastHedge is the most that a publish waits for one peer, however slow that has been. It leaves another a quarter of the publish's time.
	LastHedge = 1500 * time.Millisecond
	// RetryAfter is the wait before asking again, when the last try got nowhere.
	RetryAfter = 2 * Hedge
	// tendEvery is how soon the links follow the keepers.
	tendEvery = 10 * Hedge
	// A link on which nothing has been asked for ProbeEvery is timed again, or closed if it is not needed.
	ProbeEvery = 20 * time.Second
	// A peer that is leaving is probed every recheckEvery, since its drain may be given up. So is a keeper that has refused once.
	recheckEvery = time.Second
	// A node keeps links to so many candidates for a second copy, and to no more than MaxSpares beside its keepers.
	candidates, MaxSpares = 2, 4
	// A keeper holds a question for up to GroupGap, while Crowd peers send to it in each CrowdTime. With fewer, the
	// wait would save little, and hold up an agent that publishes one claim after another.
	GroupGap, Crowd, CrowdTime = 4 * time.Millisecond, 16, 50 * time.Millisecond
)

// Store is the part of the store that questions need.
type Store interface {
	Held(ids []claim.ID) ([]store.Status, error)
	AnyBlocks(ids []claim.ID, maxBytes int) (blocks []claim.Block, consumed int, err error)
	Waiting() int
}

// Host is what a Set needs of the rest of the protocol.
type Host interface {
	Head() uint64
	// Keepers returns the nodes that take this one's claims to the trees.
	Keepers() []*identity.Node
	// Members is that of package tree.
	Members() roster.Set
	// Watermark is when the peer is last known, by way of any node, to have been running.
	Watermark(peer *identity.Node) time.Duration
	// CoveredAt is Covered of package coverage.
	CoveredAt(peer *identity.Node) time.Duration
	// Own is that of package cuts.
	Own() retention.Cut
}

// Set is the links on which a node asks for copies, and the requests that are put to them.
type Set struct {
	links    *links.Table
	store    Store
	host     Host
	requests []Request
	peers    []*Peer
	// A spare was last dialled at dialledAt.
	dialledAt, tendedAt time.Duration
	// failedAt has, for each node, when it last could not be dialled or was given up as behind.
	failedAt map[string]time.Duration
	// tendedHead is where the log ended at tendedAt.
	tendedHead uint64
	// placed is of the last roster that was asked about.
	placed Placement
	reach  reach
	signs  signs
	// spanning spaces the dials to a zone that has no link.
	spanning Backoff
	// holders has the process of each peer that has answered a request.
	holders map[string]uint64
}

// New returns a Set with no links.
func New(t *links.Table, s Store, host Host) *Set {
	return &Set{links: t, store: s, host: host, holders: map[string]uint64{}, failedAt: map[string]time.Duration{}}
}

// All returns the peers, in the order in which they were linked. Do not write to it.
func (s *Set) All() []*Peer { return s.peers }

// Serves reports whether a peer is worth asking for a second copy.
func (s *Set) Serves(p *Peer) bool { return p.Link.Open() && s.Suits(p.Link.Peer()) && !p.Leaving }

// Opened takes any link that has opened. It reports whether the peer held copies, and has come back with a lost disk.
func (s *Set) Opened(l *links.Link) (lostCopies bool) {
	name, hello := l.Peer().Name, l.Hello()
	process, holds := s.holders[name]
	lostCopies = holds && process != hello.Process && !hello.Trusted
	if lostCopies {
		delete(s.holders, name)
	}
	s.reached(l.Peer())
	return lostCopies
}

// ForgetClosed returns the Vouched of the links that have closed. It first closes each that has stopped answering.
// A peer speaks while a question is slow to reach it.
func (s *Set) ForgetClosed() (vouched uint64) {
	for _, p := range s.peers {
		if l := p.Link; l.Closed() && !l.Connected() && !s.reaches(l.Peer()) {
			s.AskToCallBack(l.Peer())
		}
	}
	s.peers = slices.DeleteFunc(s.peers, func(p *Peer) bool {
		if len(p.asked) > 0 && s.links.Due(p.asked[0].at+links.MaxSilence) && s.links.Silent(p.Link, links.MaxSilence) {
			s.links.Drop(p.Link, "it does not answer")
		}
		if p.Link.Closed() && len(p.waiting)+len(p.asked) > 0 {
			s.Retry()
		}
		if p.Link.Closed() {
			vouched += p.Vouched
		}
		if p.Link.Closed() && (!p.Link.Connected() || p.Drain.Behind(s.links.Now())) {
			s.failedAt[p.Link.Peer().Name] = s.links.Now()
		}
		return p.Link.Closed()
	})
	return vouched
}

// Tend opens, times and closes the links that are due. With keepSpares, it closes none for being idle.
func (s *Set) Tend(keepSpares bool) {
	if s.links.Now() >= s.tendedAt+tendEvery {
		s.followKeepers(keepSpares)
	}
	s.advanceReach()
}

// followKeepers keeps a link to each keeper. A keeper that is on this host, in this zone or far away is no candidate for a second copy,
// so a spare stands in for it.
func (s *Set) followKeepers(keepSpares bool) {
	now, keepers, head := s.links.Now(), s.host.Keepers(), s.host.Head()
	gathering := s.links.Roster().Len() > Crowd && head >= s.tendedHead+uint64((now-s.tendedAt)*Crowd/CrowdTime)
	s.tendedAt, s.tendedHead = now, head
	for _, n := range keepers {
		if !s.linked(n) && !s.links.Shuns(n) {
			s.dial(n)
		}
	}
	wanted := candidates
	for _, p := range s.peers {
		p.Keeper = p.IsAmong(keepers)
		p.first, p.gathers = p.Keeper && keepers[0].Name == p.Link.Peer().Name, gathering
		if p.Keeper && !p.Leaving && p.Link.RoundTrip() < Hedge/3 && s.Suits(p.Link.Peer()) {
			wanted--
		}
	}
	s.spanZones()
	s.nameDeputy(len(keepers) == 1)
	for _, p := range slices.Backward(s.peers) {
		if s.store.Waiting() == 0 {
			p.Vouched = 0
		}
		suits := s.Suits(p.Link.Peer())
		if !p.Keeper && !p.Leaving && suits {
			wanted--
		}
		switch {
		case !p.Link.Open() || len(p.asked) > 0:
		case !p.Keeper && (wanted < 0 || !suits) && now > p.usedAt+ProbeEvery && p.Vouched == 0 && !keepSpares:
			s.links.Drop(p.Link, "idle")
		case now > p.askedAt+ProbeEvery || (p.Leaving || (p.Keeper || p.Deputy) && p.Refused == 1) && now > p.askedAt+recheckEvery:
			s.probe(p)
		}
	}
	if wanted > 0 {
		s.dialSpare(s.Suits, member)
	}
}

// nameDeputy picks the nearest spare that can be one, if one is wanted.
func (s *Set) nameDeputy(wanted bool) {
	var deputy *Peer
	for _, p := range s.peers {
		p.Deputy = false
		fits := wanted && !p.Keeper && s.Serves(p) && !p.Link.Peer().Joining && s.host.CoveredAt(p.Link.Peer()) > p.linkedAt
		if fits && (deputy == nil || p.Link.RoundTrip()+Hedge/3 < deputy.Link.RoundTrip()) {
			deputy = p
		}
	}
	if deputy != nil {
		deputy.Deputy = true
	}
}

func (s *Set) probe(p *Peer) { s.send(p, new(Question), &wire.Confirm{Cut: p.cut}) }

func (s *Set) linked(n *identity.Node) bool {
	return slices.ContainsFunc(s.peers, func(p *Peer) bool { return p.Link.Peer().Name == n.Name })
}

// LinkTo returns the peer that is n, which it dials if need be. That counts as a use.
func (s *Set) LinkTo(n *identity.Node) *Peer {
	if !s.linked(n) {
		s.dial(n)
	}
	p := s.peers[slices.IndexFunc(s.peers, func(p *Peer) bool { return p.Link.Peer().Name == n.Name })]
	p.usedAt = s.links.Now()
	return p
}

func (s *Set) dial(n *identity.Node) { s.add(s.links.Dial(*n, wire.Copy)) }

func (s *Set) add(l *links.Link) {
	now := s.links.Now()
	s.peers = append(s.peers, &Peer{Link: l, linkedAt: now, askedAt: now, usedAt: now})
}
