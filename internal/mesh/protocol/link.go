package protocol

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// role is the peer's place in the tree, as seen from this node.
type role uint8

const (
	outside role = iota
	above        // the uplink or the standby
	child
)

// link is one connection to a peer.
type link struct {
	id      LinkID
	peer    identity.Node
	purpose wire.Purpose // zero on an accepted link until its Hello
	// dialled is set if this node made the link, and round if it did so to meet the peer.
	dialled, round bool

	// A link is connected, then greeted by the peer's Hello, then open once both ends have the same records.
	connected, greeted, summarised, open, closed bool
	// shared is the view whose records the peer has been sent.
	shared    *identity.View
	peerReady bool

	since, heard, spoke time.Time
	// held is set while a job deals with the last frame: the peer's silence then means nothing.
	held bool
	// checking counts the frames that have come and will be received as CheckedSupply. Silence means nothing then either.
	checking int
	// writing is set from sending blocks until the driver has written them, so a slow peer costs one frame.
	writing bool

	role role
	liveCursor
	// members is a child's subtree, or the whole tree as an uplink last gave it.
	members nodeSet
	// gathered is the part of a child's subtree whose claims this node has pulled since it started.
	gathered nodeSet
	// reported is the last Report sent up this link.
	reported *wire.Report

	// requested lists the blocks to send from the store, and reading is set while a job reads the first of them.
	requested []claim.ID
	reading   bool
	// orphanFrames counts the frames in a row that brought claims without their parents.
	orphanFrames int
	confirms     linkConfirms
}

func (l *link) forRepair() bool { return l.purpose == wire.Repair }

func (m *Machine) link(id LinkID) *link {
	return m.findLink(func(l *link) bool { return l.id == id })
}

func (m *Machine) findLink(match func(*link) bool) *link {
	for _, l := range m.links {
		if !l.closed && match(l) {
			return l
		}
	}
	return nil
}

func (m *Machine) countLinks(match func(*link) bool) (n int) {
	for _, l := range m.links {
		if !l.closed && match(l) {
			n++
		}
	}
	return n
}

func (m *Machine) newLink(peer identity.Node) *link {
	m.lastLink++
	l := &link{id: m.lastLink, peer: peer, since: m.now, heard: m.now, spoke: m.now}
	m.links = append(m.links, l)
	return l
}

func (m *Machine) dial(peer identity.Node, purpose wire.Purpose) *link {
	l := m.newLink(peer)
	l.purpose, l.dialled = purpose, true
	m.out.Dials = append(m.out.Dials, Dial{l.id, peer})
	return l
}

// mayDial bounds the dials that repair makes. Dials for an uplink or a second copy have bounds of their own.
func (m *Machine) mayDial() bool {
	return m.countLinks(func(l *link) bool { return !l.connected }) < maxDials
}

// Connected reports that a Dial has succeeded.
func (m *Machine) Connected(now time.Time, id LinkID) {
	m.observe(now)
	if l := m.link(id); l != nil {
		m.greet(l)
	}
}

// Admit takes a connection that an enrolled peer has made. It returns zero if there is no room for it.
func (m *Machine) Admit(now time.Time, peer identity.Node) LinkID {
	m.observe(now)
	m.followRoster()
	fromPeer := func(l *link) bool { return !l.dialled && l.peer.Name == peer.Name }
	if m.countLinks(fromPeer) >= maxLinksPerPeer {
		m.drop(m.findLink(fromPeer), "the peer has made too many newer links")
	} else if len(m.links) >= maxLinks {
		return 0
	}
	if !m.roster.view.Admits(peer.Enrolment) {
		return 0
	}
	l := m.newLink(peer)
	m.greet(l)
	return l.id
}

// Closed reports that a link has failed, or that its Dial has.
func (m *Machine) Closed(now time.Time, id LinkID, cause error) {
	m.observe(now)
	if l := m.link(id); l != nil && errors.Is(cause, wire.ErrMalformed) {
		m.shun(l, cause)
	} else if l != nil {
		m.drop(l, cause.Error())
	}
}

// Sent reports that all messages for a link have been written.
func (m *Machine) Sent(id LinkID) {
	if l := m.link(id); l != nil {
		l.writing = false
	}
}

// Receive takes the next message from a link.
func (m *Machine) Receive(now time.Time, id LinkID, message wire.Message) {
	m.observe(now)
	m.followRoster()
	l := m.link(id)
	if l == nil {
		return
	}
	l.heard = now
	if !m.handleOpening(l, message) && !m.handle(l, message) {
		m.shun(l, fmt.Errorf("%T is out of place", message))
	}
}

