package pending

import (
	"crypto/subtle"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/mesh/copies/peers"
	"tallowreach.example/echomem/internal/mesh/roster"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/store"
)

// gatherAfter is how long a pool is given to empty by itself, once parents may have come.
const gatherAfter = 5 * time.Second

// A Gathering lends the first root the claims that still wait after a heal or a release. A chain whose links wait on
// different nodes is otherwise released a link at a time: 8,000 relays take 8,000 trips. The root releases it in one step.
//
// Invariant: the root holds them in transit, so nobody counts on those copies, and they go with the horizon.
type Gathering struct {
	node
	host Host
	// waiting and members are the sizes of the pool and of the trees, at the last Advance.
	waiting, members int
	// The last round began at beganAt. Another has been wanted since wantedAt, unless that is 0.
	beganAt, wantedAt time.Duration
	// lent is that of the last round which ended, so that claims whose parent never comes cost the root nothing more.
	lent loan
	// round is nil unless one is under way.
	round *round
}

// A loan names some claims, and the process that was given them.
type loan struct {
	process uint64
	// ids is the exclusive or of all.
	ids claim.ID
}

// A round asks the root which of the unasked claims it has, and sends it those that it lacks.
type round struct {
	loan
	root            *peers.Peer
	unasked, lacked queue
	// page is the next Confirm, once made. busy is set while a job reads the pool, and until each page is answered.
	page *wire.Confirm
	busy bool
}

// Advance takes the next step that is due.
func (g *Gathering) Advance() {
	waiting, members := g.store.Waiting(), g.host.Members().Len()
	if waiting == 0 {
		g.wantedAt = 0
	} else if mayBeReleased := waiting < g.waiting || members > g.members; mayBeReleased && g.wantedAt == 0 {
		g.wantedAt = g.links.Now()
	}
	g.waiting, g.members = waiting, members
	if g.round != nil {
		g.goOn(g.round)
	} else if g.wantedAt != 0 && g.links.Due(g.dueAt()) && g.links.Conditions.Settled() {
		g.begin()
	}
}

// dueAt spaces rounds by what the next will cost, which is the pool's size now and not what it was.
func (g *Gathering) dueAt() time.Duration {
	return max(g.wantedAt+gatherAfter, g.beganAt+auditPerClaim*time.Duration(g.waiting))
}

func (g *Gathering) begin() {
	g.beganAt, g.wantedAt = g.links.Now(), 0
	root := g.host.Root()
	if root == nil {
		return
	}
	r, horizon := &round{loan: loan{process: g.host.ProcessOf(roster.Key(*root))}, busy: true}, g.own().Horizon
	g.round = r
	var err error
	g.links.Work(func() {
		_, err = g.store.ScanPool(0, func(p store.Pooled) bool {
			if p.ID.Clock() >= horizon { // any other may have been accepted elsewhere, and have expired
				r.unasked.push(p.ID)
				subtle.XORBytes(r.ids[:], r.ids[:], p.ID[:])
			}
			return true
		})
	}, func() {
		if err != nil || r.unasked.len == 0 || r.loan == g.lent {
			g.round = nil
		} else {
			r.root, r.busy = g.peers.LinkTo(root), false
		}
	})
}

func (g *Gathering) goOn(r *round) {
	switch {
	case r.root == nil:
	case r.root.Link.Closed():
		g.round = nil
	case r.page != nil:
		page := r.page
		if r.root.Link.Open() && g.peers.AskApart(r.root, page, func(held []wire.Holding) bool { return r.answered(page, held) }) {
			r.page = nil
		}
	case r.busy:
	case r.lacked.len > 0:
		g.readPage(r)
	case r.unasked.len > 0:
		r.page, r.busy = &wire.Confirm{Cut: g.own(), IDs: r.unasked.front(min(r.unasked.len, peers.MaxIDs))}, true
		r.unasked.pop(len(r.page.IDs))
		g.goOn(r)
	default:
		g.lent, g.round = r.loan, nil
	}
}

// readPage makes a page of the blocks that the root lacks. It names no ids, since nothing rests on the answer.
func (g *Gathering) readPage(r *round) {
	ids, page := r.lacked.front(r.lacked.len), &wire.Confirm{Cut: g.own(), Surplus: true}
	var read int
	var err error
	r.busy = true
	g.links.Work(func() {
		var blocks []claim.Block
		if blocks, read, err = g.store.AnyBlocks(ids, peers.PageBytes); err == nil {
			page.Blocks = wire.Pack(nil, blocks)
		}
	}, func() {
		if err != nil {
			g.round = nil
			return
		}
		r.lacked.pop(read)
		r.page = page
	})
}

// answered takes the answer to a page, and reports whether it fits.
func (r *round) answered(page *wire.Confirm, held []wire.Holding) bool {
	if len(held) != len(page.IDs) {
		return false
	}
	for i, id := range page.IDs {
		if held[i] == wire.Absent {
			r.lacked.push(id)
		}
	}
	r.busy = false
	return true
}
