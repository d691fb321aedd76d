package protocol

import (
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// Confirmation is one request for second copies.
type Confirmation struct {
	ids []claim.ID
	// Held says for each id whether a second node has flushed it. It may change until the confirmation is
	// complete or cancelled.
	Held []bool

	// through is a position in the ring past all of the claims.
	through uint64
	over    bool
	tries   int
	// dueAt is when to ask next.
	dueAt time.Time
}

// copies is the state of getting second copies.
type copies struct {
	open     []*Confirmation
	nextDial time.Time
	overload
}

// linkConfirms is what has been, or is about to be, asked on one link.
type linkConfirms struct {
	waiting []*Confirmation
	asked   []askedConfirm
	// refused counts the answers in a row that left something unconfirmed.
	refused int
	// peerHealing is set while a neighbour says that it is healing, which it last did at peerHealedAt.
	peerHealing  bool
	peerHealedAt time.Time
}

type askedConfirm struct {
	at      time.Time
	ringEnd uint64
	of      []*Confirmation
}

// Confirm starts asking for a second copy of accepted claims, and goes on until all are held or Cancel is called.
// Records precede everything on a link, so with no ids it confirms that a peer holds this node's records.
func (m *Machine) Confirm(now time.Time, ids []claim.ID) *Confirmation {
	m.observe(now)
	c := &Confirmation{ids: ids, Held: make([]bool, len(ids)), through: m.live.ring.end}
	m.copies.open = append(m.copies.open, c)
	return c
}

// Cancel gives up on a confirmation.
func (m *Machine) Cancel(c *Confirmation) { c.over = true }

func (m *Machine) complete(c *Confirmation) {
	c.over = true
	m.out.Confirmed = append(m.out.Confirmed, c)
}

func (m *Machine) keepConfirming() {
	for _, c := range m.copies.open {
		switch {
		case c.over:
		case !m.roster.others:
			for i := range c.Held {
				c.Held[i] = true
			}
			m.complete(c)
		case m.due(c.dueAt):
			m.ask(c)
		}
	}
	m.copies.open = slices.DeleteFunc(m.copies.open, func(c *Confirmation) bool { return c.over })
}

// ask puts c to the best peer at hand, and dials another if there is none or the best keeps refusing.
func (m *Machine) ask(c *Confirmation) {
	l := m.bestForCopy()
	if l == nil || l.confirms.refused > 1 {
		m.dialForCopy()
	}
	if l == nil {
		c.dueAt = m.after(confirmRetry)
		return
	}
	if slices.Contains(l.confirms.waiting, c) {
		// Its claims are still on their way. Queueing them again would keep the Confirm behind them for ever.
		c.dueAt = m.after(confirmHedge)
		return
	}
	// A tree link has carried a new claim already. An old one, or one that the peer did not keep, is sent again.
	if (l.role == outside || c.tries > 0) && !l.request(c.unconfirmed()) {
		c.dueAt = m.after(confirmRetry)
		return
	}
	l.confirms.waiting = append(slices.DeleteFunc(l.confirms.waiting, func(o *Confirmation) bool { return o.over }), c)
	c.tries++
	c.dueAt = m.after(confirmHedge)
}

func (c *Confirmation) unconfirmed() (ids []claim.ID) {
	for i, id := range c.ids {
		if !c.Held[i] {
			ids = append(ids, id)
		}
	}
	return ids
}

// bestForCopy returns the responsive link that costs least to ask.
func (m *Machine) bestForCopy() (best *link) {
	for _, l := range m.links {
		usable := l.open && (l.role != outside || l.purpose == wire.Copy && l.dialled)
		if !usable || m.slowToConfirm(l) || !m.roster.holdsSecondCopy(l.peer) {
			continue
		}
		if best == nil || copyCost(l) < copyCost(best) {
			best = l
		}
	}
	return best
}

// copyCost prefers a peer that has not refused, then one that is not busy catching up, then the uplink, which gets
// the claims anyway.
func copyCost(l *link) int {
	cost := 4 * l.confirms.refused
	if !l.peerReady {
		cost += 2
	}
	if l.role != above {
		cost++
	}
	return cost
}

func (m *Machine) slowToConfirm(l *link) bool {
	if len(l.confirms.asked) > 0 {
		return m.now.Sub(l.confirms.asked[0].at) >= confirmHedge
	}
	return l.writing && m.now.Sub(l.spoke) >= confirmHedge || l.role == above && m.silent(l)
}

// dialForCopy dials a random peer that could hold a second copy, from this node's tree if it has one there.
func (m *Machine) dialForCopy() {
	if m.now.Before(m.copies.nextDial) {
		return
	}
	m.copies.nextDial = m.now.Add(dialHedge)
	forCopy := func(l *link) bool { return l.purpose == wire.Copy && l.dialled }
	choice := -1
	for _, rank := range m.Rand.Perm(len(m.roster.nodes)) {
		peer := m.roster.nodes[rank]
		linked := func(l *link) bool { return l.peer.Name == peer.Name && (forCopy(l) || l.role != outside) }
		if m.roster.holdsSecondCopy(peer) && m.findLink(linked) == nil {
			if choice = rank; m.tree.members.has(rank) && !m.shuns(peer) {
				break
			}
		}
	}
	if choice < 0 {
		return
	}
	if m.countLinks(forCopy) >= maxCopyLinks {
		m.drop(m.findLink(forCopy), "it has confirmed nothing")
	}
	m.dial(m.roster.nodes[choice], wire.Copy)
}

// wantsToAsk reports whether a Confirm would go now, if its claims had. Until then they gather into one frame.
func (lc *linkConfirms) wantsToAsk() bool { return len(lc.waiting) > 0 && len(lc.asked) < maxConfirms }

// feedConfirms asks about all that is waiting, in one message, once the claims themselves have been sent.
func (m *Machine) feedConfirms(l *link) {
	lc := &l.confirms
	sent := func(c *Confirmation) bool { return l.role == outside || c.through <= l.next }
	for lc.wantsToAsk() && sent(lc.waiting[0]) && len(l.requested) == 0 {
		var ids []claim.ID
		n := 0
		for ; n < len(lc.waiting) && sent(lc.waiting[n]) && len(ids)+len(lc.waiting[n].ids) <= MaxConfirmIDs; n++ {
			ids = append(ids, lc.waiting[n].ids...)
		}
		lc.asked = append(lc.asked, askedConfirm{m.now, m.live.ring.end, slices.Clone(lc.waiting[:n])})
		lc.waiting = slices.Delete(lc.waiting, 0, n)
		m.send(l, &wire.Confirm{IDs: ids})
	}
}

func (m *Machine) onConfirmed(l *link, msg *wire.Confirmed) bool {
	lc := &l.confirms
	if len(lc.asked) == 0 {
		return false
	}
	m.noteAnswer(l)
	asked, held := lc.asked[0].of, msg.Held
	lc.asked = slices.Delete(lc.asked, 0, 1)
	if lc.refused++; !slices.Contains(held, false) {
		lc.refused = 0
	}
	for _, c := range asked {
		if len(held) < len(c.ids) {
			return false
		}
		m.noteHeld(c, held[:len(c.ids)])
		held = held[len(c.ids):]
	}
	return true
}

func (m *Machine) noteHeld(c *Confirmation, held []bool) {
	if c.over {
		return
	}
	for i := range held {
		c.Held[i] = c.Held[i] || held[i]
	}
	switch {
	case !slices.Contains(c.Held, false):
		m.complete(c)
	case c.tries <= 2:
		c.dueAt = m.now
	default:
		c.dueAt = m.now.Add(confirmRetry)
	}
}

// retryConfirmations asks at once about all that is open, because a link has come or gone.
func (m *Machine) retryConfirmations() {
	for _, c := range m.copies.open {
		c.dueAt = m.now
	}
}

func (m *Machine) copyLinkClosed(l *link) {
	if l.purpose == wire.Copy && l.dialled && !l.connected {
		m.copies.nextDial = m.now
	}
	if len(l.confirms.waiting)+len(l.confirms.asked) > 0 {
		m.retryConfirmations()
	}
}
