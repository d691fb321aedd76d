package store

import (
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
)

// Checked is blocks that have been through the first half of Ingest.
type Checked struct {
	results []Result
	sound   []*candidate // those with no outcome yet, in id order
	err     error
}

// Check decodes and verifies blocks for a later Ingest, and changes nothing. A
// caller with a stream of batches checks each while the last is being accepted,
// so Check leaves some cores for that.
func (s *Store) Check(blocks []claim.Block) *Checked {
	return s.checkAndSort(blocks, false, runtime.GOMAXPROCS(0)/2+1)
}

func (s *Store) checkAndSort(blocks []claim.Block, signedHere bool, cores int) *Checked {
	c := &Checked{results: make([]Result, len(blocks)), sound: make([]*candidate, 0, len(blocks))}
	all := make([]candidate, len(blocks))
	for i := range all {
		all[i].Result, all[i].block = &c.results[i], blocks[i]
	}
	c.err = s.checkAll(all, signedHere, cores)
	for i := range all {
		if all[i].Status == 0 {
			c.sound = append(c.sound, &all[i])
		}
	}
	slices.SortFunc(c.sound, func(a, b *candidate) int { return a.ID.Compare(b.ID) })
	return c
}

// A signature costs less in a larger batch, so work is shared out only in pieces of these sizes.
const leastCheckBatch, mostCheckBatch = 256, 2048

// checkAll does all that needs no write lock, on as many cores as it can use.
func (s *Store) checkAll(all []candidate, signedHere bool, cores int) error {
	if len(all) < 2*leastCheckBatch {
		return s.checkPiece(all, signedHere)
	}
	pieces := max(min(cores, len(all)/leastCheckBatch), (len(all)-1)/mostCheckBatch+1)
	var group errgroup.Group
	group.SetLimit(cores)
	for piece := range slices.Chunk(all, (len(all)-1)/pieces+1) {
		group.Go(func() error { return s.checkPiece(piece, signedHere) })
	}
	return group.Wait()
}

var signatureBatches = sync.Pool{New: func() any { return new(sig.Batch) }}

// checkPiece refuses the blocks that are malformed, foreign or forged. It judges no parent.
func (s *Store) checkPiece(piece []candidate, signedHere bool) error {
	for i := range piece {
		piece[i].decode(s.options.Signers)
		piece[i].claim.Body, piece[i].claim.Evidence = "", nil // not indexed, and as large again as the payload
	}
	if signedHere {
		return s.Err()
	}
	if err := s.read(func() error { return s.view().markDuplicates(piece) }); err != nil {
		return err
	}
	batch := signatureBatches.Get().(*sig.Batch)
	defer signatureBatches.Put(batch)
	unchecked := make([]*candidate, 0, len(piece))
	for i := range piece {
		if c := &piece[i]; c.Status == 0 {
			batch.Add(c.signer.Key, c.ID.SignedMessage(), c.block.Signature)
			unchecked = append(unchecked, c)
		}
	}
	for i, valid := range batch.Verify() {
		if !valid {
			unchecked[i].refuse(ErrBadSignature)
		}
	}
	return nil
}

func (c *candidate) decode(signers Signers) {
	var err error
	if c.claim, c.ID, err = claim.Decode(c.block.Payload); err != nil {
		c.refuse(err)
		return
	}
	if c.claim.Kind != claim.Relay {
		c.finding = c.claim.Finding()
	}
	var known bool
	if c.claim.Lab != signers.Lab() {
		c.refuse(ErrOtherLab)
	} else if c.signer, known = signers.Signer(c.claim.Enrolment); !known {
		c.refuse(ErrUnknownEnrolment)
	}
}

// markDuplicates spares a signature check for each block that is held with that very signature.
func (v view) markDuplicates(piece []candidate) error {
	for i := range piece {
		c := &piece[i]
		if c.Status != 0 {
			continue
		}
		block, held, err := v.block(&c.ID)
		if err != nil {
			return err
		}
		if held && block.Signature == c.block.Signature {
			c.Status = Duplicate
		}
	}
	return nil
}
