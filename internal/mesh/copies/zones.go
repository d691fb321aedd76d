package copies

import (
	"slices"
	"time"

	"tallowreach.example/echomem/internal/identity"
)

const (
	// A node keeps a link to each of so many other zones, so that the nearest is among them, and the loss of one costs no dial.
	linkedZones = maxSpares - 1
	// With no sign of another zone for quietAfter, a node tries them, and again at that pace. It is cut off if none answers in lastHedge.
	quietAfter = time.Second
)

// reach is what a node knows of its way to the other zones.
type reach struct {
	// One of their nodes was last known to be running at heardAt, and they were last tried at triedAt.
	heardAt, triedAt time.Duration
	// cutOffAt is when the first try since then runs out, or 0.
	cutOffAt time.Duration
}

func (c *Copies) zoned() bool { return c.placement().zoned(&c.links.Roster().Self) }

// CutOff reports whether second copies must be in another zone, and none answers.
func (c *Copies) CutOff() bool { return c.reach.cutOffAt != 0 && c.links.Now() >= c.reach.cutOffAt }

// reached takes a sign of life from a peer.
func (c *Copies) reached(n *identity.Node) {
	if !c.suits(n, nil) {
		return
	}
	if at := c.reachedAt(n, c.links.Now()); c.links.Now() < at+quietAfter {
		c.reach = reach{heardAt: at}
	}
}

// reachedAt takes a sign that n was running at a moment, and returns when enough zones are known by it to have been. An ephemeral node needs two.
func (c *Copies) reachedAt(n *identity.Node, at time.Duration) time.Duration {
	if c.links.Roster().Self.Ephemeral {
		return c.signs.note(sign{n.Zone, at})
	}
	return at
}

// spanZones keeps one link to each of a few zones, and dials another zone if there are fewer. All of its nodes may have
// failed lately, as when it starts after this one, so those are tried too, less and less often.
func (c *Copies) spanZones() {
	if !c.zoned() {
		return
	}
	linked, open := new(Request), 0
	for _, p := range c.peers {
		n := p.link.Peer()
		p.spans = len(linked.excluded) < linkedZones && !p.leaving && n.Zone != "" && c.suits(n, linked)
		if p.spans {
			linked.excluded, p.usedAt = append(linked.excluded, *n), c.links.Now()
		}
		if p.spans && p.link.Open() {
			open++
		}
	}
	elsewhere := len(c.placed.zones)
	if c.placed.zones[c.links.Roster().Self.Zone] {
		elsewhere--
	}
	switch wanted := min(linkedZones, elsewhere); {
	case open >= wanted:
		c.spanning = backoff{}
	case len(linked.excluded) >= wanted:
	case c.links.Now() >= c.spanning.until:
		c.spanning.fail(c.links.Now())
		c.dialSpare(linked, failed)
	default:
		c.dialSpare(linked, member)
	}
}

// zoneLate reports whether any peer in p's zone is late. A zone fails as one, so its links are not tried one after another.
func (c *Copies) zoneLate(p *peer, least time.Duration) bool {
	zone := p.link.Peer().Zone
	return zone != "" && slices.ContainsFunc(c.peers, func(o *peer) bool { return o.link.Peer().Zone == zone && c.late(o, least) })
}

// advanceReach finds out whether the node is cut off. No publish then waits for a second copy, which a handover makes later.
func (c *Copies) advanceReach() {
	if !c.zoned() {
		c.reach = reach{}
		return
	}
	if c.links.Due(max(c.reach.heardAt, c.reach.triedAt)+quietAfter) || c.CutOff() && c.tendedAt == c.links.Now() {
		c.tryZones()
	}
	if c.reach.cutOffAt == 0 || !c.links.Due(c.reach.cutOffAt) {
		return
	}
	for _, r := range c.requests {
		if !r.over && !r.handover && r.firsts == len(r.first) {
			c.Cancel(r)
			r.CutOff = true
			r.done()
		}
	}
}

// tryZones looks for a sign of the other zones among the watermarks, and otherwise asks for one.
func (c *Copies) tryZones() {
	now, nodes := c.links.Now(), c.links.Roster().View.Permanent()
	for i := range nodes {
		if n := &nodes[i]; c.suits(n, nil) {
			c.reach.heardAt = max(c.reach.heardAt, c.reachedAt(n, c.host.Watermark(n)))
		}
	}
	if now < c.reach.heardAt+quietAfter {
		c.reach = reach{heardAt: c.reach.heardAt}
		return
	}
	// When watermarks are merely late, a whole idle fleet would fall on the few permanent nodes.
	idle := c.links.Roster().Self.Ephemeral && len(c.requests) == 0
	if idle || now < c.reach.triedAt+quietAfter {
		return
	}
	c.reach.triedAt = now
	for _, p := range c.peers {
		if c.serves(p, nil) && len(p.asked) == 0 {
			c.probe(p)
		}
	}
	if c.reach.cutOffAt == 0 {
		c.reach.cutOffAt = now + lastHedge
	}
	if !slices.ContainsFunc(c.peers, func(p *peer) bool { return c.serves(p, nil) && !c.late(p, hedge) }) {
		c.dialSpare(nil, failed)
	}
}
