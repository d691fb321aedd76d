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
)

// visit keeps such a node heard and informed, and ends visits at both ends.
func (t *Table) visit(inTree bool) {
	for _, l := range t.links.All() {
		if l.Purpose() == wire.Visit && t.links.Silent(l, visitLasts) {
			t.links.Drop(l, "the visit is over")
		}
	}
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
