package store

import (
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/tally"
)

// candidate is a block on its way in. Its Status is 0 until it has an outcome.
type candidate struct {
	result *Result
	block  claim.Block
	source uint64
	origin string
	key    *sig.Verifier
	tally.Entry
}

func (c *candidate) refuse(err error) { c.result.Status, c.result.Err = Refused, err }

// batch is the blocks of one Ingest. All but its results is used again.
type batch struct {
	results []Result
	all     []candidate
	sound   []*candidate // those that the checks gave no outcome, in id order
}

var batches = sync.Pool{New: func() any { return new(batch) }}

func (b *batch) recycle() {
	clear(b.all) // they point into the caller's memory
	b.results = nil
	batches.Put(b)
}

// checker decodes and verifies blocks. It changes nothing, and is safe for concurrent use.
type checker struct {
	signers Signers
	prepare func(*tally.Entry)
	read    func(func(ledger.Reader) error) error
	// cores holds a token for each piece of a large batch that is being checked.
	cores chan struct{}
}

// sharedCores returns how many cores large batches may be checked on. Accepting
// is serial and sets the pace, so where there are many it is left its own.
func sharedCores() int {
	cores := runtime.GOMAXPROCS(0)
	if cores > 4 {
		return cores - 1
	}
	return cores
}

// A signature costs less in a larger batch, so work is shared out only in pieces of these sizes.
const leastCheckBatch, mostCheckBatch = 256, 4096

// check refuses the blocks that are malformed, foreign or forged. It judges no parent.
func (k *checker) check(blocks []claim.Block, signedHere bool) (*batch, error) {
	b := batches.Get().(*batch)
	b.results, b.all, b.sound = make([]Result, len(blocks)), slices.Grow(b.all[:0], len(blocks))[:len(blocks)], b.sound[:0]
	for i := range b.all {
		b.all[i].result, b.all[i].block = &b.results[i], blocks[i]
	}
	if err := k.checkAll(b.all, signedHere); err != nil {
		return b, err
	}
	for i := range b.all {
		if b.results[i].Status == 0 {
			b.sound = append(b.sound, &b.all[i])
		}
	}
	slices.SortFunc(b.sound, func(a, b *candidate) int { return a.ID.Compare(b.ID) })
	return b, nil
}

// checkAll checks blocks on as many cores as it can use.
func (k *checker) checkAll(all []candidate, signedHere bool) error {
	if len(all) < 2*leastCheckBatch {
		return k.checkPiece(all, signedHere)
	}
	pieces := max(min(cap(k.cores), len(all)/leastCheckBatch), (len(all)-1)/mostCheckBatch+1)
	var group errgroup.Group
	for piece := range slices.Chunk(all, (len(all)-1)/pieces+1) {
		k.cores <- struct{}{}
		group.Go(func() error {
			defer func() { <-k.cores }()
			return k.checkPiece(piece, signedHere)
		})
	}
	return group.Wait()
}

func (k *checker) checkPiece(piece []candidate, signedHere bool) error {
	for i := range piece {
		if err := k.decode(&piece[i]); err != nil {
			piece[i].refuse(err)
		}
	}
	if signedHere {
		return nil
	}
	err := k.read(func(r ledger.Reader) error { return markDuplicates(r, piece) })
	if err == nil {
		checkSignatures(piece)
	}
	return err
}

// decode reads a candidate's block, and finds its signer.
func (k *checker) decode(c *candidate) (err error) {
	if c.Claim, c.ID, err = claim.DecodeInPlace(c.block.Payload); err != nil {
		return err
	}
	c.result.ID, c.Size = c.ID, c.block.Size()
	k.prepare(&c.Entry)
	if c.Claim.Lab != k.signers.Lab() {
		return ErrOtherLab
	}
	signer, known := k.signers.Signer(c.Claim.Enrolment)
	if c.origin, c.key = signer.Origin, signer.Key; !known {
		return ErrUnknownEnrolment
	}
	return nil
}

// markDuplicates spares a signature check for each block that is held with that very signature.
func markDuplicates(r ledger.Reader, piece []candidate) error {
	for i := range piece {
		c := &piece[i]
		if c.result.Status != 0 {
			continue
		}
		seq, held, err := r.SeqOf(&c.ID)
		if err != nil {
			return err
		} else if !held {
			continue
		}
		if record, err := r.Record(seq); err != nil {
			return err
		} else if record.Signature == c.block.Signature {
			c.result.Status, c.result.Seq = Duplicate, seq
		}
	}
	return nil
}

var signatureBatches = sync.Pool{New: func() any { return new(sig.Batch) }}

func checkSignatures(piece []candidate) {
	batch := signatureBatches.Get().(*sig.Batch)
	defer signatureBatches.Put(batch)
	for i := range piece {
		if c := &piece[i]; c.result.Status == 0 {
			batch.Add(c.key, c.ID.SignedMessage(), c.block.Signature)
		}
	}
	valid := batch.Verify()
	for i := range piece {
		if c := &piece[i]; c.result.Status == 0 {
			if !valid[0] {
				c.refuse(ErrBadSignature)
			}
			valid = valid[1:]
		}
	}
}
