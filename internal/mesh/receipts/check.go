package receipts

import (
	"slices"
	"time"

	"tallowreach.example/echomem/internal/store"
)

// checks is the state of finding which receipts' claims this node holds.
type checks struct {
	// open has the other nodes' receipts whose claims may not all be held.
	open []*receipt
	// news is set if a mark may have moved since the last check began, at checkedAt.
	news, checking bool
	checkedAt      time.Duration
	wants
}

// rankOf returns that of a receipt's node, if it is on the roster.
func (t *Table) rankOf(r *receipt) (int, bool) { return slices.BinarySearch(t.roster.Keys, r.node) }

// await has a new receipt hold back its node's watermark.
func (t *Table) await(r *receipt) {
	if rank, known := t.rankOf(r); known {
		r.floor = t.mark(rank)
	}
	t.open = append(t.open, r)
}

// follows reports whether receipts reach back to a rank's watermark, and so can carry it on.
func (t *Table) follows(rank int) bool { return t.coverage.Covered(rank) >= t.links.Now()-reach }

// check looks in the store for the claims that watermarks wait for, and then moves those.
func (t *Table) check() {
	if t.checking || !t.news && len(t.open) == 0 || !t.links.Due(t.checkedAt+step) {
		return
	}
	t.news, t.checking = false, true
	ids := t.wantedIDs()
	var checked []*receipt
	var starts []int
	for _, r := range t.open {
		if rank, known := t.rankOf(r); known && r.ids != nil && t.follows(rank) {
			checked, starts, ids = append(checked, r), append(starts, len(ids)), append(ids, r.ids[r.held:]...)
		}
	}
	var held []store.Status
	var err error
	t.links.Work(func() { held, err = t.store.Held(ids) }, func() {
		t.checking, t.checkedAt = false, t.links.Now()
		if err != nil {
			return
		}
		t.review(ids, held)
		for i, r := range checked {
			t.note(r, held[starts[i]:])
		}
		t.moveWatermarks()
	})
}

// note takes how the rest of a receipt's claims are held. Those that have had time to come with a wave are wanted.
func (t *Table) note(r *receipt, held []store.Status) {
	if r.ids == nil {
		return
	}
	first, late := r.held, t.links.Now() > r.cameAt+patience
	for i, id := range r.ids[first:] {
		switch accepted := held[i] == store.Accepted; {
		case accepted && r.held == first+i:
			r.held++
		case !accepted && late:
			t.want(id, r)
		}
	}
}

// moveWatermarks takes each up to its mark, or to the first receipt of its node that is still open.
func (t *Table) moveWatermarks() {
	marks := make([]time.Duration, t.roster.Len())
	for rank := range marks {
		marks[rank] = t.mark(rank)
	}
	t.open = slices.DeleteFunc(t.open, func(r *receipt) bool {
		rank, known := t.rankOf(r)
		if r.ids != nil && r.held == len(r.ids) || t.links.Now() >= r.born+keep || known && r.precedes(t.coverage.Covered(rank), t.links.Now()) {
			return true
		}
		if known {
			marks[rank] = min(marks[rank], r.floor)
		}
		return false
	})
	for rank, mark := range marks {
		if t.follows(rank) {
			t.coverage.Cover(rank, mark)
		}
	}
}
