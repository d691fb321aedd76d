package copies

import (
	"maps"
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/store"
)

const (
	// An audit reads the whole pool. With no cause, one begins every auditEvery, or in a large pool every auditPerClaim
	// for each claim. Any cause begins one after a sixtieth of that.
	auditEvery, auditPerClaim = time.Minute, time.Millisecond
	// sendAfter is how long an audit only asks, so that the links to those who have the claims can open.
	sendAfter = time.Second
	// A peer is first sent firstPage claims of an origin, and up to pageBytes at a time once it has taken some.
	firstPage, pageBytes = 16, 256 << 10
	// What got nowhere is tried again after firstBackoff, and then half as often down to lastBackoff.
	firstBackoff, lastBackoff = 250 * time.Millisecond, 30 * time.Second
)

// backoff spaces the tries of something that keeps failing.
type backoff struct{ until, gap time.Duration }

func (b *backoff) fail(now time.Duration) {
	b.gap = min(max(2*b.gap, firstBackoff), lastBackoff)
	b.until = now + b.gap
}

// An audit finds a second copy of each pending claim that this node answers for, since pulls bring only accepted ones.
// It asks every linked peer which it holds, and then sends the rest to whichever will take them.
//
// Invariant: a peer's word for a pending claim counts only while the link on which it gave it is open. A holder that
// dies, restarts, loses its disk or is cut off closes that, and a node that starts has none. So nothing is remembered.
type audit struct {
	// open has the claims of each origin for which no peer has vouched. If doubted is set, they count as lone.
	open    []lot
	doubted bool
	// The last audit began at beganAt, under the roster with this hash, and at this horizon. listing is set while a job reads the pool.
	beganAt         time.Duration
	roster, horizon uint64
	listing         bool
	pass            *pass
	dials           backoff
}

// A lot is claims of one origin. If old is set, they last here and are from before the horizon.
type lot struct {
	ids *queue
	old bool
}

// keepsOldCopies is the feature level of the first release in which a cut discards no copy. Any other must adopt an old claim.
const keepsOldCopies = 3

