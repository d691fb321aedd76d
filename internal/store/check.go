package store

import (
	"slices"
	"sync"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
)

// Checked is blocks on their way through the stages that need no write lock.
type Checked struct {
	running sync.WaitGroup // the rest is set once it is done
	results []Result
	sound   []*candidate // those with no outcome yet, in id order
	err     error
}

// Check starts to decode, verify and survey blocks for a later Ingest, and
// returns at once. It changes nothing. A caller with a stream of batches reads
// and checks the next ones while the last is being accepted.
//
// It is for blocks that this node was found to lack. So it takes no lock to look
// for duplicates, which merely have their signatures checked before Ingest finds them.
func (s *Store) Check(blocks []claim.Block) *Checked {
	c := new(Checked)
	c.running.Go(func() {
		c.err = s.prepare(c, blocks, func(piece []candidate) error {
			s.decodeAll(piece)
			checkSignatures(piece)
			return nil
		})
	})
	return c
}

// prepare checks, sorts and surveys blocks.
func (s *Store) prepare(c *Checked, blocks []claim.Block, check func(piece []candidate) error) error {
	c.results, c.sound = make([]Result, len(blocks)), make([]*candidate, 0, len(blocks))
	all := make([]candidate, len(blocks))
	for i := range all {
		all[i].Result, all[i].block = &c.results[i], blocks[i]
	}
	if err := s.checkAll(all, check); err != nil {
		return err
	}
	for i := range all {
		if all[i].Status == 0 {
			c.sound = append(c.sound, &all[i])
		}
	}
	slices.SortFunc(c.sound, func(a, b *candidate) int { return a.ID.Compare(b.ID) })
	return s.surveyAhead(c.sound)
}

// A signature costs less in a larger batch, so work is shared out only in pieces of these sizes.
const leastCheckBatch, mostCheckBatch = 256, 4096

// checkAll checks blocks on as many cores as it can use.
func (s *Store) checkAll(all []candidate, check func(piece []candidate) error) error {
	if len(all) < 2*leastCheckBatch {
		return check(all)
	}
	pieces := max(min(cap(s.cores), len(all)/leastCheckBatch), (len(all)-1)/mostCheckBatch+1)
	return sideBySide(all, pieces, s.cores, check)
}

var signatureBatches = sync.Pool{New: func() any { return new(sig.Batch) }}

// checkPiece refuses the blocks that are malformed, foreign or forged. It judges no parent.
func (s *Store) checkPiece(piece []candidate, signedHere bool) error {
	if s.decodeAll(piece); signedHere {
		return s.Err()
	}
	if err := s.read(func() error { return s.view().markDuplicates(piece) }); err != nil {
		return err
	}
	checkSignatures(piece)
	return nil
}

func checkSignatures(piece []candidate) {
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
}

func (s *Store) decodeAll(piece []candidate) {
	for i := range piece {
		s.decode(&piece[i])
	}
}

func (s *Store) decode(c *candidate) {
	signers := s.options.Signers
	var err error
	if c.claim, c.ID, err = claim.DecodeInPlace(c.block.Payload); err != nil {
		c.refuse(err)
		return
	}
	if c.claim.Kind != claim.Relay {
		c.finding = s.ix.salt.keyOf(c.claim.Finding())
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