// handle deals with a message on an open link, and reports whether the link's state allows it.
func (m *Machine) handle(l *link, message wire.Message) bool {
	if !l.open {
		return false
	}
	carriesLive := l.role != outside || l.purpose == wire.Copy
	switch msg := message.(type) {
	case *wire.Join:
		return l.purpose == wire.Tree && !l.dialled && l.role == outside && m.onJoin(l, msg)
	case *wire.Welcome:
		return l.purpose == wire.Tree && l.dialled && l.role == outside && m.onWelcome(l, msg)
	case *wire.Wave:
		return l.role == above && m.onWave(l, msg)
	case *wire.Report:
		return l.role == child && m.onReport(l, msg)
	case *wire.Nudge:
		return (l.role != outside || l.forRepair()) && m.onNudge(l, msg)
	case *wire.Offer:
		return l.role != outside && m.onOffer(l, msg)
	case *wire.Push:
		return carriesLive && m.onPush(l, msg)
	case *wire.Confirm:
		return carriesLive && m.onConfirm(l, msg)
	case *wire.Confirmed:
		return m.onConfirmed(l, msg)
	case *wire.Want:
		return carriesLive && l.request(msg.IDs)
	case *wire.Fetch:
		return l.forRepair() && m.onFetch(l, msg)
	case *wire.Compare:
		return l.forRepair() && m.onCompare(l, msg)
	case *wire.Compared:
		return m.onCompared(l, msg)
	case *wire.Supply:
		return m.onSupply(l, msg, nil)
	case *CheckedSupply:
		l.checking--
		return m.onSupply(l, msg.Supply, msg.Checked)
	}
	return false
}

func (m *Machine) send(l *link, message wire.Message) {
	if !l.closed {
		l.spoke = m.now
		m.out.Sends = append(m.out.Sends, Send{l.id, message})
	}
}

// feed sends what is due on an open link. Records go before the claims that need them, and claims before the
// Confirm that asks about them.
func (m *Machine) feed(l *link) {
	m.feedRecords(l)
	if l.role != outside {
		m.feedNudge(l)
		m.feedLive(l)
	}
	if l.role == above {
		m.feedReport(l)
	}
	m.feedRequested(l)
	m.feedConfirms(l)
}

// drop closes a link, and lets each part of the protocol that was using it move on.
func (m *Machine) drop(l *link, reason string) {
	if l.closed {
		return
	}
	l.closed, l.open = true, false
	m.out.Closes = append(m.out.Closes, l.id)
	m.treeLinkClosed(l, reason)
	m.copyLinkClosed(l)
	m.repairLinkClosed(l)
}

// shun drops the link of a peer that has broken the protocol.
func (m *Machine) shun(l *link, cause error) {
	if !m.shuns(l.peer) {
		m.Log.Warn("a peer misbehaved", "peer", l.peer.Name, "cause", cause)
	}
	m.shunned[l.peer.Name] = m.now.Add(shunFor)
	m.drop(l, cause.Error())
}

func (m *Machine) shuns(peer identity.Node) bool { return m.now.Before(m.shunned[peer.Name]) }

func (m *Machine) expireLinks() {
	for _, l := range m.links {
		if !l.closed && !l.held && l.checking == 0 && m.due(m.expiry(l)) {
			m.drop(l, "silent for too long")
		}
	}
}

// expiry returns when l is to be dropped if nothing more is heard.
func (m *Machine) expiry(l *link) time.Time {
	switch {
	case l.role != outside:
		return l.heard.Add(maxSilence)
	case !l.open || l.purpose == wire.Tree:
		return l.since.Add(openTimeout)
	case len(l.confirms.asked) > 0:
		return l.confirms.asked[0].at.Add(maxSilence)
	case m.repair.pull != nil && m.repair.pull.link == l:
		return l.heard.Add(pullStall)
	}
	idle := repairIdle
	if l.purpose == wire.Copy {
		idle = copyIdle
	}
	if !l.dialled || l.writing {
		idle *= 3 // it is for the dialler to hang up, and a puller may take a while over a frame
	}
	if l.spoke.After(l.heard) {
		return l.spoke.Add(idle)
	}
	return l.heard.Add(idle)
}

func (m *Machine) forgetClosedLinks() {
	m.links = slices.DeleteFunc(m.links, func(l *link) bool { return l.closed })
}
