package store

import (
	"errors"

	"tallowreach.example/echomem/claim"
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
	finding findingKey // unless it is a relay
	signer  Signer
	survey
}

func (c *candidate) refuse(err error) { c.Status, c.Err = Refused, err }

// Ingest checks blocks, in any order, and accepts each whose parents are all
// accepted. The rest wait in the pool or are refused. What it takes survives the
// process at once, and a power cut after the next Sync returns nil.
//
// After an error, such as ErrFull, some blocks may have been taken; ingesting
// them again is safe. The caller must not change the payloads afterwards.
func (s *Store) Ingest(blocks []claim.Block, o IngestOptions) ([]Result, error) {
	checked := o.Checked
	if checked == nil {
		checked = new(Checked)
		checked.err = s.prepare(checked, blocks, func(piece []candidate) error { return s.checkPiece(piece, o.SignedHere) })
	}
	if checked.running.Wait(); checked.err != nil {
		return nil, checked.err
	}
	results := checked.results
	if err := s.admitAll(checked.sound, o); err != nil {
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
