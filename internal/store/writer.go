package store

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/index"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/pool"
	"tallowreach.example/echomem/internal/store/tally"
)

// One turn of the writer takes about this much.
const admitBlocks, admitBytes = 2048, 1 << 20

// stretchBytes is how much of a turn is written to the log at once.
const stretchBytes = 192 << 10

// writer is the one part that changes what a store holds. Callers take turns at being it.
type writer struct {
	health  *health
	signers Signers
	changed func()

	mu         sync.Mutex // held for a turn; guards the rest, but for the atomics
	log        *blocklog.Log
	pool       *pool.Pool
	db         *index.DB
	ledger     *ledger.Writer
	tally      *tally.Writer
	plan       plan
	generation uint64 // the seq at which the columns' last generation ended

	runs  runs
	floor atomic.Uint64 // see Expiry; changed under mu
	// old counts the blocks from before the floor that readers can see, and unjudged, sooner, those that nobody vouched for.
	old, unjudged atomic.Uint64
	restoredAt    atomic.Pointer[time.Time]
	// What has gathered since the last freeze: the index's memory, and the bytes of log that no checkpoint covers.
	unflushed, uncovered atomic.Int64
}

// turn runs fn as the writer, if the store may write.
func (w *writer) turn(fn func(*writer) error) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if err := w.health.writeErr(); err != nil {
		return err
	}
	defer w.db.Rest()
	return w.health.judgeWrite(fn(w))
}

// betweenTurns runs fn while nobody is the writer, even if the store may not write.
func (w *writer) betweenTurns(fn func(*writer)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	fn(w)
}

// publish shows readers all that has been written.
func (w *writer) publish() {
	w.db.Publish(&moment{w.ledger.Tip(), w.tally.State()})
	w.unflushed.Store(int64(w.db.Unflushed()))
	w.changed()
}

func (w *writer) published() *moment { return w.db.Value().(*moment) }

// signersChanged writes nothing to the disk, so it works while the store cannot.
func (w *writer) signersChanged() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.health.err() == nil && w.tally.SignersChanged() {
		w.publish()
	}
}

// admit accepts, pools or refuses each of some verified blocks, which are in id order. It enters each in the plan, or
// sets it aside as an orphan. Accept then writes the plan to the log, indexes it and shows it to readers, and hold pools the orphans.
func (w *writer) admit(candidates []*candidate, o IngestOptions) error {
	w.plan.start(w.ledger.Claims())
	var orphans []*candidate
	for i, c := range candidates {
		if i+prefetchDistance < len(candidates) {
			w.prefetch(candidates[i+prefetchDistance])
		}
		if refused, err := w.refuseExpired(c, &o); err != nil {
			return err
		} else if refused {
			continue
		}
		c.source, c.copy = o.Source, o.Source != 0 || o.AnyAge || o.SecondCopy
		switch orphan, err := w.enter(c); {
		case err != nil:
			return err
		case orphan && o.RefuseMissing:
			c.refuse(ErrMissingParents)
		case orphan:
			orphans = append(orphans, c)
		}
	}
	if err := w.accept(); err != nil {
		return err
	}
	holdErr := w.hold(orphans)
	if !w.pool.HasReady() {
		return holdErr
	}
	// A few waiting descendants are accepted before the caller hears of their
	// parent. The worker does the rest, and tries again if it cannot write.
	if err := w.health.judgeWrite(w.release()); err != nil && !errors.Is(err, ErrUnwritable) {
		return err
	}
	return holdErr
}

// prefetchDistance is how many blocks ahead the writer asks for memory.
const prefetchDistance = 8

// prefetch starts to load what entering a block's parents will need.
func (w *writer) prefetch(c *candidate) {
	for i, seq := range c.Parents {
		if seq == ledger.Unknown {
			w.ledger.Prefetch(&c.hints[1+i])
		}
	}
}

// enter adds a block to the plan, unless it is a duplicate or an orphan.
func (w *writer) enter(c *candidate) (orphan bool, err error) {
	seq, held, err := w.find(&c.ID, &c.hints[0])
	if held || err != nil {
		c.result.Status, c.result.Seq = Duplicate, seq
		return false, err
	}
	for i, seq := range c.Parents {
		if w.ledger.Holds(seq) {
			continue
		}
		if c.Parents[i], held, err = w.find(&c.Claim.Parents[i], &c.hints[1+i]); err != nil {
			return false, err
		} else if !held {
			c.result.Missing = append(c.result.Missing, c.Claim.Parents[i])
		}
	}
	if len(c.result.Missing) > 0 {
		return true, nil
	}
	w.plan.add(c)
	return false, nil
}

// find looks among the planned and the accepted.
func (w *writer) find(id *claim.ID, h *index.Hint) (seq uint64, held bool, err error) {
	if seq, planned := w.plan.seqOf(id); planned {
		return seq, true, nil
	}
	return w.ledger.SeqOf(id, h)
}

