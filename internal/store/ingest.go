package store

import (
	"errors"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
)

// Status is what became of a block.
type Status uint8

// The outcomes of Ingest.
const (
	Accepted  Status = iota + 1
	Duplicate        // accepted earlier
	Pending          // in the pool
	Refused
)

// Reasons to refuse a block, beside a *claim.FieldError.
var (
	ErrBadSignature     = errors.New("the signature does not match the payload")
	ErrOtherLab         = errors.New("the block belongs to another lab")
	ErrUnknownEnrolment = errors.New("the block names an enrolment that this node does not know")
	ErrMissingParents   = errors.New("a parent is not accepted here")
	ErrPoolFull         = errors.New("the pool of claims that wait for a parent is at its budget")
)

// Result is the outcome for one block.
type Result struct {
	ID      claim.ID // zero if the payload cannot be read
	Status  Status
	Missing []claim.ID // the parents that are not accepted here
	Err     error      // why it is Refused
}

// IngestOptions qualifies one call of Ingest.
type IngestOptions struct {
	// Tag is passed to the OnAccept function.
	Tag any
	// RefuseMissing refuses a block that would have to wait.
	RefuseMissing bool
	// SignedHere skips the check of signatures that this process has just made.
	SignedHere bool
	// Checked, if set, is what Check returned for the same blocks. It serves once.
	Checked *Checked
}

// Acceptance is some newly accepted blocks, parents first.
type Acceptance struct {
	Tag    any
	IDs    []claim.ID
	Blocks []claim.Block
}

// Released is the Tag of blocks that were accepted from the pool.
type Released struct{}

// OnAccept sets the one function that is told of accepted blocks, in order of
// acceptance. It runs under the write lock: it must be quick and must not call
// the store. It may keep its argument.
func (s *Store) OnAccept(fn func(Acceptance)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.onAccept = fn
}

// candidate is a block on its way in. Its Status is 0 until it has an outcome.
type candidate struct {
	*Result
	block   claim.Block
	claim   claim.Claim
	finding claim.FindingID // unless it is a relay
	signer  Signer
	survey
}

func (c *candidate) refuse(err error) { c.Status, c.Err = Refused, err }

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

// Ingest checks blocks, in any order, and accepts each whose parents are all
// accepted. The rest wait in the pool or are refused. What it takes survives the
// process at once, and a power cut after the next Sync returns nil.
//
// After an error, such as ErrFull, some blocks may have been taken; ingesting
// them again is safe. The caller must not change the payloads afterwards.
func (s *Store) Ingest(blocks []claim.Block, o IngestOptions) ([]Result, error) {
	checked := o.Checked
	if checked == nil {
		checked = s.checkAndSort(blocks, o.SignedHere, runtime.GOMAXPROCS(0))
	}
	results, sound := checked.results, checked.sound
	if checked.err != nil {
		return nil, checked.err
	}
	if err := s.surveyAhead(sound); err != nil {
		return nil, err
	}
	if err := s.admitAll(sound, o); err != nil {
		return nil, err
	}
	var outcomes [Refused + 1]uint64
	for i := range results {
		outcomes[results[i].Status]++
	}
	s.duplicates.Add(outcomes[Duplicate])
	s.refused.Add(outcomes[Refused])
	return results, nil
}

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
		return s.check(all, signedHere)
	}
	pieces := max(min(cores, len(all)/leastCheckBatch), (len(all)-1)/mostCheckBatch+1)
	var group errgroup.Group
	group.SetLimit(cores)
	for piece := range slices.Chunk(all, (len(all)-1)/pieces+1) {
		group.Go(func() error { return s.check(piece, signedHere) })
	}
	return group.Wait()
}

var signatureBatches = sync.Pool{New: func() any { return new(sig.Batch) }}

func (s *Store) check(piece []candidate, signedHere bool) error {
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
