package health

import (
	"time"

	"tallowreach.example/echomem/internal/mesh/wire"
)

const (
	// A node that stays out of the trees gets no heartbeats, so it trades a Hello with some peer every visitEvery.
	visitEvery = time.Second
	// visitLasts is how long such a link is kept, since closing it at once could lose the other end's Hello.
	visitLasts = 2 * time.Second
	// The lab as a whole looks for each node that has yet to announce itself about every seekEvery.
	seekEvery = 5 * time.Second
)

// visit keeps such a node heard and informed, and ends visits at both ends.
func (t *Table) visit(inTree bool) {
	for _, l := range t.links.All() {
		if l.Purpose() == wire.Visit && t.links.Silent(l, visitLasts) {
			t.links.Drop(l, "the visit is over")
		}
	}
	t.seek()
	r := t.links.Roster()
	if inTree || r.Alone() || !t.links.Due(t.visitedAt+visitEvery) {
		return
	}
	t.visitedAt = t.links.Now()
	t.links.After(visitEvery)
	// Of a few drawn at random, it takes the first that is not silent.
	for tries := 4; tries > 0; tries-- {
		rank := t.links.Rand.IntN(r.Len())
		if heard, _ := t.config.Clocks.Heard(rank); rank != r.Rank && (tries == 1 || t.links.Now() < heard+silentAfter) {
			t.links.Dial(r.Nodes[rank], wire.Visit)
			return
		}
	}
}

// seek visits a node that is enrolled and has not been heard of. All the addresses in its bundle may be out of date.
func (t *Table) seek() {
	r := t.links.Roster()
	awaited := r.View.Awaited()
	if len(awaited) == 0 {
		t.seekAt = 0
		return
	}
	if !t.links.Due(t.seekAt) {
		return
	}
	if t.seekAt != 0 {
		n := awaited[t.links.Rand.IntN(len(awaited))]
		n.Address = n.Expected
		t.links.Dial(n, wire.Visit)
	}
	t.seekAt = t.links.After(visitEvery + time.Duration(t.links.Rand.Int64N(int64(2*seekEvery)*int64(1+r.Len())/int64(len(awaited)))))
}
