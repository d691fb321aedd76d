// Package poll finds out, with no clock, that a node holds all that enough of the lab held after some moment.
//
// A node that wants to know asks its uplink, which asks its own. The root then sends a random nonce down its tree. The set
// of nodes that have seen it comes back up, and once that is enough, the root grants every ask that came before the nonce.
// All of this rides on heartbeats, and sets and grants count only from a peer with which the node is in sync.
//
// Invariant: a grant follows the ask by cause and effect, so no frame that has waited in a socket can stand in for one.
//
// A heartbeat has only its sender's latest ask, so any number of callers share one poll. Both trees poll, and the first grant serves.
package poll

import (
	"slices"

	"tallowreach.example/echomem/internal/mesh/coverage"
	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/roster"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// maxWaiting bounds the asks that are kept of one asker. Past it, the last of them waits with the newest.
const maxWaiting = 16

// An asker is this node's callers, or one child. Its asks have rising numbers.
type asker struct {
	link           *links.Link
	asked, granted uint64
	waiting        []wait
}

// A wait says that an asker's ask is granted once this node's own is.
type wait struct{ theirs, ours uint64 }

// tree is this node's part in one tree's polls.
type tree struct {
	// These are this node's own asks. told is the last that a heartbeat or a poll has taken up, and which no later ask may share.
	asked, told, granted uint64
	callers              asker
	children             []*asker

	// nonce is that of the open poll, or 0. If this node made it, it is for the asks up to covers.
	nonce, covers uint64
	// heard is the nodes beneath this one that have seen the nonce, in the ranks of roster.
	heard  roster.Set
	roster *roster.Roster
}

// Table is a node's part in both trees' polls.
type Table struct {
	links    *links.Table
	coverage *coverage.Table
	announce func()
	trees    [wire.Trees]tree
}

// New returns a Table that calls announce when its heartbeats would say something new.
func New(t *links.Table, cov *coverage.Table, announce func()) *Table {
	return &Table{links: t, coverage: cov, announce: announce}
}

// Ask returns a number that Granted reaches once a poll that begins after this call has succeeded.
func (p *Table) Ask() uint64 {
	number := p.trees[0].callers.asked + 1
	for i := range p.trees {
		p.take(&p.trees[i], &p.trees[i].callers, number)
	}
	return number
}

// Granted returns the latest of those numbers that has been.
func (p *Table) Granted() (number uint64) {
	for i := range p.trees {
		number = max(number, p.trees[i].callers.granted)
	}
	return number
}

func (p *Table) take(t *tree, a *asker, number uint64) {
	if number <= a.asked {
		return
	}
	if t.asked == t.told {
		t.asked++
		p.announce()
	}
	if n := len(a.waiting); n == maxWaiting || n > 0 && a.waiting[n-1].ours == t.asked {
		a.waiting = a.waiting[:n-1]
	}
	a.asked, a.waiting = number, append(a.waiting, wait{number, t.asked})
}

func (p *Table) grant(t *tree, number uint64) {
	if number <= t.granted {
		return
	}
	t.granted = number
	t.callers.grant(number)
	for _, child := range t.children {
		child.grant(number)
		p.announce()
	}
}

func (a *asker) grant(ours uint64) {
	for len(a.waiting) > 0 && a.waiting[0].ours <= ours {
		a.granted, a.waiting = a.waiting[0].theirs, a.waiting[1:]
	}
}

func (t *tree) child(l *links.Link) int {
	return slices.IndexFunc(t.children, func(a *asker) bool { return a.link == l })
}

// heardIn returns the nodes that have seen the nonce, this one included if its disk is to be believed. Children repeat
// their sets, so a new roster starts afresh.
func (p *Table) heardIn(t *tree) roster.Set {
	r := p.links.Roster()
	if t.roster != r {
		t.heard, t.roster = r.NewSet(), r
	}
	if r.Rank < r.Len() && p.coverage.Believed() {
		t.heard.Add(r.Rank)
	}
	return t.heard
}

func (p *Table) open(t *tree, nonce, covers uint64) {
	t.nonce, t.covers, t.roster = nonce, covers, nil
	if nonce != 0 {
		p.announce()
	}
}

// Tell returns what a heartbeat on a link of one tree is to say, or nil.
func (p *Table) Tell(number int, l *links.Link) *wire.Poll {
	t := &p.trees[number]
	var told wire.Poll
	if l.Dialled() {
		t.told = t.asked
		if t.asked > t.granted {
			told.Ask = t.asked
		}
		if t.nonce != 0 {
			told.Heard = slices.Clone(p.heardIn(t))
		}
	} else if i := t.child(l); i >= 0 {
		told.Ask = t.children[i].granted
	}
	if t.nonce == 0 && told.Ask == 0 {
		return nil
	}
	return &wire.Poll{Ask: told.Ask, Nonce: t.nonce, Heard: told.Heard}
}

// Arrived takes an uplink's nonce, or a child's ask, which need not wait for the claims before them.
func (p *Table) Arrived(number int, l *links.Link, heartbeat links.Heard) {
	t := &p.trees[number]
	var told wire.Poll
	if heartbeat.Poll != nil {
		told = *heartbeat.Poll
	}
	switch i := t.child(l); {
	case l.Dialled():
		if told.Nonce != t.nonce {
			p.open(t, told.Nonce, 0)
		}
	case i >= 0 && told.Ask == 0:
		t.children = slices.Delete(t.children, i, i+1)
	case i >= 0:
		p.take(t, t.children[i], told.Ask)
	case told.Ask != 0:
		child := &asker{link: l}
		t.children = append(t.children, child)
		p.take(t, child, told.Ask)
	}
}

// Synced takes an uplink's grant, or a child's set, once this node holds all that the heartbeat's sender did.
func (p *Table) Synced(number int, l *links.Link, heartbeat links.Heard) {
	switch t, told := &p.trees[number], heartbeat.Poll; {
	case told == nil:
	case l.Dialled():
		p.grant(t, min(told.Ask, t.told))
	case t.nonce != 0 && told.Nonce == t.nonce:
		heard := p.heardIn(t)
		before := heard.Len()
		heard.AddAll(t.roster.Read(told.Heard, heartbeat.Order))
		if t.covers == 0 && heard.Len() > before {
			p.announce()
		}
	}
}

// Advance runs the polls of the trees in which this node has no uplink.
func (p *Table) Advance(uplinks [wire.Trees]*links.Link) {
	for i, up := range uplinks {
		t := &p.trees[i]
		t.children = slices.DeleteFunc(t.children, func(a *asker) bool { return a.link.Closed() })
		if root, own := up == nil, t.covers != 0; t.nonce != 0 && root != own {
			p.open(t, 0, 0)
		}
		if up == nil {
			p.lead(t)
		}
	}
}

func (p *Table) lead(t *tree) {
	for t.asked > t.granted {
		if t.nonce == 0 {
			t.told = t.asked
			p.open(t, p.links.Rand.Uint64()|1, t.asked)
		}
		if !p.coverage.Enough(p.heardIn(t)) {
			return
		}
		// In a lab of two, this node alone is enough. But its answer would count the other, on a watermark that rests on clocks.
		if t.heard.Len() == 1 && p.coverage.CoversAnother(p.links.Now(), t.heard) {
			return
		}
		p.grant(t, t.covers)
		p.open(t, 0, 0)
	}
}
