// Package holds keeps a lab from answering with half of a restore. That brings old claims before the later ones that resolve or
// withdraw them, and each spreads as soon as it is accepted.
//
// So a restore first places a hold, and waits until every node within reach has heard of it. A node takes a hold as it arrives, but
// its end only once it has all that the sender had. A hold that is not renewed lapses, so no dead restore stops the lab.
package holds

import (
	"hash/crc32"
	"slices"
	"time"

	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/roster"
	"tallowreach.example/echomem/internal/mesh/wire"
)

const (
	// Lease is how long a hold outlasts its last renewal, and word of its end goes on being told.
	Lease = 30 * time.Second
	// most bounds the holds that are known at once, and the stretches that are remembered.
	most = 16
)

type hold struct {
	// id has a hash of its restore's name in the upper half, and is random in the lower.
	id    uint64
	until time.Duration
	ended bool
	// heard is the nodes that know of it or, once it has ended, of that. It is in the ranks of roster.
	heard  roster.Set
	roster *roster.Roster
}

func hashOf(name string) uint64 { return uint64(crc32.ChecksumIEEE([]byte(name))) }

func (h *hold) isOf(name string) bool { return h.id>>32 == hashOf(name) }

// Stretch is the log From one position up To another. It Began at a clock, by the lab's time.
type Stretch struct{ From, To, Began uint64 }

// Table is the holds that one node knows of.
type Table struct {
	links    *links.Table
	now      func() time.Time
	announce func()
	holds    []*hold
	// restored is shared, and so is replaced and never changed. One more stretch has begun while it is open.
	restored *[]Stretch
	stretch  Stretch
	open     bool
}

// New returns a Table that calls announce when its heartbeats would say something new.
func New(t *links.Table, now func() time.Time, announce func()) *Table {
	return &Table{links: t, now: now, announce: announce, restored: new([]Stretch)}
}

// Held reports whether this node may have a part of a restore. It stays set until Restored has the stretch.
func (t *Table) Held() bool { return t.open }

// Restored returns the latest stretches of the log that came while this node was Held.
func (t *Table) Restored() *[]Stretch { return t.restored }

// Set places or renews the hold of a named restore, or else ends it. One that is run again, on any node, takes over those of its name.
func (t *Table) Set(name string, held bool) {
	stands := func(h *hold) bool { return h.isOf(name) && !h.ended }
	if held && t.find(stands) == nil {
		t.add(&hold{id: hashOf(name)<<32 | uint64(t.links.Rand.Uint32())})
	}
	for _, h := range t.holds {
		if !stands(h) {
			continue
		}
		if h.until = t.links.Now() + Lease; !held {
			t.end(h)
		}
	}
}

// Spread reports whether all of some nodes know how a named restore stands.
func (t *Table) Spread(name string, nodes roster.Set) bool {
	return t.find(func(h *hold) bool {
		for rank := range t.links.Roster().Len() {
			if h.isOf(name) && nodes.Has(rank) && !t.heardOf(h).Has(rank) {
				return true
			}
		}
		return false
	}) == nil
}

func (t *Table) find(is func(*hold) bool) *hold {
	if i := slices.IndexFunc(t.holds, is); i >= 0 {
		return t.holds[i]
	}
	return nil
}

func (t *Table) add(h *hold) *hold {
	if len(t.holds) == most {
		oldest := max(0, slices.IndexFunc(t.holds, func(h *hold) bool { return h.ended }))
		t.holds = slices.Delete(t.holds, oldest, oldest+1)
	}
	if !t.open {
		t.stretch, t.open = Stretch{From: t.links.Store.Head(), Began: uint64(max(0, t.now().UnixMicro()))}, true
	}
	t.holds = append(t.holds, h)
	t.announce()
	return h
}

func (t *Table) end(h *hold) {
	h.ended, h.roster = true, nil
	t.announce()
}

func (t *Table) heardOf(h *hold) roster.Set {
	r := t.links.Roster()
	if h.roster != r {
		h.heard, h.roster = r.NewSet(), r
	}
	if r.Rank < r.Len() {
		h.heard.Add(r.Rank)
	}
	return h.heard
}

// Tell returns what a heartbeat is to say.
func (t *Table) Tell() (told []wire.Hold) {
	for _, h := range t.holds {
		if left := h.until - t.links.Now(); left > 0 {
			told = append(told, wire.Hold{ID: h.id, Left: left, Ended: h.ended, Heard: slices.Clone(t.heardOf(h))})
		}
	}
	return told
}

// Hear takes a peer's holds as its heartbeat arrives.
func (t *Table) Hear(heartbeat links.Heard) {
	for _, told := range heartbeat.Holds[:min(len(heartbeat.Holds), most)] {
		until := heartbeat.At + min(told.Left, Lease)
		h := t.find(func(h *hold) bool { return h.id == told.ID })
		if h == nil && (until <= t.links.Now() || told.Ended && len(t.holds) == most) {
			continue
		} else if h == nil {
			h = t.add(&hold{id: told.ID})
		}
		h.until = max(h.until, until)
		if heard := t.heardOf(h); h.ended == told.Ended {
			before := heard.Len()
			if heard.AddAll(h.roster.Read(told.Heard, heartbeat.Order)); heard.Len() > before {
				t.announce()
			}
		}
	}
}

// Synced takes their ends, once this node holds all that the peer then did.
func (t *Table) Synced(heartbeat links.Heard) {
	for _, h := range t.holds {
		i := slices.IndexFunc(heartbeat.Holds, func(told wire.Hold) bool { return told.ID == h.id })
		if !h.ended && (i >= 0 && heartbeat.Holds[i].Ended || i < 0 && heartbeat.At > h.until) {
			t.end(h)
		}
	}
}

// Advance forgets those that have lapsed, unless this node is still pulling what one may have brought.
func (t *Table) Advance() {
	t.holds = slices.DeleteFunc(t.holds, func(h *hold) bool { return t.links.Due(h.until) && (h.ended || !t.links.Conditions.Pulling) })
	if !t.open || t.find(func(h *hold) bool { return !h.ended }) != nil {
		return
	}
	t.open = false
	if t.stretch.To = t.links.Store.Head(); t.stretch.To > t.stretch.From {
		earlier := *t.restored
		t.restored = new(append(slices.Clone(earlier[max(0, len(earlier)+1-most):]), t.stretch))
	}
}
