package flow

import (
	"math"
	"time"

	"tallowreach.example/echomem/internal/mesh/links"
)

const (
	// A batch's first piece is small, since every node may be starting one. Each is then up to pieceGrowth times the
	// last, and at most largePiece, unless the window is wide.
	smallPiece, largePiece, pieceGrowth = 32, 256, 4
	// The lot starts batches at the rate that the window stands for. That doubles once the window has opened to lotOpen.
	lotOpen = 120
	// VastBatch is the Weight past which a batch has a pace too.
	VastBatch = 4096
	// That grows by a factor each second, and is cut whenever the lab falls behind.
	firstPace, paceGrowth, paceCut = 3072, 1.4, 0.7
)

// Piece returns the ticket for the next piece of a batch that was let in or spared, and still has so many claims to store.
// last is that of the piece before, which must be in the log and have left, or nil. An Advance must follow. It is never refused.
func (g *Gate) Piece(agent string, last *Ticket, left int, admitted func()) *Ticket {
	t := &Ticket{line: g.waiting.lineOf(agent), piece: true, left: left, since: g.links.Now(), answer: func(bool) { admitted() }}
	if last == nil {
		if left > VastBatch {
			t.pace.rate = firstPace
		}
		g.admit(t)
		return t
	}
	t.claims, t.gap, t.pace = last.claims, t.since-last.since, last.pace.after(last.claims)
	g.waiting.push(t)
	return t
}

// sizeOf returns the claims of a piece that is let in now. It grows or shrinks by how long the last one took.
func (g *Gate) sizeOf(t *Ticket) int {
	took := max(t.gap+g.links.Now()-t.since, time.Millisecond)
	growth := min(pieceGrowth, window.Seconds()/took.Seconds())
	claims := max(smallPiece, int(g.size()*min(1, g.open)), int(float64(t.claims)*growth))
	if t.claims == 0 && g.byLot() { // so few others start now
		claims = max(claims, 2*smallPiece)
	}
	if t.left < 2*claims { // a small rest is not worth a trip of its own
		claims = t.left
	}
	if t.pace.rate > 0 {
		return min(claims, largePiece)
	}
	return min(claims, max(largePiece, int(g.size())/4))
}

// mayGoOn reports whether a piece may be let in. The longer it waits, the less of it must fit.
func (g *Gate) mayGoOn(t *Ticket) bool {
	luck := 1 / (1 + (g.links.Now()-t.since).Seconds()/shortWait.Seconds())
	return g.fits(&Ticket{claims: g.sizeOf(t), piece: true, luck: luck, since: t.since})
}

// mayStart reports whether a publish may be let in. A batch that is larger than the window is a promise that the window
// cannot take back. So while the lab refuses, a node starts those by lot, whatever the rate at which they are offered.
func (g *Gate) mayStart(t *Ticket) bool {
	if !g.fits(t) {
		return false
	}
	if t.claims == 1 || float64(t.claims) <= g.size() || !g.byLot() {
		return true
	}
	spans := max(min(t.gap, links.MaxSilence), g.links.Now()-t.since).Seconds() / leastSpan.Seconds()
	return t.luck*float64(t.claims) <= g.size()*spans*(1+g.open/lotOpen)
}

func (g *Gate) byLot() bool { return g.Refusing() || g.share.Refused }

// A batchPace spaces out the pieces of a vast batch. The window cannot: the second tree brings their names back as fast as
// this node's own line carries them, while the first root has ten times the bytes to send.
type batchPace struct {
	// rate is in claims a second, and is 0 for any other batch. held is set if the present piece has waited for the lab.
	rate float64
	held bool
}

// keepsPace reports whether a piece is due.
func (g *Gate) keepsPace(t *Ticket) bool {
	if t.pace.rate == 0 {
		return true
	}
	if !g.links.Due(t.since - t.gap + time.Duration(float64(t.claims)/t.pace.rate*float64(time.Second))) {
		return false
	}
	t.pace.held = t.pace.held || g.share.Behind
	return !g.share.Behind || g.links.Now() > t.since+links.MaxSilence
}

// after returns the pace that follows a piece of so many claims.
func (p batchPace) after(claims int) batchPace {
	switch {
	case p.rate == 0:
		return p
	case p.held:
		return batchPace{rate: max(p.rate*paceCut, largePiece)}
	}
	return batchPace{rate: p.rate * math.Pow(paceGrowth, float64(claims)/p.rate)}
}
