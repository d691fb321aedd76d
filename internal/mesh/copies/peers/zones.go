package peers

import (
	"slices"
	"time"

	"tallowreach.example/echomem/internal/identity"
)

const (
	// A node keeps a link to each of so many other zones, so that the nearest is among them, and the loss of one costs no dial.
	linkedZones = MaxSpares - 1
	// With no sign of another zone for quietAfter, a node tries them, and again at that pace. It is cut off if none answers in LastHedge.
	quietAfter = time.Second
)

// reach is what a node knows of its way to the other zones.
type reach struct {
	// One of their nodes was last known to be running at heardAt, and they were last tried at triedAt.
	heardAt, triedAt time.Duration
	// cutOffAt is when the first try since then runs out, or 0.
	cutOffAt time.Duration
}

func (s *Set) zoned() bool { return s.Placement().zoned(&s.links.Roster().Self) }

// CutOff reports whether second copies must be in another zone, and none answers.
func (s *Set) CutOff() bool { return s.reach.cutOffAt != 0 && s.links.Now() >= s.reach.cutOffAt }

// reached takes a sign of life from a peer.
func (s *Set) reached(n *identity.Node) {
	if !s.Suits(n) {
		return
	}
	if at := s.reachedAt(n, s.links.Now()); s.links.Now() < at+quietAfter {
		s.reach = reach{heardAt: at}
	}
}

// reachedAt takes a sign that n was running at a moment, and returns when enough zones are known by it to have been. An ephemeral node needs two.
func (s *Set) reachedAt(n *identity.Node, at time.Duration) time.Duration {
	if s.links.Roster().Self.Ephemeral {
		return s.signs.note(sign{n.Zone, at})
	}
	return at
}

// spanZones keeps one link to each of a few zones, and dials another zone if there are fewer. All of its nodes may have
// failed lately, as when it starts after this one, so those are tried too, less and less often.
func (s *Set) spanZones() {
	if !s.zoned() {
		return
	}
	var linked []*identity.Node
	adds := func(n *identity.Node) bool {
		return s.Suits(n) && !slices.ContainsFunc(linked, func(o *identity.Node) bool { return !s.placed.Apart(o, n) })
	}
	open := 0
	for _, p := range s.peers {
		n := p.Link.Peer()
		p.spans = len(linked) < linkedZones && !p.Leaving && s.placed.isZone(n.Zone) && adds(n)
		if p.spans {
			linked, p.usedAt = append(linked, n), s.links.Now()
		}
		if p.spans && p.Link.Open() {
			open++
		}
	}
	elsewhere := len(s.placed.zones)
	if s.placed.zones[s.links.Roster().Self.Zone] {
		elsewhere--
	}
	switch wanted := min(linkedZones, elsewhere); {
	case open >= wanted:
		s.spanning = Backoff{}
	case len(linked) >= wanted:
	case s.links.Now() >= s.spanning.Until:
		s.spanning.Fail(s.links.Now())
		s.dialSpare(adds, failed)
	default:
		s.dialSpare(adds, member)
	}
}

// zoneLate reports whether any peer in p's zone is late. A zone fails as one, so its links are not tried one after another.
func (s *Set) zoneLate(p *Peer, least time.Duration) bool {
	zone := p.Link.Peer().Zone
	return zone != "" && slices.ContainsFunc(s.peers, func(o *Peer) bool { return o.Link.Peer().Zone == zone && s.Late(o, least) })
}

// advanceReach finds out whether the node is cut off.
func (s *Set) advanceReach() {
	if !s.zoned() {
		s.reach = reach{}
		return
	}
	if s.links.Due(max(s.reach.heardAt, s.reach.triedAt)+quietAfter) || s.CutOff() && s.tendedAt == s.links.Now() {
		s.tryZones()
	}
	if s.reach.cutOffAt != 0 {
		s.links.Due(s.reach.cutOffAt)
	}
}

// tryZones looks for a sign of the other zones among the watermarks, and otherwise asks for one.
func (s *Set) tryZones() {
	now, nodes := s.links.Now(), s.links.Roster().View.Permanent()
	for i := range nodes {
		if n := &nodes[i]; s.Suits(n) {
			s.reach.heardAt = max(s.reach.heardAt, s.reachedAt(n, s.host.Watermark(n)))
		}
	}
	if now < s.reach.heardAt+quietAfter {
		s.reach = reach{heardAt: s.reach.heardAt}
		return
	}
	// When watermarks are merely late, a whole idle fleet would fall on the few permanent nodes.
	idle := s.links.Roster().Self.Ephemeral && len(s.requests) == 0
	if idle || now < s.reach.triedAt+quietAfter {
		return
	}
	s.reach.triedAt = now
	for _, p := range s.peers {
		if s.Serves(p) && len(p.asked) == 0 {
			s.probe(p)
		}
	}
	if s.reach.cutOffAt == 0 {
		s.reach.cutOffAt = now + LastHedge
	}
	if !slices.ContainsFunc(s.peers, func(p *Peer) bool { return s.Serves(p) && !s.Late(p, Hedge) }) {
		s.dialSpare(s.Suits, failed)
	}
}

// sign is when a node in a zone was last known to be running.
type sign struct {
	zone string
	at   time.Duration
}

// signs has the latest of each of the two zones that were heard from last.
type signs [2]sign

// note takes one, and returns the latest moment since which two zones have been heard from.
func (s *signs) note(next sign) time.Duration {
	switch {
	case next.zone == s[0].zone:
		s[0].at = max(s[0].at, next.at)
	case next.at > s[0].at:
		*s = signs{next, s[0]}
	case next.at > s[1].at:
		s[1] = next
	}
	return s[1].at
}
