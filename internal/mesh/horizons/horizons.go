// Package horizons follows what peers say of expiry: their clocks, and how far they have collected.
package horizons

import (
	"maps"
	"time"

	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/store"
	"tallowreach.example/echomem/internal/store/expiry"
)

// A peer's clock is forgotten this long after it was read.
const clockLife = 10 * time.Minute

// Store says how far this node has collected.
type Store interface{ Expiry() store.Expiry }

type peer struct {
	// clock is the peer's wall clock at the moment heard.
	clock     uint64
	heard     time.Duration
	collected expiry.Collection
	// taken is what the peer told of its collection at takenAt, as the last complete pull began.
	taken   expiry.Collection
	takenAt time.Duration
}

// Table is what one node has heard. It stays empty in a lab without a policy.
type Table struct {
	links    *links.Table
	registry links.Registry
	store    Store
	wall     func() time.Time
	peers    map[string]peer
	// highest is the latest horizon that any peer has named.
	highest uint64
	// collections is the store's count, as first seen at collectedAt.
	collections uint64
	collectedAt time.Duration
}

// New returns a Table that has heard nothing.
func New(t *links.Table, registry links.Registry, s Store, wall func() time.Time) *Table {
	return &Table{links: t, registry: registry, store: s, wall: wall, peers: map[string]peer{}}
}

// Tell returns what a Hello or a mark says of this node, which is nothing unless the lab has a policy.
func (t *Table) Tell() *wire.Expiry {
	if _, expires := t.registry.View().Retention(); !expires {
		return nil
	}
	own := t.store.Expiry()
	return &wire.Expiry{Clock: uint64(max(0, t.wall().UnixMicro())), Horizon: own.Horizon, Collected: own.Collected}
}

// Hear takes what a peer has told. It reports whether the peer may keep old claims that this node lacks, and has not
// been pulled from since either of them last changed what it keeps.
func (t *Table) Hear(l *links.Link, told *wire.Expiry) (pull bool) {
	if told == nil {
		return false
	}
	p := t.peers[l.Peer().Name]
	p.clock, p.heard, p.collected = told.Clock, t.links.Now(), told.Collected
	t.peers[l.Peer().Name], t.highest = p, max(t.highest, told.Collected.Horizon)
	own := t.store.Expiry()
	if own.Collections != t.collections {
		t.collections, t.collectedAt = own.Collections, t.links.Now()
	}
	return own.Collected.MayLack(told.Collected) && (p.taken != told.Collected || p.takenAt < t.collectedAt)
}

// Pulled takes the mark with which a pull began, now that it is complete.
func (t *Table) Pulled(l *links.Link, mark links.Heard) {
	if p, known := t.peers[l.Peer().Name]; known && mark.Expiry != nil {
		p.taken, p.takenAt = mark.Expiry.Collected, mark.At
		t.peers[l.Peer().Name] = p
	}
}

// Vouched returns the horizon under which a peer keeps all that it holds.
func (t *Table) Vouched(told *wire.Expiry) uint64 {
	if policy, expires := t.registry.View().Retention(); expires && told != nil {
		return told.Collected.Vouches(policy)
	}
	return 0
}

// Doubtful returns the clock before which a neighbour may rightly lack a claim that another node holds.
func (t *Table) Doubtful() uint64 {
	own := t.store.Expiry()
	clock := max(own.Horizon, own.Floor)
	if policy, expires := t.registry.View().Retention(); expires {
		clock = max(clock, min(t.highest, uint64(max(0, t.wall().Add(-policy.AtLeast).UnixMicro()))))
	}
	return clock
}

// ClockAt returns what the wall clock read at a moment of the protocol's time, or 0 for none.
func (t *Table) ClockAt(moment time.Duration) uint64 {
	if moment <= 0 {
		return 0
	}
	return uint64(max(0, t.wall().Add(moment-t.links.Now()).UnixMicro()))
}

// Forget is for after a pause, of which this node's own clock may not tell the length.
func (t *Table) Forget() { clear(t.peers) }

// Heard is what the peers that have been heard lately have told.
type Heard struct {
	// Clocks is what their wall clocks read now, in microseconds since 1970.
	Clocks      []uint64
	Collections []expiry.Collection
}

// Heard is empty in a lab without a policy.
func (t *Table) Heard() (h Heard) {
	now := t.links.Now()
	maps.DeleteFunc(t.peers, func(_ string, p peer) bool { return now > p.heard+clockLife })
	for _, p := range t.peers {
		h.Clocks, h.Collections = append(h.Clocks, p.clock+uint64((now-p.heard).Microseconds())), append(h.Collections, p.collected)
	}
	return h
}
