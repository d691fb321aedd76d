// Package store keeps a node's claims. Ingest is the one door by which a block
// is accepted. It has four stages, each in a file of its name: check (decode and
// verify) and survey (read what indexing will need), both outside the lock, then
// admit (append to the log or the pool) and apply (index and count).
//
// Two things on disk are the truth: the log of accepted blocks, in order of
// acceptance, and the pool of blocks that wait for an ancestor. The index is
// derived from the log. It records how much of the log it covers, is committed
// only after that much is flushed, and is replayed or rebuilt from there.
//
// A claim's seq is its place in this node's order of acceptance, from 0.
package store

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/reconcile"
)

// Errors of the store as a whole.
var (
	ErrFull   = errors.New("the disk is full")
	ErrFailed = errors.New("the store is out of service")
)

// Errors of a read.
var (
	ErrNotFound  = errors.New("not held here")
	ErrPending   = errors.New("still waiting for an ancestor")
	ErrBadCursor = errors.New("not a position that this store gave out")
	ErrGone      = errors.New("from a history that this store no longer has")
)

var (
	errAborted      = errors.New("told to stop while replaying the log")
	errClosed       = errors.New("closed")
	errInconsistent = errors.New("the index disagrees with the log")
)

// Signer is what the store needs to know of an enrolment.
type Signer = identity.Signer

// Signers knows the lab's enrolments and revocations. *identity.Registry is one.
type Signers interface {
	Lab() claim.LabID
	Signer(claim.EnrolmentID) (Signer, bool)
	// Revocations returns how many revocations are known.
	Revocations() uint64
}

// Options says where a store is and whom it trusts.
type Options struct {
	FS      disk.FS // disk.OS if nil
	Dir     string
	Signers Signers
	Log     *slog.Logger // silent if nil
	// Abort, once closed, makes Open give up a replay of the log, which after a
	// lost index is long. The next Open carries on from the last checkpoint.
	Abort <-chan struct{}

	// The pool's budgets, overall and for each origin. 0 means the default.
	PendingBytes, PendingBytesPerAgent int64

	// Tests shrink these to reach segment and checkpoint boundaries. 0 means the default.
	segmentSize     int64
	checkpointBytes int
}

// Store is a node's claims. It is safe for concurrent use.
type Store struct {
	options Options

	// writing is taken before mu by whoever may accept a claim, so its holder can
	// trade mu's write lock for the read lock with no claim accepted in between.
	writing sync.Mutex

	// mu guards everything down to the blank line. Accepting holds it for
	// writing. No holder does more than a bounded amount of work.
	mu          sync.RWMutex
	log         *blocklog.Log
	pool        *pool
	ix          *indexes
	ranges      *reconcile.Tree
	rangesStale bool
	signers     signerTable
	head        head
	recent      recentClaims
	uncovered   int           // log bytes since the last checkpoint began
	changed     chan struct{} // closed and replaced when a claim is accepted or a revocation arrives
	onAccept    func(Acceptance)

	cores turns // shared by all large batches

	checkpointMu   sync.Mutex
	wantCheckpoint chan struct{}
	wantRelease    chan struct{}
	compactMu      sync.Mutex
	stop           context.CancelFunc
	workers        sync.WaitGroup

	closeOnce sync.Once
	closeErr  error

	failOnce sync.Once
	failed   chan struct{}
	failure  error // set before failed is closed

	full                atomic.Bool
	uncommitted         atomic.Bool // the last checkpoint found no room
	claimsAtCheckpoint  atomic.Uint32
	duplicates, refused atomic.Uint64
}

// read runs fn under the read lock, if the store is in service.
func (s *Store) read(fn func() error) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.run(fn)
}

// write runs fn under the write lock, if the store is in service.
func (s *Store) write(fn func() error) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.run(fn)
}

func (s *Store) run(fn func() error) error {
	if err := s.Err(); err != nil {
		return err
	}
	return s.judge(fn())
}

// readInSteps calls step under the read lock until it is done, letting writers in between.
func (s *Store) readInSteps(ctx context.Context, step func() (done bool, err error)) error {
	for done := false; !done; {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := s.read(func() (err error) { done, err = step(); return err }); err != nil {
			return err
		}
	}
	return nil
}

// Sync returns once everything ingested before the call, accepted or pending,
// is durable. Callers that wait together share one flush.
func (s *Store) Sync() error {
	return s.run(func() error { return errors.Join(s.log.Sync(), s.pool.log.Sync()) })
}

// WithRanges calls fn with the range tree of the accepted ids, which holds still meanwhile.
func (s *Store) WithRanges(fn func(*reconcile.Tree) error) error {
	stale := false
	err := s.read(func() error {
		if stale = s.rangesStale; stale {
			return nil
		}
		return fn(s.ranges)
	})
	if !stale {
		return err
	}
	s.writing.Lock()
	s.mu.Lock()
	err = s.run(s.refreshRanges)
	s.mu.Unlock()
	s.mu.RLock()
	defer s.mu.RUnlock()
	s.writing.Unlock()
	if err != nil {
		return err
	}
	return s.run(func() error { return fn(s.ranges) })
}

func (s *Store) refreshRanges() error {
	err := s.ranges.Refresh()
	s.rangesStale = err != nil
	return err
}

// Stats is a store's size and tallies. Duplicates and Refused count from Open.
type Stats struct {
	Claims, Pending, Findings, Duplicates, Refused uint64
	PendingBytes, LogBytes, IndexBytes             int64
	DiskFree                                       uint64
	Full                                           bool // the last write found no room
}

// Stats returns the store's present figures.
func (s *Store) Stats() Stats {
	free, _ := s.options.FS.Free(s.options.Dir) // 0 if the system cannot tell
	s.mu.RLock()
	defer s.mu.RUnlock()
	stats := Stats{
		Claims: uint64(s.head.claims), Findings: uint64(s.head.findings), Pending: uint64(s.pool.len()),
		Duplicates: s.duplicates.Load(), Refused: s.refused.Load(),
		PendingBytes: s.pool.charged, LogBytes: s.log.Bytes(), DiskFree: free, Full: s.full.Load(),
	}
	if s.Err() == nil {
		stats.IndexBytes = s.ix.db.DiskBytes()
	}
	return stats
}
