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
// is durable, and the manifest durably says so. Callers that wait together share each flush.
func (s *Store) Sync() error {
	err := s.syncLogs()
	if err == nil {
		err = s.flushNotes()
	}
	return err
}

// SyncShared is Sync for claims that another node flushes too. Where Options.NoteMayLag allows, it waits for the log's flush alone,
// and the manifest's follows within a second.
func (s *Store) SyncShared() error {
	mayLag := s.options.NoteMayLag != nil && s.options.NoteMayLag()
	err := s.syncLogs()
	if err == nil && (!mayLag || s.notes.owesPool()) {
		err = s.flushNotes()
	}
	return err
}

// syncLogs flushes the log and the pool, and notes that in the manifest.
func (s *Store) syncLogs() error {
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
	if err := s.noteFlushed(log); err != nil {
		return err
	}
	s.Arrivals.Save()
	for old := s.flushed.Load(); old < head && !s.flushed.CompareAndSwap(old, head); {
		old = s.flushed.Load()
	}
	return nil
}