// accept carries out the plan, a stretch at a time: the log first, then the index.
// Given a second core and a large plan, the later stretches are written while the earlier are indexed.
func (w *writer) accept() (err error) {
	p, done := &w.plan, 0
	ends := p.stretches(stretchBytes)
	beside := len(ends) > 1 && runtime.GOMAXPROCS(0) > 1
	if beside {
		ends = p.stretches(stretchBytes / 3)
	}
	var written <-chan error
	for i, end := range ends {
		if written != nil {
			err = <-written
		} else if err = w.log.Append(p.records[done:end]); err == nil && beside {
			written = w.writeAhead(ends[i:])
		}
		if err == nil {
			err = w.index(done, end)
		}
		if err != nil {
			break
		}
		done = end
	}
	if written != nil {
		for range written { // the records are the caller's, so the writing must have ended
		}
	}
	if w.health.err() == nil {
		w.show(done)
	}
	return err
}

// writeAhead writes the stretches between some ends until one fails, and yields the outcome of each.
func (w *writer) writeAhead(ends []int) <-chan error {
	written := make(chan error, len(ends))
	go func() {
		defer close(written)
		var err error
		for i := 1; i < len(ends) && err == nil; i++ {
			err = w.log.Append(w.plan.records[ends[i-1]:ends[i]])
			written <- err
		}
	}()
	return written
}

// index enters a range of the plan whose records are in the log.
func (w *writer) index(from, to int) error {
	p, bytes := &w.plan, 0
	for i, asked := from, from; i < to; i++ {
		for ; asked < min(i+2*prefetchDistance, to); asked++ {
			w.ledger.Prefetch(p.hints[asked])
		}
		w.ledger.Enter(&p.entries[i].ID, p.hints[i], &p.records[i])
		bytes += p.records[i].Size()
	}
	if err := w.tally.Apply(p.entries[from:to]); err != nil {
		return w.health.fail(err)
	}
	w.uncovered.Add(int64(bytes))
	return nil
}

// show publishes the first n blocks of the plan, which have been indexed.
func (w *writer) show(n int) {
	if n == 0 {
		return
	}
	p := &w.plan
	p.sources = p.sources[:min(n, len(p.sources))]
	w.runs.add(p, w.publish)
	for i, floor := 0, w.floor.Load(); i < n && floor != 0; i++ {
		if p.entries[i].ID.Clock() < floor {
			w.old.Add(1)
		}
	}
	if w.pool.Size().Blocks > 0 {
		for _, e := range p.entries[:n] {
			w.pool.Arrived(&e.ID)
		}
	}
}

// hold puts blocks with missing parents in the pool, or refuses them if it is at a budget.
func (w *writer) hold(candidates []*candidate) error {
	if len(candidates) == 0 {
		return nil
	}
	orphans := make([]pool.Orphan, len(candidates))
	for i, c := range candidates {
		orphans[i] = c.orphan(w.signers)
	}
	if err := w.pool.Hold(orphans); err != nil {
		return err
	}
	for i, c := range candidates {
		if c.result.Status = Pending; orphans[i].Err != nil {
			c.refuse(orphans[i].Err)
		}
	}
	return nil
}

func (c *candidate) orphan(signers Signers) pool.Orphan {
	signer, _ := signers.Signer(c.Claim.Enrolment) // one that is unknown for now has no origin
	return pool.Orphan{ID: c.ID, Block: *c.block, Origin: signer.Origin, Source: c.source, Copy: c.copy, Missing: c.result.Missing}
}

// release accepts one bounded batch of the blocks whose parent has come. It
// follows chains within the batch, so the worst order costs no more than the best.
func (w *writer) release() (err error) {
	w.plan.start(w.ledger.Claims())
	var taken []pool.Slot
	defer func() {
		if err == nil {
			w.pool.Remove(taken)
			return
		}
		for _, slot := range taken {
			w.pool.Park(slot, nil)
		}
	}()
	reader := w.pool.Reader()
	for n, bytes := 0, 0; n < admitBlocks && bytes < admitBytes; n++ {
		slot := w.pool.TakeReady()
		if slot == 0 {
			break
		}
		taken = append(taken, slot)
		waiting, err := w.pool.Read(reader, slot)
		if err != nil {
			return err
		}
		c := unchecked(waiting.Block, waiting.ID, waiting.Claim)
		c.source = waiting.Source
		w.tally.Prepare(&c.Entry)
		bytes += c.Size
		if orphan, err := w.enter(c); err != nil {
			return err
		} else if orphan {
			taken = taken[:len(taken)-1]
			w.pool.Park(slot, c.result.Missing)
		} else {
			w.pool.Arrived(&c.ID)
			if c.ID.Clock() < w.floor.Load() {
				w.unjudged.Add(1)
			}
		}
	}
	return w.accept()
}
