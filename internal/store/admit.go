package store

import (
	"cmp"
	"errors"
	"runtime"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/pause"
)

// admit accepts, pools or refuses the blocks of an intake, a plan at a time, for as long as checked ones are
// ready and nobody else wants the writer. Each batch gets its own errors.
//
// Invariant: when it returns, all that is in the log is in the index.
func (w *writer) admit(in *intake) error {
	var second helper
	defer second.stop()
	p, next := &w.plans[0], &w.plans[1]
	for more, yield := w.prepare(p, in), false; more; p, next = next, p {
		p.err = cmp.Or(p.err, w.health.err())
		goOn := p.err == nil && !yield && w.waiting.Load() == 0
		more = false
		if goOn && worthForking(p, in) {
			w.db.Hold()
			w.tally.Look()
			second.start(func() { w.number(p); more = w.prepare(next, in) })
			err := w.tally.ApplyLooked(p.entries)
			second.wait()
			p.err = w.show(p, err)
		} else if p.err == nil {
			p.err = w.index(p)
		}
		w.conclude(p, more)
		in.ended(p)
		if yield = in.pause() || p.err != nil; !more && goOn && !yield {
			more = w.prepare(next, in)
		}
	}
	return nil
}

// The tally gets a core of its own if the process has so many, and a plan so many blocks.
const leastCoresToFork, leastBlocksToFork = 4, 128

// worthForking is true only while checked blocks wait for the writer. Else a second core is better spent on checks.
func worthForking(p *plan, in *intake) bool {
	if len(p.entries) < leastBlocksToFork || !p.batch.queued || runtime.GOMAXPROCS(0) < leastCoresToFork {
		return false
	}
	b := in.current()
	return b != nil && b.ready()
}

// prepare makes a plan from what is ready of one batch, and writes it to the log. It reports false if nothing was ready.
func (w *writer) prepare(p *plan, in *intake) bool {
	b := in.current()
	if b == nil || w.health.err() != nil {
		return false
	}
	p.start(w.ledger.Claims())
	for p.err == nil && !p.full() {
		if piece := b.nextPiece(); piece != nil {
			p.batch, p.err = b, w.planPiece(p, b, piece)
		} else if c := b.nextPutOff(); c != nil {
			p.batch, p.err = b, w.planLast(p, b, c)
		} else {
			break
		}
	}
	p.err = cmp.Or(p.err, b.err)
	if b.from == stored {
		p.sources = p.sources[:0] // not known, so there are no runs
	} else if p.err == nil {
		p.err = w.append(p)
	}
	if p.err = w.health.judgeWrite(p.err); p.err != nil && b.from == stored {
		_ = w.health.fail(p.err) // no later record could be indexed in its place
	}
	b.err = p.err
	if p.batch != nil {
		b.inPlans++
	}
	return p.batch != nil
}

func (w *writer) planPiece(p *plan, b *batch, piece *piece) error {
	if b.from == stored {
		p.spent = append(p.spent, b.planned-1)
		return w.planStored(p, b, piece)
	}
	putOff, o := len(b.putOff), &b.options
	for i, c := range piece.open {
		if i+prefetchDistance < len(piece.open) {
			w.prefetch(piece.open[i+prefetchDistance])
		}
		c.source, c.copy = o.Source, o.Source != 0 || o.Copy
		if orphan, err := w.enter(p, c, o.Admit); err != nil {
			return err
		} else if orphan {
			b.putOff = append(b.putOff, c)
		}
	}
	if len(b.putOff) == putOff {
		p.spent = append(p.spent, b.planned-1)
	}
	return nil
}

// planLast plans a block that was put off, whose parents will not come in this batch if they have not by now.
func (w *writer) planLast(p *plan, b *batch, c *candidate) error {
	orphan, err := w.enter(p, c, b.options.Admit)
	expired := func(id claim.ID) bool {
		return b.options.Horizon != nil && id.Clock() < b.options.Horizon() && !w.pool.Holds(&id)
	}
	if i := slices.IndexFunc(c.result.Missing, expired); i >= 0 {
		c.result.Missing = c.result.Missing[i : i+1]
		c.refuse(ErrParentExpired)
	} else if len(c.result.Missing) > 0 && b.options.RefuseMissing {
		c.refuse(ErrMissingParents)
	} else if orphan {
		c.inTransit = b.options.InTransit != nil && b.options.InTransit(&c.ID)
		p.orphans, p.bytes = append(p.orphans, c), p.bytes+c.Size
	}
	return err
}

// conclude pools the orphans of a plan that has been shown. Unless another is in the log already, a few waiting
// descendants are accepted before the caller hears of their parent. The worker does the rest, and tries again if it cannot write.
func (w *writer) conclude(p *plan, another bool) {
	if p.err == nil {
		p.err = w.hold(p.orphans)
		if !another && !w.replaying.Load() && w.pool.HasReady() {
			if err := w.health.judgeWrite(w.release()); !errors.Is(err, ErrUnwritable) {
				p.err = cmp.Or(err, p.err)
			}
		}
	}
	p.err = w.health.judgeWrite(p.err)
}

// helper is the writer's second goroutine for one turn. The zero value has none until it is started.
type helper struct {
	jobs  chan func()
	ended chan struct{}
}

func (h *helper) start(job func()) {
	if h.jobs == nil {
		jobs, ended := make(chan func(), 1), make(chan struct{}, 1)
		h.jobs, h.ended = jobs, ended
		go func() {
			for job := receiveSoon(jobs); job != nil; job = receiveSoon(jobs) {
				pause.Sharpen()
				job()
				ended <- struct{}{}
			}
		}()
	}
	pause.Sharpen()
	h.jobs <- job
}

func (h *helper) wait() { receiveSoon(h.ended) }

func (h *helper) stop() {
	if h.jobs != nil {
		h.jobs <- nil
	}
}

// receiveSoon receives a value that is about to come. It spins at first, since a goroutine that sleeps loses its core to the checks.
func receiveSoon[T any](c chan T) T {
	for spins := 0; len(c) == 0 && spins < 300_000; spins++ { // about half a millisecond
		continue
	}
	return <-c
}
