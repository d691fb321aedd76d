package store

import (
	"errors"
	"runtime"

	"tallowreach.example/echomem/internal/store/ledger"
)

// Mark is a position in the order of acceptance, with a stamp that tells this history from any other.
type Mark = ledger.Mark

// ErrNoSuchPosition means that a position lies beyond Head, or among claims that have expired.
var ErrNoSuchPosition = ledger.ErrNoSuchPosition

// Head returns the position after the last accepted claim. A position is the number of claims accepted before it.
func (s *Store) Head() uint64 { return s.Mark().Claims }

// Mark returns Head with its stamp.
func (s *Store) Mark() Mark { return s.now().ledger.Head }

// Flushed returns the position up to which the accepted claims survive a power cut.
func (s *Store) Flushed() uint64 { return s.flushed.Load() }

// Released gets a value when claims from the pool have been accepted outside any call of Ingest.
func (s *Store) Released() <-chan struct{} { return s.released }

// Sync returns once everything ingested before the call, accepted or pending,
// is durable. Callers that wait together share one flush.
func (s *Store) Sync() error {
	if err := s.health.writeErr(); err != nil {
		return err
	}
	log := &s.now().ledger.Extent
	head := log.Head.Claims
	if head > s.Flushed() {
		runtime.Gosched() // on one processor, so that whoever is about to append shares this flush
	}
	if err := s.health.judgeWrite(errors.Join(s.log.Sync(), s.poolLog.Sync())); err != nil {
		return err
	}
	s.noteFlushed(log)
	s.Arrivals.Save()
	for old := s.flushed.Load(); old < head && !s.flushed.CompareAndSwap(old, head); {
		old = s.flushed.Load()
	}
	return nil
}
