package pending

import (
	"maps"
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/mesh/copies/peers"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/store"
)

const (
	// An audit reads the whole pool. With no cause, one begins every auditEvery, or in a large pool every auditPerClaim
	// for each claim. Any cause begins one after a sixtieth of that.
	auditEvery, auditPerClaim = time.Minute, time.Millisecond
	// sendAfter is how long an audit only asks, so that the links to those who have the claims can open.
	sendAfter = time.Second
	// A peer is first sent firstPage claims of an origin, and whole pages once it has taken some.
	firstPage = 16
)

// An Audit finds a second copy of each pending claim that this node answers for, since pulls bring only accepted ones.
// It asks every linked peer which it holds, and then sends the rest to whichever will take them.
//
// Invariant: a peer's word for a pending claim counts only while the link on which it gave it is open. A holder that
// dies, restarts, loses its disk or is cut off closes that, and a node that starts has none. So nothing is remembered.
type Audit struct {
	node
	// open has the claims of each origin for which no peer has vouched. If doubted is set, they count as under-replicated.
	open    []lot
	doubted bool
	// The last audit began at beganAt, under the roster with this hash, and at this horizon. listing is set while a job reads the pool.
	beganAt         time.Duration
	roster, horizon uint64
	listing         bool
	pass            *pass
	dials           peers.Backoff
	absence         absence
	// openSince is when the first began of the audits that have since left claims open, one after another.
	openSince time.Duration
	// Inquiry is given the copies that each audit finds cause to ask about.
	Inquiry Inquiry
}

// A lot is claims of one origin.
type lot struct {
	ids *queue
	// surplus is that of their Confirms.
	surplus bool
}

// A pass goes once over the open claims with one peer, a page at a time.
type pass struct {
	peer *peers.Peer
	// sending is set if the pages bring their blocks, and took once the peer has taken any.
	sending, took bool
	// The origin in hand has had at claims asked about. The peer lacked so many of those, which have gone to the back of the lot.
	origin, at, lacked int
	// page is the next Confirm, once made. busy is set from when that begins until it is answered.
	page *wire.Confirm
	busy bool
	// here says how this node holds the claims of a page that brings blocks. One that it has purged needs no copy.
	here []store.Status
}

// UnderReplicated counts the open claims, and all of the origin in hand, if there is cause to think that they have one copy.
func (a *Audit) UnderReplicated() (n uint64) {
	for i := 0; a.doubted && i < len(a.open); i++ {
		n += uint64(a.open[i].ids.len)
	}
	if a.doubted && a.pass != nil {
		n += uint64(a.pass.at - a.pass.lacked)
	}
	return n
}

// Open reports whether any claim has yet to be vouched for.
func (a *Audit) Open() bool { return len(a.open) > 0 }

// Listing reports whether the pool is being read.
func (a *Audit) Listing() bool { return a.listing }

// Outdated reports whether the roster or the horizon has changed since the last audit began, or a node has gone away or restarted.
func (a *Audit) Outdated() bool {
	return a.roster != a.links.Roster().Hash || a.horizon != a.own().Horizon || a.absence.grown() || a.Inquiry.hasNews()
}

// Due reports whether an audit may begin, for a cause or for none.
func (a *Audit) Due(cause bool) bool {
	gap := max(auditEvery, auditPerClaim*time.Duration(a.store.Waiting()))
	if cause {
		gap /= 60
	}
	return a.links.Due(a.beganAt + gap)
}

// Begin lists the pending claims that were published here or adopted, and the copies of those whose node lacks them, is away or has left the
// roster. If listed is not nil, those claims count as under-replicated until they are vouched for, and it is then told how many the last audit left.
func (a *Audit) Begin(listed func(stillOpen uint64)) {
	r, horizon := a.links.Roster(), a.own().Horizon
	if !a.Open() {
		a.openSince = a.links.Now()
	}
	a.listing, a.beganAt, a.roster, a.horizon = true, a.links.Now(), r.Hash, horizon
	away := a.absence.take()
	unheard, lacked := a.Inquiry.take()
	leftWaiting := a.Inquiry.leftWaiting()
	// Any other claim's own node is there to answer for it.
	answersFor := func(p store.Pooled) bool {
		home, _ := r.View.Node(p.Node)
		ours := p.Node == r.Self.Name || r.RankOf(home) == r.Len()
		return ours || home.Ephemeral && !r.Self.Ephemeral // its node may have vanished
	}
	byOrigin, old, surplus, doubtful, before := queues{}, queues{}, queues{}, queues{}, map[*peers.Peer]uint64{}
	for _, p := range a.peers.All() {
		before[p] = p.Vouched
	}
	var err error
	a.links.Work(func() {
		_, err = a.store.ScanPool(0, func(p store.Pooled) bool {
			young := p.ID.Clock() >= horizon // any other may have been accepted elsewhere, and have expired
			if p.Copy && (!young || unheard[p.Node] != 0) && !away[p.Node] {
				doubtful.push(p.Node, p.ID)
			}
			switch {
			case !p.Copy && young:
				byOrigin.push(p.Origin, p.ID)
			case !p.Copy && (answersFor(p) || away[p.Node]):
				old.push(p.Origin, p.ID)
			case answersFor(p) && (young || listed == nil): // a node that has just lost a peer may be cut off from an old copy's parent
				byOrigin.push(p.Origin, p.ID)
			case young && (away[p.Node] || lacked[p.ID]), away[p.Node] && leftWaiting(p):
				surplus.push(p.Origin, p.ID)
			}
			delete(lacked, p.ID)
			return true
		})
	}, func() {
		a.listing = false
		if err != nil {
			return
		}
		maps.DeleteFunc(a.Inquiry.waiting, func(name string, _ []claim.ID) bool { return !away[name] && doubtful[name] == nil })
		a.Inquiry.begin(doubtful, unheard, lacked)
		stillOpen := a.UnderReplicated()
		a.doubted, a.open, a.pass = listed != nil || stillOpen > 0, slices.Concat(lots(byOrigin, lot{}), lots(old, lot{}), lots(surplus, lot{surplus: true})), nil
		for _, p := range a.peers.All() {
			p.Vouched, p.Audit.Polled = p.Vouched-min(p.Vouched, before[p]), false
		}
		if listed != nil {
			listed(stillOpen)
		}
	})
}

