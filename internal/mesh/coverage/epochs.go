package coverage

import (
	"maps"
	"math"
	"slices"

	"tallowreach.example/echomem/internal/mesh/wire"
)

// Epochs tells a disk that has been put back from a copy. A node raises its disk's epoch when it is admitted, and now and
// then as its log grows. It tells the lab once the disk has it, so no peer knows a later epoch unless the disk is old.
type Epochs struct {
	self uint64
	// known holds each node's latest epoch by its key, and news lists the keys in the order in which they last rose.
	known map[uint64]uint64
	news  []uint64
	// dropped counts the entries that have been cut from the front of news.
	dropped int
	// This disk is old if a peer knows an epoch of it between these two.
	atStart, firstRaised uint64
}

// NewEpochs returns what a disk remembers. Self is this node's key.
func NewEpochs(self uint64, known map[uint64]uint64) *Epochs {
	e := &Epochs{self: self, known: map[uint64]uint64{}, news: slices.Sorted(maps.Keys(known)), atStart: known[self], firstRaised: math.MaxUint64}
	maps.Copy(e.known, known)
	return e
}

// Of returns the latest known epoch of a node.
func (e *Epochs) Of(key uint64) uint64 { return e.known[key] }

// Learn takes an epoch from a peer. It reports whether that shows this node's own disk to be old.
func (e *Epochs) Learn(key, epoch uint64) (old bool) {
	if old = key == e.self && e.atStart < epoch && epoch < e.firstRaised; old {
		e.Settle()
	}
	if epoch > e.known[key] {
		e.known[key], e.news = epoch, append(e.news, key)
	}
	if len(e.news) > 4*len(e.known) {
		e.dropped, e.news = e.dropped+len(e.news), slices.Sorted(maps.Keys(e.known))
	}
	return old
}

// Next returns the epoch to raise this disk to. The wall clock, in seconds, keeps it above those of a disk that was wiped.
func (e *Epochs) Next(wall uint64) uint64 { return max(wall, e.known[e.self]+1) }

// Raised notes that the disk has a new epoch.
func (e *Epochs) Raised(epoch uint64) {
	e.firstRaised = min(e.firstRaised, epoch)
	e.Learn(e.self, epoch)
}

// Settle ends all doubt about the disk's past, because it is known to be old or the operator has vouched for it.
func (e *Epochs) Settle() { e.atStart = math.MaxUint64 }

// Version rises with every change.
func (e *Epochs) Version() int { return e.dropped + len(e.news) }

// Since returns the epochs that have risen since a Version, or all for 0.
func (e *Epochs) Since(version int) (risen []wire.Epoch) {
	for _, key := range e.news[max(0, version-e.dropped):] {
		risen = append(risen, wire.Epoch{Key: key, Epoch: e.known[key]})
	}
	return risen
}

// Known returns a copy of the epochs of these nodes, to be saved.
func (e *Epochs) Known(keys []uint64) map[uint64]uint64 {
	known := map[uint64]uint64{e.self: e.known[e.self]}
	for _, key := range keys {
		if epoch := e.known[key]; epoch > 0 {
			known[key] = epoch
		}
	}
	return known
}
