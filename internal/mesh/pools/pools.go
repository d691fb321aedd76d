// Package pools reads any node's pending claims for a backup, and serves such reads. A pending claim is on two nodes only.
// Each page takes a visit, on which a Reclaim asks for all of a pool, whoever signed its claims.
// For a restore it asks any node to adopt a page, on a copy link.
package pools

import (
	"errors"
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/mesh/copies/peers"
	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/retention"
	"tallowreach.example/echomem/internal/store"
)

const (
	patience = 10 * time.Second
	// level is the feature level of the first release that answers.
	level = 5
)

// Store is the part of the store that holds pending claims.
type Store interface {
	ScanPool(from uint32, visit func(store.Pooled) bool) (next uint32, err error)
}

// Page is some of a pool's claims. Next is the place from which to go on, or 0 at the end.
type Page struct {
	Blocks []claim.Block
	Next   uint32
	// Process is that of the node which gave it. Places mean nothing to another, since each start gives them out anew.
	Process uint64
}

// Table has a node's open requests.
type Table struct {
	links    *links.Table
	store    Store
	requests []*request
}

type request struct {
	link     *links.Link
	question wire.Message
	// It ends with take, if that reports that the answer fits, or else with fail.
	take  func(*links.Link, wire.Message) bool
	fail  func(error)
	until time.Duration
	sent  bool
}

// New returns a Table that reads from a store.
func New(t *links.Table, s Store) *Table { return &Table{links: t, store: s} }

// Read calls done with a page of a node's pool, which may be this node's own.
func (t *Table) Read(name string, from uint32, done func(Page, error)) {
	if name == t.links.Roster().Self.Name {
		var own *wire.Reclaimed
		var err error
		t.links.Work(func() { own, err = t.scan(from) }, func() {
			page, _ := pageOf(own, t.links.Process()) // it was packed here
			done(page, err)
		})
		return
	}
	t.ask(name, wire.Visit, &wire.Reclaim{From: from}, func(l *links.Link, answer wire.Message) bool {
		msg, fits := answer.(*wire.Reclaimed)
		if fits {
			done(pageOf(msg, l.Hello().Process))
		}
		return fits
	}, func(err error) { done(Page{}, err) })
}

// Give has another node keep some verified claims as if they had been published there, so that it finds their second copies.
// It calls done with how that node holds each, once they are flushed. cut is this node's own.
func (t *Table) Give(name string, ids []claim.ID, blocks []claim.Block, cut retention.Cut, done func([]wire.Holding, error)) {
	confirm := &wire.Confirm{Adopt: true, Cut: cut, IDs: ids, Blocks: wire.Pack(nil, blocks)}
	for i := range ids {
		confirm.Pending = append(confirm.Pending, uint16(i))
	}
	t.ask(name, wire.Copy, confirm, func(_ *links.Link, answer wire.Message) bool {
		msg, fits := answer.(*wire.Confirmed)
		switch {
		case !fits || len(msg.Held) != len(ids):
			return false
		case msg.Leaving:
			done(nil, errors.New("its disk may be about to go"))
		default:
			done(msg.Held, nil)
		}
		return true
	}, func(err error) { done(nil, err) })
}

func (t *Table) ask(name string, purpose wire.Purpose, question wire.Message, take func(*links.Link, wire.Message) bool, fail func(error)) {
	r := t.links.Roster()
	node, _ := r.View.Node(name)
	if r.RankOf(node) == r.Len() {
		fail(errors.New("it is not on the roster"))
		return
	}
	t.requests = append(t.requests, &request{link: t.links.Dial(node, purpose), question: question, take: take, fail: fail, until: t.links.After(patience)})
}

func (t *Table) scan(from uint32) (_ *wire.Reclaimed, err error) {
	page := new(wire.Reclaimed)
	page.Next, err = t.store.ScanPool(from, func(p store.Pooled) bool {
		page.Blocks = p.Block.Pack(page.Blocks)
		return len(page.Blocks) < peers.PageBytes
	})
	return page, err
}

func pageOf(msg *wire.Reclaimed, process uint64) (Page, error) {
	blocks, err := slices.Clone(msg.Blocks).Unpack(nil) // the frame's buffer is the reader's
	return Page{blocks, msg.Next, process}, err
}

// Advance takes each request's next step.
func (t *Table) Advance() {
	t.requests = slices.DeleteFunc(t.requests, func(r *request) (failed bool) {
		switch l := r.link; {
		case l.Closed():
		case t.links.Due(r.until):
			t.links.Drop(l, "it does not answer")
		case l.Open() && l.Hello().Level < level:
			t.links.Drop(l, "it is yet to be upgraded")
		case l.Open() && !r.sent:
			r.sent = true
			t.links.Send(l, r.question, nil)
		}
		if r.link.Closed() {
			r.fail(errors.New(r.link.Cause()))
		}
		return r.link.Closed()
	})
}

// Serve takes a Reclaim on a visit, and reports whether it is in place.
func (t *Table) Serve(l *links.Link, msg *wire.Reclaim) bool {
	if l.Purpose() != wire.Visit || l.Dialled() {
		return false
	}
	var page *wire.Reclaimed
	var err error
	t.links.WorkFor(l, func() { page, err = t.scan(msg.From) }, func() {
		if err != nil {
			t.links.Drop(l, err.Error())
		} else {
			t.links.Send(l, page, nil)
		}
	})
	return true
}

// Take takes the answer, and reports whether it was asked for.
func (t *Table) Take(l *links.Link, answer wire.Message) bool {
	i := slices.IndexFunc(t.requests, func(r *request) bool { return r.link == l && r.sent })
	if i < 0 || !t.requests[i].take(l, answer) {
		return false
	}
	t.requests = slices.Delete(t.requests, i, i+1)
	t.links.Drop(l, "the visit is over")
	return true
}
