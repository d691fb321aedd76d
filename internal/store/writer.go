package store

import (
	"errors"
	"sync"
	"sync/atomic"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/index"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/pool"
	"tallowreach.example/echomem/internal/store/tally"
)

// One turn of the writer takes about this much.
const admitBlocks, admitBytes = 512, 1 << 20

// writer is the one part that changes what a store holds. Callers take turns at being it.
type writer struct {
	health  *health
	changed func()

	mu         sync.Mutex // held for a turn; guards the rest, but for the atomics
	log        *blocklog.Log
	pool       *pool.Pool
	db         *index.DB
	ledger     *ledger.Writer
	tally      *tally.Writer
	plan       plan
	generation uint64 // the seq at which the last one ended

	runs  runs
	floor atomic.Uint64 // see Expiry; changed under mu
	// What has gathered since the last freeze: the index's memory, and the log's bytes.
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

// admit accepts, pools or refuses each of some verified blocks, which are in id order.
func (w *writer) admit(candidates []*candidate, o IngestOptions) error {
	w.plan.start(w.ledger.Claims())
	var orphans []*candidate
	for _, c := range candidates {
		c.source = o.Source
		if refused, err := w.refuseExpired(c, o.Vouched); err != nil {
			return err
		} else if refused {
			continue
		}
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

// enter adds a block to the plan, unless it is a duplicate or an orphan.
func (w *writer) enter(c *candidate) (orphan bool, err error) {
	seq, held, err := w.find(&c.ID)
	if held || err != nil {
		c.result.Status, c.result.Seq = Duplicate, seq
		return false, err
	}
	c.result.Missing, c.Parents = nil, w.plan.seqs(len(c.Claim.Parents))
	for i := range c.Parents {
		if c.Parents[i], held, err = w.find(&c.Claim.Parents[i]); err != nil {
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
func (w *writer) find(id *claim.ID) (seq uint64, held bool, err error) {
	if seq, planned := w.plan.seqOf(id); planned {
		return seq, true, nil
	}
	return w.ledger.SeqOf(id)
}

// accept carries out the plan: the log first, then the index.
func (w *writer) accept() error {
	p := &w.plan
	if len(p.entries) == 0 {
		return nil
	}
	if err := w.log.Append(p.records); err != nil {
		return err
	}
	return w.index()
}

// index enters and publishes a plan whose records are in the log.
func (w *writer) index() error {
	p, bytes := &w.plan, 0
	for i, e := range p.entries {
		w.ledger.Enter(&e.ID, &p.records[i])
		bytes += p.records[i].Size()
	}
	if err := w.tally.Apply(p.entries); err != nil {
		return w.health.fail(err)
	}
	w.uncovered.Add(int64(bytes))
	w.runs.add(p, w.publish)
	if w.pool.Size().Blocks > 0 {
		for _, e := range p.entries {
			w.pool.Arrived(&e.ID)
		}
	}
	return nil
}

// hold puts blocks with missing parents in the pool, or refuses them if it is at a budget.
func (w *writer) hold(candidates []*candidate) error {
	if len(candidates) == 0 {
		return nil
	}
	orphans := make([]pool.Orphan, len(candidates))
	for i, c := range candidates {
		orphans[i] = c.orphan()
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

func (c *candidate) orphan() pool.Orphan {
	return pool.Orphan{ID: c.ID, Block: c.block, Origin: c.origin, Source: c.source, Missing: c.result.Missing}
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
		c := &candidate{result: new(Result), block: waiting.Block, source: w.pool.Source(slot)}
		c.ID, c.Claim, c.Size = waiting.ID, waiting.Claim, waiting.Block.Size()
		w.tally.Prepare(&c.Entry)
		bytes += c.Size
		if orphan, err := w.enter(c); err != nil {
			return err
		} else if orphan {
			taken = taken[:len(taken)-1]
			w.pool.Park(slot, c.result.Missing)
		} else {
			w.pool.Arrived(&c.ID)
		}
	}
	return w.accept()
}
