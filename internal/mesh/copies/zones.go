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
	if c.suits(n, nil) {
		c.reach = reach{heardAt: c.links.Now()}
	}
}

// spanZones keeps one link to each of a few zones from being closed as idle, and dials another zone if there are fewer.
func (c *Copies) spanZones() {
	if !c.zoned() {
		return
	}
	linked := new(Request)
	for _, p := range c.peers {
		n := p.link.Peer()
		if len(linked.excluded) < linkedZones && !p.leaving && n.Zone != "" && c.suits(n, linked) {
			linked.excluded, p.usedAt = append(linked.excluded, *n), c.links.Now()
		}
	}
	elsewhere := len(c.placed.zones)
	if c.placed.zones[c.links.Roster().Self.Zone] {
		elsewhere--
	}
	if len(linked.excluded) < min(linkedZones, elsewhere) {
		c.dialSpare(linked, member)
	}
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
		if !r.over && !r.handover {
			c.Cancel(r)
			r.CutOff = true
			r.done()
		}
	}
}

// tryZones looks for a sign of the other zones among the watermarks, and otherwise asks for one.
func (c *Copies) tryZones() {
	now, nodes := c.links.Now(), c.links.Roster().Nodes
	for rank := range nodes {
		if n := &nodes[rank]; c.suits(n, nil) {
			c.reach.heardAt = max(c.reach.heardAt, c.host.Watermark(n))
		}
	}
	if now < c.reach.heardAt+quietAfter {
		c.reach = reach{heardAt: c.reach.heardAt}
		return
	}
	if now < c.reach.triedAt+quietAfter {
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
