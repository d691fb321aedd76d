package watch

import (
	"context"
	"slices"
	"sync"
	"time"

	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/store/tally"
)

// dropPatience is how long the snapshots around a drop are kept for watches that do not go on.
// The drop's room is not taken back meanwhile.
const dropPatience = 5 * time.Second

// recentDrop is the store just before and just after a drop. A watch remembers
// nothing, so only these can tell it which findings fell.
type recentDrop struct {
	before, after tally.Pinned
	unpin         func()
	readers       int
	idle          *time.Timer
	abandoned     bool
}

// recentDrops keeps each drop until the open watches have passed it.
type recentDrops struct {
	mu sync.Mutex
	// watches has, for each open watch, how many claims had been dropped at its position.
	watches map[*Watch]uint64
	drops   []*recentDrop
	// effects is what those watches have worked out for each other.
	effects effects
}

// ShowDrop calls publish, which must show readers a drop and nothing else.
func (s *Streams) ShowDrop(publish func()) {
	r := &s.drops
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.watches) == 0 {
		publish()
		return
	}
	before, unpinBefore := s.queries.Source.Pin()
	publish()
	after, unpinAfter := s.queries.Source.Pin()
	d := &recentDrop{before: before, after: after, unpin: func() { unpinBefore(); unpinAfter() }}
	d.idle = time.AfterFunc(dropPatience, func() { r.change(func() { d.abandoned = true }) })
	r.drops = append(r.drops, d)
}

// change calls fn, and then lets go of the drops that nobody needs.
func (r *recentDrops) change(fn func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.watches == nil {
		r.watches = map[*Watch]uint64{}
	}
	fn()
	r.drops = slices.DeleteFunc(r.drops, func(d *recentDrop) bool {
		needed := d.readers > 0
		for _, dropped := range r.watches {
			needed = needed || !d.abandoned && dropped <= d.before.Ledger.Dropped
		}
		if !needed {
			d.idle.Stop()
			d.unpin()
		}
		return !needed
	})
}

// read calls fn with the drop that came next once so many claims had gone, or returns ErrGone.
func (r *recentDrops) read(dropped uint64, fn func(*recentDrop) error) error {
	var d *recentDrop
	r.change(func() {
		if i := slices.IndexFunc(r.drops, func(d *recentDrop) bool { return d.before.Ledger.Dropped == dropped }); i >= 0 {
			d = r.drops[i]
			d.readers++
		}
	})
	if d == nil {
		return query.ErrGone
	}
	defer r.change(func() { d.readers--; d.idle.Reset(dropPatience) })
	return fn(d)
}

// Close lets the store forget what only this watch needs.
func (w *Watch) Close() {
	r := w.drops
	r.change(func() { delete(r.watches, w) })
	if r.open() < 2 {
		r.effects.forget()
	}
}

// open returns how many watches are open.
func (r *recentDrops) open() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.watches)
}

// note tells the store which drops the watch has yet to pass.
func (w *Watch) note() {
	r := w.drops
	r.change(func() { r.watches[w] = w.at.dropped })
}

// crossDrop takes a step towards the far side of the next drop: first up to it, and then through the findings that it lowered.
func (w *Watch) crossDrop(ctx context.Context, b *batch) error {
	defer w.note()
	return w.drops.read(w.at.dropped, func(d *recentDrop) error {
		before, after := w.queries.ViewOf(ctx, d.before), w.queries.ViewOf(ctx, d.after)
		if w.at.scan != scanOfDrop {
			idle, err := w.step(before, b)
			if idle {
				w.at.scan, w.at.below = scanOfDrop, after.Whole
			}
			if idle && w.joins(before) { // a group may pass to a finding that has lost nothing
				w.at.below = w.at.Claims
			}
			return err
		} else if w.at.Mark != before.Head { // the position is within another drop, which a crash undid
			return query.ErrGone
		}
		finished, err := w.scanDrop(before, after, b)
		if finished && err == nil {
			w.at.dropped = after.Dropped
		}
		return err
	})
}

func (w *Watch) scanDrop(before, after *query.View, b *batch) (finished bool, err error) {
	examine := func(finding uint64) error { return w.examineDropped(before, after, finding, b) }
	if w.joins(before) {
		return w.scanJoined(w.shiftOf(before, after), w.reaching(before), false, b, examine)
	}
	return w.scan(w.reaching(before), b, examine)
}

// examineDropped adds the event, if any, that a drop makes for a finding.
func (w *Watch) examineDropped(before, after *query.View, finding uint64, b *batch) error {
	now, err := after.Latest(finding)
	if err != nil || !now.Dead && !now.Head.Thinned() {
		return err
	}
	then, err := before.Latest(finding)
	if err != nil || then.Dead || !w.query.Within(&then.Sum) {
		return err
	}
	was, err := before.Numbers(&then, before.SignerTable, false)
	if err != nil {
		return err
	} else if !now.Dead {
		is, err := after.Numbers(&now, after.AsOf(w.at.records), false)
		if err != nil {
			return err
		}
		return w.report(after, &effect{stage: now, snapshotClaims: after.Head.Claims, was: &was, is: &is}, b)
	}
	var gone query.Finding
	if !w.isNews(&was, &gone) {
		return nil
	}
	if err := before.Describe(&gone, finding); err != nil || !w.wording.Matches(&gone) {
		return err
	}
	b.add(&Event{EventID: w.Position(), Finding: gone, Version: query.Version{Records: after.SignerTable.Applied()}, Fell: true})
	return nil
}
