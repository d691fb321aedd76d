package flow

import (
	"slices"
	"time"

	"tallowreach.example/echomem/internal/mesh/links"
)

const (
	// A node may have leastAbroad claims on their way, and twice as many more as have come back in the last second.
	leastAbroad = 64
	// Publishes are refused once more keep coming though one has waited for longestQueue.
	longestQueue = time.Second
)

// Ticket is one publish at the Gate.
type Ticket struct {
	claims int
	// luck is the share of its claims that must fit, so a window of half a publish takes every other one.
	luck float64
	// It has waited, or been under way, since a moment.
	since  time.Duration
	answer func(admitted bool)
}

// Abroad is how a node's own claims fare on their way through the trees.
type Abroad struct {
	// Claims have yet to come back, and Returning do in a second.
	Claims, Returning int
	// Trip is how long the last took, less the time since. So a node that has stopped for that will try again.
	Trip time.Duration
}

// Gate lets a node's publishes in while its window has room, and has the rest wait. Only claims that come back make
// room, so the loop is closed: whatever stops them, the node takes no more than its window.
//
// A pause and an overload both fill the window, and the Gate does not tell them apart. It refuses when waiting does not
// help, because publishes go on coming. A caller that waits for each answer is only slowed.
type Gate struct {
	links *links.Table
	// entering is those that have been let in, and whose claims may not be in the log yet.
	waiting, entering []*Ticket
	// size is the window in a lab that keeps up, of which share may be used now. abroad is the claims that use it.
	size                  float64
	share                 Share
	abroad                int
	advancedAt, refusedAt time.Duration
}

// NewGate returns a Gate that is open.
func NewGate(t *links.Table) *Gate {
	return &Gate{links: t, size: leastAbroad, share: Share{All: 1, Queues: 1, Lab: 1}}
}

// Refusing reports whether publishes have been refused, and the lab has not kept up for long since. Only one may then wait, and none for a lab that is behind.
func (g *Gate) Refusing() bool { return g.links.Now() < g.refusedAt+2*longestQueue }

// Offer answers a publish of about so many claims, at once or within a later Advance. Its caller then calls Leave.
// Luck is a random number from 0 up to 1.
func (g *Gate) Offer(claims int, luck float64, answer func(admitted bool)) *Ticket {
	t := &Ticket{claims: claims, luck: 1 - luck, since: g.links.Now(), answer: answer}
	switch {
	case len(g.waiting) == 0 && g.fits(t):
		g.admit(t)
	case g.Refusing() && (g.share.All < 1 || len(g.waiting) > 0), len(g.waiting) > 0 && t.since > g.waiting[0].since+longestQueue:
		g.waiting = append(g.waiting, t)
		g.refuseAll()
	default:
		g.waiting = append(g.waiting, t)
	}
	return t
}

// Leave ends a publish, or its wait. It reports whether others wait, for whom an Advance must follow.
func (g *Gate) Leave(t *Ticket) bool {
	is := func(o *Ticket) bool { return o == t }
	g.waiting, g.entering = slices.DeleteFunc(g.waiting, is), slices.DeleteFunc(g.entering, is)
	return len(g.waiting) > 0
}

// Advance answers those that need wait no longer, now that a share of the window may be used.
func (g *Gate) Advance(share Share, own Abroad) {
	if len(g.waiting) > 1 { // it opens no faster than news can come back, or all that wait in the lab would go at once
		share.All = min(share.All, max(g.share.All, 1/g.size)/shrink((g.links.Now()-g.advancedAt)/2))
	}
	g.advancedAt = g.links.Now()
	g.share, g.abroad, g.size = share, own.Claims, float64(leastAbroad+2*own.Returning)
	if g.Refusing() { // no room is left for bursts
		if g.size = float64(2 + own.Returning); share.All < 1 {
			g.refusedAt = g.links.Now()
		}
	}
	// A caller that is slow to send its claims must not keep others out.
	for len(g.entering) > 0 && g.links.Now() >= g.entering[0].since+window {
		g.entering = g.entering[1:]
	}
	for len(g.waiting) > 0 && g.fits(g.waiting[0]) {
		g.admit(g.waiting[0])
		g.waiting = g.waiting[1:]
	}
	if len(g.waiting) > 0 { // the share may rise with time alone
		g.links.After(taper)
	}
	patience := links.MaxSilence + longestQueue // by then any silent neighbour has been dropped
	if share.Refused && share.All < 1 {         // publishes go on coming, though not to this node
		patience = longestQueue
	}
	if len(g.waiting) > 0 && g.links.Now() > g.waiting[0].since+patience {
		g.refuseAll()
	}
}

// fits lets a publish of any size into an empty window that is fully open. After a slow trip, a single claim may still go and time another.
func (g *Gate) fits(t *Ticket) bool {
	used := g.abroad
	for _, o := range g.entering {
		used += o.claims
	}
	if g.Refusing() { // by lot, or the nodes with the shortest trips would take all
		return t.luck <= g.share.All && float64(used) < g.size
	}
	share := g.share.All
	if g.links.Now() > t.since+links.MaxSilence { // old watermarks have other causes too, so they only slow a caller that waits
		share = g.share.Queues
	}
	return float64(used)+t.luck*min(float64(t.claims), g.size) <= g.size*share || used == 0 && t.luck*float64(t.claims) <= g.share.Lab
}

func (g *Gate) admit(t *Ticket) {
	t.since, g.entering = g.links.Now(), append(g.entering, t)
	t.answer(true)
}

func (g *Gate) refuseAll() {
	for _, t := range g.waiting {
		t.answer(false)
	}
	g.waiting, g.refusedAt = nil, g.links.Now()
}
