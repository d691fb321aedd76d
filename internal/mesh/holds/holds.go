// Package holds keeps a lab from answering with half of a restore. That brings old claims before the later ones that resolve or
// withdraw them, and each spreads as soon as it is accepted.
//
// So a restore first places a hold, which every node saves, and tells to each peer before that can pull a claim from it. A node
// takes a hold as it arrives, but its end only once it has all that the sender had. No time ends one: only its restore does, or
// the operator. So a node that has restarted, or was away for the whole restore, does as the others did.
package holds

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"tallowreach.example/echomem/internal/manifest"
	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/roster"
	"tallowreach.example/echomem/internal/mesh/wire"
)

const (
	// most is how many holds a node knows, the latest to begin. All forget the same ones, so none is placed again by a node that returns.
	most = 16
	// newsFor is how long the trees go on telling of an end, after it or after word of a peer that lacks it.
	newsFor = 10 * time.Second
)

type hold struct {
	manifest.Hold
	newsUntil time.Duration
	// heard is the nodes that know of it or, once it has ended, of that. It is in the ranks of roster.
	heard  roster.Set
	roster *roster.Roster
}

// numberOf returns a hold's Name. That is itself a name of the hold, in 16 hex digits.
func numberOf(name string) uint64 {
	if number, err := strconv.ParseUint(name, 16, 64); err == nil && len(name) == 16 {
		return number
	}
	return xxhash.Sum64String(name)
}

// isOf reports whether the hold is of a named restore. No name stands for all.
func (h *hold) isOf(name string) bool { return name == "" || h.Name == numberOf(name) }

// Config is what a Table is made from.
type Config = links.Saved[manifest.Hold]

// Table is the holds that one node knows of.
type Table struct {
	links    *links.Table
	now      func() time.Time
	announce func()
	// holds has one for each name, the earliest first.
	holds []*hold
	// known is a copy of those. It is shared, and so is replaced and never changed.
	known *[]manifest.Hold
	saver *links.Saver[manifest.Hold]
}

// New returns a Table that calls announce when its heartbeats would say something new.
func New(t *links.Table, kept Config, now func() time.Time, announce func()) *Table {
	table := &Table{links: t, now: now, announce: announce, known: &kept.Held, saver: links.NewSaver(t, kept)}
	for _, h := range kept.Held {
		h.From, h.To = min(h.From, t.Store.Head()), min(h.To, t.Store.Head())
		table.holds = append(table.holds, &hold{Hold: h})
	}
	return table
}

// Known returns the holds as of the last Advance. Until all are Settled, this node may have a part of a restore.
func (t *Table) Known() *[]manifest.Hold { return t.known }

// Held reports whether it may.
func (t *Table) Held() bool { return t.find(func(h *hold) bool { return !h.Settled }) != nil }

// Saved reports whether the disk has all that is Known.
func (t *Table) Saved() bool { return slices.Equal(*t.known, t.saver.Held) }

// Place comes before a named restore brings claims with some clocks. One that is run again, on any node, takes over its earlier hold.
// It reports whether the hold is new.
func (t *Table) Place(name string, brings manifest.Clocks) (isNew bool) {
	h := t.find(func(h *hold) bool { return h.isOf(name) && !h.Ended })
	now := uint64(max(0, t.now().UnixMicro()))
	brings.Latest = min(brings.Latest, now) // or one that is dated ahead would make live claims pass for restored ones
	if isNew = h == nil; isNew {
		if len(t.holds) > 0 {
			now = max(now, t.holds[len(t.holds)-1].Began+1)
		}
		h = t.add(numberOf(name), now, brings)
	}
	h.Brings = h.Brings.With(brings)
	t.saver.Hurry()
	return isNew
}

// End says that this node has all that a named restore will bring or, with no name, that any will. It reports whether that is news.
func (t *Table) End(name string) (ended bool) {
	for _, h := range t.holds {
		if h.isOf(name) && !h.Ended {
			t.end(h)
			ended = true
		}
	}
	return ended
}

