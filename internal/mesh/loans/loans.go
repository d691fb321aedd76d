// Package loans gets claims by id on a visit to any peer, for a node whose log has lost them, and serves such visits.
package loans

import (
	"errors"
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/coverage"
	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/store/mend"
)

const (
	// Lenders names so many peers that are known to run, and so many others.
	mostRunning, mostOthers = 8, 2
	gotBytes                = 256 << 10
	patience                = 10 * time.Second
)

// Store is the part of the store that is lent from.
type Store interface {
	AnyBlocks(ids []claim.ID, maxBytes int) (blocks []claim.Block, consumed int, err error)
}

// Table has a node's one open request.
type Table struct {
	links    *links.Table
	coverage *coverage.Table
	store    Store
	// link is the last visit, which the next request may use too.
	link    *links.Link
	request *request
}

type request struct {
	ids   []claim.ID
	done  func([]claim.Block, error)
	until time.Duration
	sent  bool
}

// New returns a Table that lends from a store.
func New(t *links.Table, c *coverage.Table, s Store) *Table {
	return &Table{links: t, coverage: c, store: s}
}

// Lenders is that of mend.Peers.
func (t *Table) Lenders() []string {
	var running, others []string
	r := t.links.Roster()
	for _, rank := range t.links.Rand.Perm(r.Len()) {
		switch {
		case rank == r.Rank:
		case t.links.Now() < t.coverage.At(rank)+coverage.Lifetime:
			running = append(running, r.Nodes[rank].Name)
		default:
			others = append(others, r.Nodes[rank].Name)
		}
	}
	return slices.Concat(running[:min(len(running), mostRunning)], others[:min(len(others), mostOthers)])
}

// Ask is Borrow of mend.Peers.
func (t *Table) Ask(peer string, ids []claim.ID, done func([]claim.Block, error)) {
	nodes := t.links.Roster().Nodes
	rank := slices.IndexFunc(nodes, func(n identity.Node) bool { return n.Name == peer })
	if rank < 0 || t.request != nil {
		done(nil, errors.New("that peer cannot be asked now"))
		return
	}
	if t.link == nil || t.link.Closed() || t.link.Peer().Name != peer {
		t.link = t.links.Dial(nodes[rank], wire.Visit)
	}
	t.request = &request{ids: ids, done: done, until: t.links.After(patience)}
}

// Advance takes the request's next step.
func (t *Table) Advance() {
	r := t.request
	if r == nil {
		return
	}
	if t.links.Due(r.until) {
		t.links.Drop(t.link, "the peer does not answer")
	}
	switch {
	case t.link.Closed():
		t.end(nil, errors.New(t.link.Cause()))
	case t.link.Open() && !r.sent:
		r.sent = true
		t.links.Send(t.link, &wire.Get{IDs: r.ids}, nil)
	}
}

func (t *Table) end(blocks []claim.Block, err error) {
	t.request.done(blocks, err)
	t.request = nil
}

// Serve takes a Get on a visit, and reports whether it is in place.
func (t *Table) Serve(l *links.Link, get *wire.Get) bool {
	if l.Purpose() != wire.Visit || l.Dialled() || len(get.IDs) > mend.AskedAtOnce {
		return false
	}
	// The blocks are read as the frame is written, so a peer that does not read costs no memory for them.
	t.links.Send(l, new(wire.Got), func(frame []byte) ([]byte, error) {
		full := len(frame) + gotBytes
		for i := 0; i < len(get.IDs) && len(frame) < full; i++ {
			blocks, _, _ := t.store.AnyBlocks(get.IDs[i:i+1], gotBytes) // this log may have lost some of them too
			frame = wire.Pack(frame, blocks)
		}
		return frame, nil
	})
	return true
}

// Take takes a Got on a visit, and reports whether it is in place.
func (t *Table) Take(l *links.Link, got *wire.Got) bool {
	blocks, err := slices.Clone(got.Blocks).Unpack(nil) // the frame's buffer is the reader's
	if err != nil || l != t.link || t.request == nil || !t.request.sent {
		return false
	}
	t.end(blocks, nil)
	return true
}