func lots(byOrigin queues, like lot) (all []lot) {
	for _, origin := range byOrigin.names() {
		like.ids = byOrigin[origin]
		all = append(all, like)
	}
	return all
}

// Advance takes the next step that is due.
func (a *Audit) Advance() {
	a.Inquiry.advance()
	if a.pass != nil && a.pass.peer.Link.Closed() {
		a.endOrigin()
		a.endPass()
	}
	if a.pass == nil && len(a.open) > 0 && !a.listing {
		a.pass = a.nextPass()
	}
	s := a.pass
	if s == nil {
		return
	}
	if !s.busy {
		a.makePage(s)
	}
	if page := s.page; page != nil && a.peers.AskApart(s.peer, page, func(held []wire.Holding) bool { return a.notePage(s, page.IDs, held) }) {
		s.page = nil
	}
}

// nextPass picks a peer to ask, or else one to send to. If there is none, it dials another now and then.
func (a *Audit) nextPass() *pass {
	var taker *peers.Peer
	for _, p := range a.peers.All() {
		switch {
		case !a.peers.Serves(p):
		case !p.Audit.Polled:
			return &pass{peer: p}
		case a.links.Due(p.Audit.Sends.Until) && (taker == nil || p.Keeper && !taker.Keeper):
			taker = p
		}
	}
	if !a.links.Due(a.openSince + sendAfter) {
		return nil
	}
	a.doubted = true
	if taker != nil {
		return &pass{peer: taker, sending: true}
	}
	if a.links.Due(a.dials.Until) {
		a.dials.Fail(a.links.Now())
		a.peers.DialSpare(a.peers.Suits, 0)
	}
	return nil
}

func (a *Audit) makePage(s *pass) {
	ids, most := a.open[s.origin].ids, peers.MaxIDs
	if s.sending && s.at == 0 {
		most = firstPage
	}
	page := &wire.Confirm{Cut: a.own(), Surplus: a.open[s.origin].surplus, IDs: ids.front(min(ids.len-s.lacked, most))}
	for i := range page.IDs {
		page.Pending = append(page.Pending, uint16(i))
	}
	s.busy = true
	if !s.sending {
		s.page = page
		return
	}
	var here []store.Status
	var err error
	a.links.Work(func() {
		var blocks []claim.Block
		var n int
		if blocks, n, err = a.store.AnyBlocks(page.IDs, peers.PageBytes); err == nil {
			page.IDs, page.Pending, page.Blocks = page.IDs[:n], page.Pending[:n], wire.Pack(nil, blocks)
			here, err = a.store.Held(page.IDs)
		}
	}, func() {
		if err != nil {
			a.links.Drop(s.peer.Link, err.Error())
		} else {
			s.page, s.here = page, here
		}
	})
}

// notePage takes the answer about some ids, and reports whether it fits them.
func (a *Audit) notePage(s *pass, ids []claim.ID, held []wire.Holding) bool {
	if len(held) != len(ids) || a.pass != s {
		return len(held) == len(ids)
	}
	open, took := a.open[s.origin].ids, false
	open.pop(len(ids))
	for i, id := range ids {
		if held[i] == wire.Pooled {
			s.peer.Vouched++
		}
		if held[i] == wire.Absent && (!s.sending || s.here[i] != 0) {
			open.push(id)
			s.lacked++
		} else {
			took = true
		}
	}
	s.at, s.busy, s.took = s.at+len(ids), false, s.took || took
	if s.lacked < open.len && (took || !s.sending) {
		return true
	}
	a.endOrigin()
	if s.origin < len(a.open) {
		return true
	}
	s.peer.Audit.Polled = true
	if s.took {
		s.peer.Audit.Sends, a.dials = peers.Backoff{}, peers.Backoff{}
	} else if s.sending {
		s.peer.Audit.Sends.Fail(a.links.Now())
	}
	a.endPass()
	return true
}

// endOrigin leaves open the claims that the pass has not reached, and behind them those that the peer lacked.
func (a *Audit) endOrigin() {
	s := a.pass
	s.origin, s.at, s.lacked = s.origin+1, 0, 0
}

func (a *Audit) endPass() {
	a.open, a.pass = slices.DeleteFunc(a.open, func(l lot) bool { return l.ids.len == 0 }), nil
}