// Spread reports whether all of some nodes know how a named restore stands.
func (t *Table) Spread(name string, nodes roster.Set) bool {
	return t.find(func(h *hold) bool {
		for rank := range t.links.Roster().Len() {
			if t.isNews(h) && nodes.Has(rank) && !t.heardOf(h).Has(rank) {
				return h.isOf(name)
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

// add takes a hold in place of any earlier one of its name. Those that overlap here share their stretch.
func (t *Table) add(name, began uint64, brings manifest.Clocks) *hold {
	h := &hold{Hold: manifest.Hold{Name: name, Began: began, Brings: brings, From: t.links.Store.Head()}}
	for _, other := range t.holds {
		if !other.Settled {
			h.From = other.From
		}
		if other.Name == name { // a node that has missed both gets the claims of both
			h.Brings = h.Brings.With(other.Brings)
		}
	}
	t.holds = append(slices.DeleteFunc(t.holds, func(other *hold) bool { return other.Name == name }), h)
	slices.SortFunc(t.holds, func(a, b *hold) int { return cmp.Compare(a.Began, b.Began) })
	t.holds = t.holds[max(0, len(t.holds)-most):]
	t.saver.Hurry()
	t.announce()
	return h
}

func (t *Table) end(h *hold) {
	h.Ended, h.roster = true, nil
	t.tellAgain(h)
	t.saver.Hurry()
	t.announce()
}

func (t *Table) tellAgain(holds ...*hold) {
	for _, h := range holds {
		h.newsUntil = t.links.Now() + newsFor
	}
}

func (t *Table) isNews(h *hold) bool { return !h.Settled || t.links.Now() < h.newsUntil }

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

// Tell returns what a heartbeat is to say. A tree carries only new claims, so it need not tell of an old restore.
func (t *Table) Tell(l *links.Link) (told []wire.Hold) {
	for _, h := range t.holds {
		word := wire.Hold{Name: h.Name, Began: h.Began, Brings: h.Brings, Ended: h.Ended}
		if t.isNews(h) {
			word.Heard = slices.Clone(t.heardOf(h))
		} else if l.Purpose() == wire.Tree {
			continue
		}
		told = append(told, word)
	}
	return told
}

// Hear takes a peer's holds as its heartbeat arrives.
func (t *Table) Hear(heartbeat links.Heard) {
	for _, told := range heartbeat.Holds[:min(len(heartbeat.Holds), most)] {
		h := t.find(func(h *hold) bool { return h.Name == told.Name })
		if h == nil && len(t.holds) == most && told.Began <= t.holds[0].Began {
			t.tellAgain(t.holds...)
			continue
		} else if h == nil || h.Began < told.Began {
			h = t.add(told.Name, told.Began, told.Brings)
		}
		h.Brings = h.Brings.With(told.Brings)
		switch heard := t.heardOf(h); {
		case h.Began > told.Began, h.Ended && !told.Ended:
			t.tellAgain(h)
		case h.Ended == told.Ended && t.isNews(h):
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
		ends := func(told wire.Hold) bool { return told.Name == h.Name && told.Began == h.Began && told.Ended }
		if !h.Ended && slices.ContainsFunc(heartbeat.Holds, ends) {
			t.end(h)
		}
	}
}

// Advance settles the holds once all have ended, and saves any change.
func (t *Table) Advance() {
	open := t.find(func(h *hold) bool { return !h.Ended }) != nil
	for _, h := range t.holds {
		if !open && !h.Settled {
			h.To, h.Settled = t.links.Store.Head(), true
		}
	}
	if !slices.EqualFunc(t.holds, *t.known, func(h *hold, known manifest.Hold) bool { return h.Hold == known }) {
		known := make([]manifest.Hold, len(t.holds))
		for i, h := range t.holds {
			known[i] = h.Hold
		}
		t.known = &known
	}
	t.saver.Advance(*t.known)
}
