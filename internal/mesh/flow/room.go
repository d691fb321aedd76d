package flow

import (
	"math"
	"time"

	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/pace"
)

const (
	// The window holds a span's worth of claims, at the rate at which they have come back over about the last memory.
	// The span is a wave and a little more, or one and a half of the least trip.
	leastSpan, memory = 230 * time.Millisecond, 1200 * time.Millisecond
	// In an overload whose waves all leave early, it is only fullSpan.
	fullSpan = links.Grace + 2*time.Millisecond
	// While nothing is refused it holds three times as many, and the node's equal part of labBurst. A node that has sent far more
	// than its part of the last span's claims may use the others' parts too.
	labBurst, leastBurst, mostBurst = 256, 2, 64
	// Below a share of steep, the lab is so far behind that the window is as narrow as if it refused.
	steep = 0.5
	// A window that has been narrowed opens by a factor of e with each opening, from ajar.
	opening, ajar, wideOpen = 200 * time.Millisecond, 0.3, 1e6
)

// Abroad is how a node's own claims fare on their way through the trees.
type Abroad struct {
	// Claims have yet to come back, and Back have just done so. Others are the live claims of other nodes that have just come,
	// and Lab those of all nodes in a second.
	Claims, Back, Others, Lab int
	// Trip is how long the last took, less the time since. So a node that has stopped for that will try again.
	Trip time.Duration
}

// room is what a Gate knows of its window: how large it is, and how much of it is in use.
type room struct {
	share Share
	// open falls with the share, and rises no faster than news can come back, or all that wait in the lab would go at once.
	// Past 1, it only lets larger publishes in.
	open float64
	// rate is the claims that come back in a second. abroad and lab are as in Abroad.
	rate        float64
	abroad, lab int
	// ownLately and labLately count the claims of about the last span: this node's that have come back, and all.
	ownLately, labLately float64
	// The last trip ended at backAt. least is the shortest of late.
	trip, least, backAt time.Duration
	advancedAt          time.Duration
}

func newRoom() room { return room{open: wideOpen, share: Share{All: 1, Queues: 1, Lab: 1}} }

// size returns the window of a lab that keeps up. It is narrow on every node of an overloaded one, or those with the shortest trips would take all.
func (g *Gate) size() float64 {
	nodes, span := float64(max(1, g.links.Roster().Len())), (max(leastSpan, g.least*3/2) + g.share.Wider).Seconds()
	narrow, part := 0.5+g.narrowSpan().Seconds()*g.dueRate(), min(max(leastBurst, labBurst/nodes), mostBurst)
	switch {
	case g.Refusing(): // it widens as the last refusal recedes, or chance bunches of publishes would be refused and renew that
		return narrow + part*max(0, (g.links.Now()-g.refusedAt-window).Seconds())/2
	case g.share.Refused && g.share.Overloaded, g.share.Lab < steep:
		return narrow
	case g.share.Forming: // claims come back quickly through the scraps of a tree, which says nothing of the lab
		return part
	}
	return part + g.unused(nodes) + 3*span*g.rate
}

// dueRate is the claims a second that the node can count on: what comes back, or its equal part of the lab's.
func (g *Gate) dueRate() float64 {
	return max(g.rate, float64(g.lab)/float64(max(1, g.links.Roster().Len())))
}

// narrowSpan is the span of an overloaded lab. It is shorter where waves fill early, since the rest would only queue ahead of quiet agents' claims.
func (g *Gate) narrowSpan() time.Duration {
	wave := min(max(links.Grace, pace.FullWave*time.Second/time.Duration(1+g.lab)), pace.LongWave)
	// Where one node sends nearly all, no other's claims keep the lab busy while it waits.
	wave = max(wave, time.Duration(min(1, g.rate/float64(1+g.lab))*float64(links.Grace*3/2)))
	between := func(full, long time.Duration) time.Duration {
		return full + (long-full)*(wave-links.Grace)/(pace.LongWave-links.Grace)
	}
	margin := max(0, g.least-between(links.Grace, 0)) / 2 // the wait for a full wave needs none
	return max(between(fullSpan, leastSpan), g.least+margin) + g.share.Wider
}

// unused returns what this node may have of the others' parts. When waves stall, every node seems to be the main sender,
// so it goes by the lab's last second too, and takes none after a slow trip.
func (g *Gate) unused(nodes float64) float64 {
	if g.trip > max(leastSpan, g.least*3/2) || g.links.Starved() {
		return 0
	}
	all := 1 + max(g.labLately, float64(g.lab)*leastSpan.Seconds())
	return labBurst * max(0, g.ownLately/all-2/nodes)
}

// follow brings the figures up to date.
func (g *Gate) follow(share Share, own Abroad) {
	now := g.links.Now()
	elapsed := now - g.advancedAt
	if share.Wider > 0 && g.share.Wider == 0 { // a heal has begun, whose long trips must not pass for more of the last overload
		g.refusedAt = 0
	}
	g.advancedAt, g.share, g.abroad, g.lab = now, share, own.Claims, own.Lab
	g.open = min(max(g.open, ajar)*math.Exp(elapsed.Seconds()/opening.Seconds()), wideOpen)
	if share.All < 1 {
		g.open = min(g.open, share.All)
	}
	if stalled := own.Claims > 0 && now >= g.backAt+window; !stalled || g.Refusing() { // a stall does not narrow the window
		g.rate *= math.Exp(-elapsed.Seconds() / memory.Seconds())
	}
	if own.Back > 0 {
		g.rate, g.trip, g.backAt = g.rate+float64(own.Back)/memory.Seconds(), own.Trip, now
	}
	kept := math.Exp(-elapsed.Seconds() / leastSpan.Seconds())
	g.ownLately, g.labLately = kept*g.ownLately+float64(own.Back), kept*g.labLately+float64(own.Back+own.Others)
	g.least = min(g.least+elapsed/20, g.trip)
}

// fits lets a publish of any size into a window that has room and has long been open. After a slow trip, a single claim may still go and time another.
func (g *Gate) fits(t *Ticket) bool {
	used := g.abroad
	used += g.entered(t)
	size, open, claims := g.size(), g.open, t.luck*float64(t.claims)
	if g.links.Now() > t.since+links.MaxSilence { // old watermarks have other causes too, so they only slow a caller that waits
		open, claims = g.share.Queues, t.luck
	}
	if used == 0 { // half of a batch may hang over
		return (claims+t.luck)/2 <= max(size*open, g.share.Lab)
	}
	return float64(used)+claims/max(1, open) <= size*min(1, open)
}