// A pass goes once over the open claims with one peer, a page at a time.
type pass struct {
	peer *peer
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

// lone counts the open claims, and all of the origin in hand, if there is cause to think that they have one copy.
func (a *audit) lone() (n uint64) {
	for i := 0; a.doubted && i < len(a.open); i++ {
		n += uint64(a.open[i].ids.len)
	}
	if a.doubted && a.pass != nil {
		n += uint64(a.pass.at - a.pass.lacked)
	}
	return n
}

// auditDue reports whether an audit may begin, for a cause or for none.
func (c *Copies) auditDue(cause bool) bool {
	gap := max(auditEvery, auditPerClaim*time.Duration(c.store.Waiting()))
	if cause {
		gap /= 60
	}
	return c.links.Due(c.audit.beganAt + gap)
}

// beginAudit lists the pending claims that were published here or adopted, and the copies of those whose node has left the
// roster. If listed is not nil, those claims count as lone until they are vouched for, and it is then told how many the last audit left.
func (c *Copies) beginAudit(listed func(stillOpen uint64)) {
	a, r, horizon := &c.audit, c.links.Roster(), c.host.Own().Horizon
	a.listing, a.beganAt, a.roster, a.horizon = true, c.links.Now(), r.Hash, horizon
	answersFor := func(p store.Pooled) bool {
		home, _ := r.View.Node(p.Node)
		ours := !p.Copy || p.Node == r.Self.Name || r.RankOf(home) == r.Len()
		ours = ours || home.Ephemeral && !r.Self.Ephemeral // its node may have vanished
		// A node that has just lost a peer may be cut off from the parent of an old copy, which has been accepted and has expired.
		return ours && (listed == nil || p.ID.Clock() >= horizon)
	}
	byOrigin, old, before := queues{}, queues{}, map[*peer]uint64{}
	for _, p := range c.peers {
		before[p] = p.vouched
	}
	var err error
	c.links.Work(func() {
		_, err = c.store.ScanPool(0, func(p store.Pooled) bool {
			if !p.Copy && p.ID.Clock() < horizon {
				old.push(p.Origin, p.ID)
			} else if answersFor(p) {
				byOrigin.push(p.Origin, p.ID)
			}
			return true
		})
	}, func() {
		a.listing = false
		if err != nil {
			return
		}
		stillOpen := a.lone()
		a.doubted, a.open, a.pass = listed != nil || stillOpen > 0, append(lots(byOrigin, false), lots(old, true)...), nil
		for _, p := range c.peers {
			p.vouched, p.polled = p.vouched-min(p.vouched, before[p]), false
		}
		if listed != nil {
			listed(stillOpen)
		}
	})
}

func lots(byOrigin queues, old bool) (all []lot) {
	for _, origin := range slices.Sorted(maps.Keys(byOrigin)) {
		all = append(all, lot{byOrigin[origin], old})
	}
	return all
}

// advanceAudit takes the next step that is due.
func (c *Copies) advanceAudit() {
	a := &c.audit
	if a.pass != nil && a.pass.peer.link.Closed() {
		a.endOrigin()
		a.endPass()
	}
	if a.pass == nil && len(a.open) > 0 && !a.listing {
		a.pass = c.nextPass()
	}
	s := a.pass
	if s == nil {
		return
	}
	if !s.busy {
		c.makePage(s)
	}
	if page, p := s.page, s.peer; page != nil && len(p.asked) < maxAsked && !p.reading {
		s.page, p.askedAt = nil, c.links.Now()
		p.asked = append(p.asked, &question{at: p.askedAt, answer: func(held []wire.Holding) bool { return c.notePage(s, page.IDs, held) }})
		c.links.Send(p.link, page, nil)
	}
}

// nextPass picks a peer to ask, or else one to send to. If there is none, it dials another now and then.
func (c *Copies) nextPass() *pass {
	a := &c.audit
	var taker *peer
	for _, p := range c.peers {
		switch {
		case !c.serves(p, nil):
		case !p.polled:
			return &pass{peer: p}
		case c.links.Due(p.sends.until) && (taker == nil || p.keeper && !taker.keeper):
			taker = p
		}
	}
	if !c.links.Due(a.beganAt + sendAfter) {
		return nil
	}
	a.doubted = true
	if taker != nil {
		return &pass{peer: taker, sending: true}
	}
	if c.links.Due(a.dials.until) {
		a.dials.fail(c.links.Now())
		c.dialSpare(nil, failed)
	}
	return nil
}

func (c *Copies) makePage(s *pass) {
	ids, most := c.audit.open[s.origin].ids, maxIDs
	if s.sending && s.at == 0 {
		most = firstPage
	}
	adopt := c.audit.open[s.origin].old && s.peer.link.Peer().Level < keepsOldCopies
	page := &wire.Confirm{Cut: c.host.Own(), Adopt: adopt, IDs: ids.front(min(ids.len-s.lacked, most))}
	s.busy = true
	if !s.sending {
		s.page = page
		return
	}
	var here []store.Status
	var err error
	c.links.Work(func() {
		var blocks []claim.Block
		var n int
		if blocks, n, err = c.store.AnyBlocks(page.IDs, pageBytes); err == nil {
			page.IDs, page.Blocks = page.IDs[:n], wire.Pack(nil, blocks)
			here, err = c.store.Held(page.IDs)
		}
	}, func() {
		if err != nil {
			c.links.Drop(s.peer.link, err.Error())
		} else {
			s.page, s.here = page, here
		}
	})
}

// notePage takes the answer about some ids, and reports whether it fits them.
func (c *Copies) notePage(s *pass, ids []claim.ID, held []wire.Holding) bool {
	a := &c.audit
	if len(held) != len(ids) || a.pass != s {
		return len(held) == len(ids)
	}
	open, took := a.open[s.origin].ids, false
	open.pop(len(ids))
	for i, id := range ids {
		if held[i] == wire.Pooled {
			s.peer.vouched++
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
	s.peer.polled = true
	if s.took {
		s.peer.sends, a.dials = backoff{}, backoff{}
	} else if s.sending {
		s.peer.sends.fail(c.links.Now())
	}
	a.endPass()
	return true
}

// endOrigin leaves open the claims that the pass has not reached, and behind them those that the peer lacked.
func (a *audit) endOrigin() {
	s := a.pass
	s.origin, s.at, s.lacked = s.origin+1, 0, 0
}

func (a *audit) endPass() {
	a.open, a.pass = slices.DeleteFunc(a.open, func(l lot) bool { return l.ids.len == 0 }), nil
}
