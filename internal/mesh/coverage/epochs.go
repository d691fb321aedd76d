package coverage

import (
	"maps"
	"math"
	"slices"

	"tallowreach.example/echomem/internal/mesh/roster"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// epochs tells a disk that has been put back from a copy. A node raises its disk's epoch when it is admitted, and now and
// then as its log grows. It tells the lab once the disk has it, so no peer knows a later epoch unless the disk is old.
type epochs struct {
	self uint64
	// known holds each node's latest epoch by its key, and news lists the keys in the order in which they last rose.
	known map[uint64]uint64
	news  []uint64
	// dropped counts the entries that have been cut from the front of news.
	dropped int
	// This disk is old if a peer knows an epoch of it between these two.
	atStart, firstRaised uint64
}

// newEpochs returns what a disk remembers. Self is this node's key.
func newEpochs(self uint64, known map[uint64]uint64) *epochs {
	e := &epochs{self: self, known: map[uint64]uint64{}, news: slices.Sorted(maps.Keys(known)), atStart: known[self], firstRaised: math.MaxUint64}
	maps.Copy(e.known, known)
	return e
}

// inherited returns, for each new key that has no known epoch, that of the key before it. So a new key hides no old disk.
func inherited(r *roster.Roster, known map[uint64]uint64) (epochs []wire.Epoch) {
	for rank, key := range r.Keys {
		if n := &r.Nodes[rank]; known[key] == 0 && !n.Ephemeral && r.View.Rekeyed(n.Name) {
			before, _ := r.View.Replaced(n.Name)
			epochs = append(epochs, wire.Epoch{Key: key, Epoch: known[roster.Key(before)]})
		}
	}
	return epochs
}

// of returns the latest known epoch of a node.
func (e *epochs) of(key uint64) uint64 { return e.known[key] }

// learn takes an epoch from a peer. It reports whether that shows this node's own disk to be old.
func (e *epochs) learn(key, epoch uint64) (old bool) {
	if old = key == e.self && e.atStart < epoch && epoch < e.firstRaised; old {
		e.settle()
	}
	if epoch > e.known[key] {
		e.known[key], e.news = epoch, append(e.news, key)
	}
	if len(e.news) > 4*len(e.known) {
		e.dropped, e.news = e.dropped+len(e.news), slices.Sorted(maps.Keys(e.known))
	}
	return old
}

// next returns the epoch to raise this disk to. The wall clock, in seconds, keeps it above those of a disk that was wiped.
func (e *epochs) next(wall uint64) uint64 { return max(wall, e.known[e.self]+1) }

// raised notes that the disk has a new epoch.
func (e *epochs) raised(epoch uint64) {
	e.firstRaised = min(e.firstRaised, epoch)
	e.learn(e.self, epoch)
}

// settle ends all doubt about the disk's past, because it is known to be old or the operator has vouched for it.
func (e *epochs) settle() { e.atStart = math.MaxUint64 }

// version rises with every change.
func (e *epochs) version() int { return e.dropped + len(e.news) }

// since returns the epochs that have risen since a version, or all for 0.
func (e *epochs) since(version int) (risen []wire.Epoch) {
	for _, key := range e.news[max(0, version-e.dropped):] {
		risen = append(risen, wire.Epoch{Key: key, Epoch: e.known[key]})
	}
	return risen
}

// among returns a copy of the epochs of these nodes, to be saved.
func (e *epochs) among(keys []uint64) map[uint64]uint64 {
	known := map[uint64]uint64{e.self: e.known[e.self]}
	for _, key := range keys {
		if epoch := e.known[key]; epoch > 0 {
			known[key] = epoch
		}
	}
	return known
}
