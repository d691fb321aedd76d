package receipts

import (
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/spread"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/store"
)

const (
	// patience is how long a claim is given to come with a wave, once a receipt has named it.
	patience = 3 * step
	// maxWanted bounds what is fetched ahead of a backlog, since a claim costs more out of order.
	maxWanted = 4096
	gotBytes  = 512 << 10
)

// want is a claim that a receipt waits for, or one of its ancestors.
type want struct {
	id claim.ID
	of *receipt
	// It has been asked for so many times, and is due to be again. Once it has come, only its parents are.
	tries     int
	due, came bool
}

// wants is the list of those, oldest first.
type wants struct {
	wanted []*want
	byID   map[claim.ID]*want
	// fetchable is set if some may be due, with a neighbour free to be asked.
	fetchable bool
}

func (w *wants) want(id claim.ID, of *receipt) {
	if known := w.byID[id]; known != nil {
		if known.of.born < of.born {
			known.of = of
		}
		return
	}
	if len(w.wanted) == maxWanted {
		return
	}
	if w.byID == nil {
		w.byID = map[claim.ID]*want{}
	}
	one := &want{id: id, of: of, due: true}
	w.wanted, w.byID[id], w.fetchable = append(w.wanted, one), one, true
}

func (w *wants) wantedIDs() (ids []claim.ID) {
	for _, one := range w.wanted {
		ids = append(ids, one.id)
	}
	return ids
}

// review takes how the ids that wantedIDs returned are held. Wants may have been added since, and none removed.
func (t *Table) review(ids []claim.ID, held []store.Status) {
	i := -1
	t.wanted = slices.DeleteFunc(t.wanted, func(w *want) bool {
		i++
		if i < len(ids) && ids[i] == w.id && held[i] == store.Accepted || t.links.Now() >= w.of.born+keep {
			delete(t.byID, w.id)
			return true
		}
		w.due = !w.came
		return false
	})
	t.fetchable = len(t.wanted) > 0
}

// source returns the neighbour to ask next. Each that has brought the receipt is nearer to a node that holds the claim.
func (w *want) source() *neighbour {
	for i := range w.of.from {
		if n := w.of.from[(w.tries+i)%wire.Trees]; n != nil && !n.asked && !n.link.Closed() {
			return n
		}
	}
	return nil
}

// fetch asks the neighbours for the wants that are due.
func (t *Table) fetch() {
	if !t.fetchable {
		return
	}
	t.fetchable = false
	asks := map[*neighbour][]claim.ID{}
	for _, w := range t.wanted {
		if n := w.source(); w.due && n != nil {
			asks[n], w.due, w.tries = append(asks[n], w.id), false, w.tries+1
		}
	}
	for _, n := range t.neighbours {
		if ids := asks[n]; ids != nil {
			slices.SortFunc(ids, claim.ID.Compare) // parents first
			n.asked = true
			t.links.Send(n.link, &wire.Get{IDs: ids}, nil)
		}
	}
}

// Serve takes a Get on a tree link, and reports whether that is within the protocol's limits.
func (t *Table) Serve(l *links.Link, get *wire.Get) bool {
	n := t.neighbour(l)
	if n.asking || len(get.IDs) > maxWanted {
		return false
	}
	n.asking = true
	got := &wire.Got{Cut: t.cuts.Own()}
	if l.Writing() { // a peer that does not read costs one frame
		get.IDs = nil
	}
	t.links.Work(func() {
		blocks, _, _ := t.store.AnyBlocks(get.IDs, gotBytes) // what cannot be read is asked of another
		got.Blocks = wire.Pack(nil, blocks)
	}, func() {
		n.asking = false
		t.links.Send(l, got, nil)
	})
	return true
}

// Take takes a Got on a tree link, and reports whether one was asked for.
func (t *Table) Take(l *links.Link, got *wire.Got) bool {
	n := t.neighbour(l)
	blocks, err := slices.Clone(got.Blocks).Unpack(nil) // the frame's buffer is the reader's
	if err != nil || !n.asked || n.storing {
		return false
	}
	if len(blocks) == 0 {
		n.asked, t.fetchable = false, true
		return true
	}
	n.storing = true
	options := store.IngestOptions{Source: spread.Fetched, InTransit: store.AllInTransit, Admit: t.cuts.Admit(got.Cut)}
	var results []store.Result
	t.links.Work(func() { results, err = t.links.Store.Ingest(blocks, options) }, func() {
		n.asked, n.storing, t.fetchable = false, false, true
		if t.links.Ingested(l, results, err) {
			t.wantParents(results)
		}
	})
	return true
}

func (t *Table) wantParents(results []store.Result) {
	for i := range results {
		w := t.byID[results[i].ID]
		if w == nil {
			continue
		}
		for _, parent := range results[i].Missing {
			t.want(parent, w.of)
		}
		w.due, w.came = false, true
	}
}
