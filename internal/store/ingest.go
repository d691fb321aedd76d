package store

import (
	"errors"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/pool"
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
	ErrPoolFull         = pool.ErrFull
)

// Result is the outcome for one block.
type Result struct {
	ID     claim.ID // zero if the payload cannot be read
	Status Status
	// Seq is the place in the order of acceptance of an Accepted or Duplicate block.
	Seq     uint64
	Missing []claim.ID // the parents that are not accepted here
	Err     error      // why it is Refused
}

// IngestOptions qualifies one call of Ingest.
type IngestOptions struct {
	// Source says where the blocks came from, for Runs. One that waits in the pool keeps it until the store is closed.
	Source uint64

	// A new block is old if it is from before Expiry's Floor, the horizon that the store has collected or is
	// collecting to. An old block is refused with ErrExpired, unless one of these three gives a reason to take it.

	// Vouched is a horizon under which the blocks are known to be kept. It must be at least the floor.
	Vouched uint64
	// AnyAge takes every old block. The next collection judges them, after a
	// pause, since others may be on their way that keep these.
	AnyAge bool
	// SecondCopy takes the old blocks that a collection might keep: retractions, and claims that join a finding which is held.
	SecondCopy bool

	// RefuseMissing refuses a block that would have to wait.
	RefuseMissing bool
	// SignedHere skips the check of signatures that this process has just made.
	SignedHere bool
	// Checked, if set, is what Check returned for the same blocks. It serves once.
	Checked *Checked
}

// Checked is blocks on their way through the checks, which need no writer.
type Checked struct {
	done  chan struct{} // the rest is set once it is closed
	batch *batch
	err   error
}

// Check starts to decode and verify blocks for a later Ingest, and returns at
// once. It changes nothing. A caller with a stream of batches reads and checks
// the next ones while the last is being accepted. The slice must not change until that Ingest returns.
func (s *Store) Check(blocks []claim.Block) *Checked {
	c := &Checked{done: make(chan struct{})}
	go func() {
		defer close(c.done)
		c.batch, c.err = s.checker.check(blocks, foreign)
	}()
	return c
}

// Ingest checks blocks, in any order, and accepts each whose parents are all
// accepted. The rest wait in the pool or are refused. What it takes survives the
// process at once, and a power cut after the next Sync returns nil.
//
// After an error, such as ErrFull, some blocks may have been taken; ingesting
// them again is safe. It keeps no reference to the blocks.
func (s *Store) Ingest(blocks []claim.Block, o IngestOptions) (results []Result, err error) {
	if len(blocks) > admitBlocks {
		s.options.Widen()
	}
	var b *batch
	switch {
	case o.Checked != nil:
		<-o.Checked.done
		b, err = o.Checked.batch, o.Checked.err
	case o.SignedHere:
		b, err = s.checker.check(blocks, signedHere)
	default:
		b, err = s.checker.check(blocks, foreign)
	}
	defer b.recycle()
	for sound := b.sound; len(sound) > 0 && err == nil; {
		n, bytes := 0, 0
		for ; n < min(len(sound), admitBlocks) && bytes < admitBytes; n++ {
			bytes += sound[n].Size
		}
		err = s.write(func(w *writer) error { return w.admit(sound[:n], o) })
		sound = sound[n:]
	}
	if err != nil {
		return nil, err
	}
	var outcomes [Refused + 1]uint64
	for i := range b.results {
		outcomes[b.results[i].Status]++
	}
	s.duplicates.Add(outcomes[Duplicate])
	s.refused.Add(outcomes[Refused])
	return b.results, nil
}

// write takes a turn as the writer, once the index has room, and wakes the workers that it leaves work for.
func (s *Store) write(fn func(*writer) error) error {
	if err := s.checkpoints.makeRoom(); err != nil {
		return err
	}
	err := s.writer.turn(fn)
	if s.pool.HasReady() || s.pool.Wasteful(s.leastPoolGarbage()) {
		signal(s.wantRelease)
	}
	if s.health.wantsReserve() {
		signal(s.health.wantProbe)
	}
	if s.checkpoints.due(1) {
		signal(s.checkpoints.wanted)
	}
	return err
}
