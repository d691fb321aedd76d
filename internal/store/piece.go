package store

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/index"
	"tallowreach.example/echomem/internal/pack"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/tally"
)

// candidate is a block on its way in. Its Status is 0 until it has an outcome.
type candidate struct {
	result *Result
	block  *claim.Block
	code   *pack.Code // or nil
	source uint64
	key    *sig.Verifier
	hints  []index.Hint // of its id, and then of each parent's
	// These are as in pool.Orphan.
	copy, inTransit bool
	tally.Entry
}

func (c *candidate) refuse(err error) { c.result.Status, c.result.Err = Refused, err }

// piece is the blocks that one goroutine checks together, and all the memory that they need until they are indexed.
type piece struct {
	from    provenance
	first   int // the place of its first block in the batch
	checked atomic.Bool
	done    chan struct{} // closed once a worker has checked it; nil if none will
	err     error

	all  []candidate
	open []*candidate // those with no outcome yet

	decoder claim.Decoder
	ids     []*claim.ID
	hints   []index.Hint
	seqs    []uint64
	entries []*tally.Entry
	ahead   tally.Ahead
	view    index.Snapshot
}

func (p *piece) fill(blocks []claim.Block, results []Result) {
	p.all = slices.Grow(p.all, len(blocks))[:len(blocks)]
	for i := range p.all {
		p.all[i].result, p.all[i].block = &results[i], &blocks[i]
	}
}

// clear lets go of the caller's memory.
func (p *piece) clear() {
	clear(p.all)
	clear(p.ids)
	p.decoder.Reset()
	p.checked.Store(false)
	p.done, p.err = nil, nil
	p.all, p.open, p.ids, p.entries = p.all[:0], p.open[:0], p.ids[:0], p.entries[:0]
}

func (p *piece) dropSettled() {
	p.open = slices.DeleteFunc(p.open, func(c *candidate) bool { return c.result.Status != 0 })
}

func (p *piece) decode(prepare func(*tally.Entry)) {
	for i := range p.all {
		c := &p.all[i]
		if i+1 < len(p.all) {
			index.PrefetchBytes(p.all[i+1].block.Payload)
		}
		var err error
		if c.ID = c.result.ID; p.from == signedHere && c.ID != (claim.ID{}) {
			err = p.decoder.DecodeWithoutID(c.block.Payload, &c.Claim)
		} else {
			err = p.decoder.Decode(c.block.Payload, &c.Claim, &c.ID)
		}
		if err != nil {
			c.refuse(err)
		} else {
			c.result.ID, c.Size = c.ID, c.block.Size()
			prepare(&c.Entry)
			p.open = append(p.open, c)
		}
	}
}

// lookUp finds the blocks and their parents among the accepted. It settles each
// that is held, unless that has another signature which is yet to be checked.
func (p *piece) lookUp(accepted ledger.State) error {
	for _, c := range p.open {
		p.ids = append(p.ids, &c.ID)
		for i := range c.Claim.Parents {
			p.ids = append(p.ids, &c.Claim.Parents[i])
		}
	}
	p.hints, p.seqs = slices.Grow(p.hints[:0], len(p.ids))[:len(p.ids)], slices.Grow(p.seqs[:0], len(p.ids))[:len(p.ids)]
	if err := accepted.Look(p.ids, p.hints, p.seqs); err != nil {
		return err
	}
	reader, at := accepted.ReusingReader().With(blocklog.Outlined), 0
	for _, c := range p.open {
		seq, end := p.seqs[at], at+1+len(c.Claim.Parents)
		c.hints, c.Parents, at = p.hints[at:end], p.seqs[at+1:end], end
		if seq == ledger.Unknown {
			continue
		}
		if p.from != foreign {
			c.result.Status, c.result.Seq = Duplicate, seq
		} else if record, err := reader.Record(seq); err != nil && !errors.Is(err, ErrMending) {
			return err
		} else if err == nil && record.Signature == c.block.Signature {
			c.result.Status, c.result.Seq = Duplicate, seq
		}
	}
	p.dropSettled()
	return nil
}

var signatureBatches = sync.Pool{New: func() any { return new(sig.Batch) }}

func (p *piece) checkSignatures() {
	if len(p.open) == 0 {
		return
	}
	batch := signatureBatches.Get().(*sig.Batch)
	defer signatureBatches.Put(batch)
	for _, c := range p.open {
		batch.Add(c.key, c.ID.SignedMessage(), c.block.Signature)
	}
	for i, valid := range batch.Verify() {
		if !valid {
			p.open[i].refuse(ErrBadSignature)
		}
	}
	p.dropSettled()
}

func (p *piece) lookAhead(now tally.Pinned) error {
	for _, c := range p.open {
		p.entries = append(p.entries, &c.Entry)
	}
	return p.ahead.Look(now, p.entries)
}

// reset makes c the candidate of a block from this store's own disk, which needs no check.
func (c *candidate) reset(result *Result, block *claim.Block, id *claim.ID, decoded *claim.Claim) {
	hints, parents := append(c.hints[:0], index.Hint{}), c.Parents[:0]
	for range decoded.Parents {
		hints, parents = append(hints, index.Hint{}), append(parents, ledger.Unknown)
	}
	*c, *result = candidate{result: result, block: block, hints: hints}, Result{}
	c.ID, c.Claim, c.Size, c.Parents = *id, *decoded, block.Size(), parents
}
