package retention

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"tallowreach.example/echomem/internal/retention/marking"
	"tallowreach.example/echomem/internal/store"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/tally"
)

const (
	// A marking is made again once the old claims that it has missed are one in this many of those that it judged.
	// A strict one may miss none. Nodes that are behind bring each other what the lab has dropped, and all would take that back.
	missedShare = 16
	// MostAwaited is how many parents of pending claims the nodes tell each other of. The rest go, and are fetched again.
	MostAwaited = 1024
)

// Needed is claims that a cut spares, whatever the policy says.
type Needed struct {
	// Lone is this node's own that have one copy, and Awaited the parents of claims that are pending anywhere.
	Lone, Awaited []store.Prefix
}

// union returns a new list of the prefixes in some lists, rising.
func union(lists ...[]store.Prefix) []store.Prefix {
	all := slices.Concat(lists...)
	slices.SortFunc(all, func(a, b store.Prefix) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(all)
}

var errRecordsMissing = errors.New("some claims' enrolments are not known, so neither are their counts")

// pending is a marking, and the drop that has been prepared for it.
type pending struct {
	cut     Cut
	strict  bool
	marking *marking.Marking
	drop    *store.Drop
	took    time.Duration
	// edition is that of the records which it counts by.
	edition uint64
	// Of the claims before the horizon, judged were there as it began, and the vouched have since come from peers that are at the
	// cut already. The rest it has missed. It has spared some of the judged, whatever the policy says.
	judged, missed, spared uint64
	vouched                atomic.Uint64
	// awaited is the old claims that this node's pending ones need, held or not, and needed what it has yet to spare for others.
	awaited []store.Prefix
	needed  []uint64
}

func (c *Collector) mark(ctx context.Context, task Task) error {
	p, began := &pending{cut: task.Cut, strict: task.Strict}, time.Now()
	c.pending.Store(p)
	err := c.survey(func(v survey) error {
		if p.edition = v.State.Edition; v.State.Unknown > 0 {
			return errRecordsMissing
		}
		old, err := v.before(ctx, task.Cut.Horizon)
		if err != nil {
			return err
		}
		doomed := c.restores.without(task.Policy, old)
		p.judged, p.spared = old.Len(), old.Len()-doomed.Len()
		p.marking, err = marking.Start(ctx, v, old, doomed, int(task.Policy.KeepCount))
		return err
	})
	if err != nil {
		return err
	}
	p.drop, err = c.store.PrepareDrop(ctx, p.marking.Doomed, c.lapsesAt(p.cut), func(ctx context.Context, now tally.Pinned, awaited []uint64) error {
		if p.cut.Policy < c.policy().Loosened { // a drop asks this last, as the writer
			return ErrStale
		}
		return p.spare(ctx, c.surveyOf(now), awaited)
	})
	p.took = time.Since(began)
	return err
}

// lapsesAt says which mere copies in the pool go with a cut.
func (c *Collector) lapsesAt(cut Cut) func(clock uint64) bool {
	return func(clock uint64) bool { return clock < cut.Horizon && !c.restores.running(c.policy()) }
}

// spare keeps what the claims that have come need, the parents of pending claims, and whatever else is needed.
func (p *pending) spare(ctx context.Context, v survey, awaited []uint64) (err error) {
	if v.State.Edition != p.edition {
		p.edition = v.State.Edition
		p.marking.Reconsider()
	}
	for _, seq := range awaited {
		if len(p.awaited) < MostAwaited && p.marking.Doomed.Contains(seq) && err == nil {
			var brief ledger.Brief
			brief, err = v.Ledger.Reader().Brief(seq)
			p.awaited = append(p.awaited, store.Prefix(brief.ID[:]))
		}
	}
	awaited, p.needed = append(awaited, p.needed...), nil
	for i := 0; i < len(awaited) && err == nil; i++ {
		err = p.marking.Keep(v, awaited[i])
	}
	if err != nil {
		return err
	}
	return p.marking.Follow(ctx, v)
}

// awaitLacked adds the old parents that this node lacks. It can fetch one only after its holder has dropped, which must spare it.
func (p *pending) awaitLacked() {
	var old []store.Prefix
	for _, id := range p.drop.TakeLacked() {
		if id.Clock() < p.cut.Horizon {
			old = append(old, store.Prefix(id[:]))
		}
	}
	p.awaited = MergeAwaited(p.awaited, old)
}

// MergeAwaited returns a new list of as many of the prefixes in two as the nodes tell each other of.
func MergeAwaited(a, b []store.Prefix) []store.Prefix {
	all := union(a, b)
	return slices.Clone(all[:min(len(all), MostAwaited)])
}

// Awaited returns the claims that all nodes are to spare at the present marking's cut, for this node's pool. Do must have returned.
func (c *Collector) Awaited() []store.Prefix {
	if p := c.pending.Load(); p != nil {
		return p.awaited
	}
	return nil
}

func (c *Collector) tend(ctx context.Context, needed Needed) (err error) {
	p := c.pending.Load()
	if p.needed, err = c.store.Locate(union(needed.Lone, needed.Awaited), math.MaxInt); err != nil {
		return err
	}
	err = c.withCounter(func(count Counter) {
		old := count(p.cut.Horizon)
		p.missed = old - min(old, p.judged+p.vouched.Load())
	})
	if err != nil {
		return err
	} else if p.missed*missedShare > p.judged || p.strict && p.missed > 0 {
		return ErrStale
	}
	for _, lone := range needed.Lone {
		if binary.BigEndian.Uint64(lone[:]) < p.cut.Horizon {
			p.spared++
		}
	}
	return p.drop.CatchUp(ctx)
}

// drop returns as soon as the claims have gone, which peers should hear of. Making that durable takes longer, and is left to settle.
func (c *Collector) drop(ctx context.Context) error {
	p := c.pending.Load()
	if err := p.drop.Commit(ctx, noteOf(p.cut)); err != nil {
		return err
	}
	c.unjudged.Store(p.missed + p.spared)
	c.droppedAt, c.reported = time.Now(), ""
	return nil
}

func (c *Collector) settle() error {
	p, settled := c.pending.Load(), c.store.Settle()
	if errors.Is(settled, store.ErrFull) { // the store makes it durable once it has taken the room back
		settled = nil
	}
	orphans, err := c.store.DiscardCopies(c.lapsesAt(p.cut))
	if dropped := p.marking.Doomed.Len(); dropped+uint64(orphans) > 0 {
		c.log.Info("collected", "horizon", timeOf(p.cut.Horizon), "dropped", dropped, "older_kept", p.judged-dropped,
			"pending_dropped", orphans, "took", p.took.Round(time.Millisecond))
	}
	return errors.Join(settled, err)
}
