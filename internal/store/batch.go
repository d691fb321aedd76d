package store

import (
	"cmp"
	"slices"
	"sync"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/pause"
)

// Every block comes in by one pipeline, whether it is live, fetched, restored or replayed from the log:
//
//	check  decode, hash, look up, verify, read ahead   any core, a piece at a time, in any order
//	plan   find duplicates and parents, give seqs      the writer
//	log    append                                      the writer
//	index  the ledger, the tally, publish              the writer
//
// With cores to spare, the tally of one plan runs beside its ledger and the planning and logging of the next.

// provenance is where blocks come from, which says what is left to check.
type provenance uint8

const (
	foreign provenance = iota
	signedHere
	verified // and decoded, by Verify
	// A block in the log was checked before it was written. An enrolment that is unknown for now is merely uncounted.
	stored
)

// batch is the blocks of one call, cut into pieces.
type batch struct {
	from    provenance
	options IngestOptions
	results []Result
	records []blocklog.Record // where stored blocks lie
	pieces  []*piece          // nil once recycled
	queued  bool              // for the checker's workers; else whoever takes it checks each piece

	// The rest is the business of whoever takes it.
	planned int // pieces
	// Blocks go in the order given. Those that lack a parent are put off until all the others have been planned,
	// and then go in order of id, in which parents come first.
	putOff  []*candidate
	sorted  bool
	inPlans int // that have not ended
	err     error
	done    chan struct{} // closed by finish, if set
}

const (
	// pieceBlocks is enough for signatures to cost their least, and few enough to stay in a core's cache.
	pieceBlocks, pieceBytes = 256, 512 << 10
)

var pieces = sync.Pool{New: func() any { return new(piece) }}

func newBatch(blocks []claim.Block, from provenance, size int) *batch {
	b := &batch{from: from, results: make([]Result, len(blocks))}
	for start, end := 0, 0; start < len(blocks); start = end {
		left := len(blocks) - start
		last := start + left/max((left+size/2)/size, 1)
		for bytes := 0; end < last && bytes < pieceBytes; end++ {
			bytes += len(blocks[end].Payload)
		}
		p := pieces.Get().(*piece)
		p.fill(blocks[start:end], b.results[start:end])
		p.from, p.first, b.pieces = from, start, append(b.pieces, p)
	}
	return b
}

// exhausted reports whether nothing is left to plan.
func (b *batch) exhausted() bool {
	return b.err != nil || b.planned == len(b.pieces) && len(b.putOff) == 0
}

// ready reports whether a batch that is not exhausted has something to plan now.
func (b *batch) ready() bool { return b.planned == len(b.pieces) || b.pieces[b.planned].checked.Load() }

// nextPiece returns the next piece to plan, if it has been checked.
func (b *batch) nextPiece() *piece {
	if b.err != nil || b.planned == len(b.pieces) || !b.pieces[b.planned].checked.Load() {
		return nil
	}
	p := b.pieces[b.planned]
	if b.err = p.err; b.err != nil {
		return nil
	}
	b.planned++
	return p
}

// nextPutOff returns the next block that was put off, once their time has come.
func (b *batch) nextPutOff() *candidate {
	if b.exhausted() || b.planned < len(b.pieces) {
		return nil
	} else if !b.sorted {
		slices.SortFunc(b.putOff, func(x, y *candidate) int { return x.ID.Compare(y.ID) })
	}
	c := b.putOff[0]
	b.putOff, b.sorted, c.result.Missing = b.putOff[1:], true, nil
	return c
}

// recycle gives back a piece's memory, which the next piece will then find in the cache.
func (b *batch) recycle(i int) {
	if p := b.pieces[i]; p != nil {
		if p.done != nil {
			<-p.done // it reads the caller's memory
		}
		p.clear()
		pieces.Put(p)
		b.pieces[i] = nil
	}
}

func (b *batch) finish() {
	for i := range b.pieces {
		b.recycle(i)
	}
	b.pieces, b.putOff, b.planned = nil, nil, 0
	if b.done != nil {
		close(b.done)
	}
}

// intake is the batches that one goroutine takes, in order.
type intake struct {
	batch *batch
	// following returns the next batch, or nil if none has come. It may be nil.
	following func() *batch
	// pause is called after each plan, and reports whether the turn must end.
	pause func() bool
}

// current returns the batch to plan from, or nil. One that it moves past is finished when its last plan ends.
func (in *intake) current() *batch {
	for in.batch != nil && in.batch.exhausted() {
		if in.batch.inPlans == 0 {
			in.batch.finish()
		}
		in.batch = nil
		if in.following != nil {
			in.batch = in.following()
		}
	}
	return in.batch
}

// await waits until there is something to plan, and reports false if there will not be.
func (in *intake) await(k *checker) bool {
	b := in.current()
	if b == nil || b.planned == len(b.pieces) {
		return b != nil
	}
	if p := b.pieces[b.planned]; p.done != nil {
		k.await(p)
	} else if !p.checked.Load() {
		pause.Relax()
		k.check(p)
	}
	return true
}

// ended notes the end of a plan.
func (in *intake) ended(p *plan) {
	b := p.batch
	for _, i := range p.spent {
		b.recycle(i)
	}
	if b.err, b.inPlans = cmp.Or(b.err, p.err), b.inPlans-1; b.inPlans == 0 && b != in.batch {
		b.finish()
	}
}

// abandon fails the current batch, after a turn that could not be had.
func (in *intake) abandon(err error) {
	if in.batch != nil {
		in.batch.err = cmp.Or(in.batch.err, err)
	}
}
