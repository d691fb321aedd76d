package store

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/disk"
)

// undoFile exists while dropped claims are left in the log. It says for how long, which starts again with the store.
const undoFile = "undo"

// undoLookGap separates the tries of a reclaim that waits for that.
const undoLookGap = time.Second

var errUndoable = errors.New("dropped claims may yet be wanted back")

// undo is until when drops can be undone. The time is zero if they cannot.
type undo struct {
	mu    sync.Mutex // held throughout an Undo
	until time.Time
	// stands is the last word of SetDropStands.
	stands atomic.Bool
}

func (s *Store) undoPath() string { return filepath.Join(s.options.Dir, undoFile) }

func (s *Store) loadUndo() error {
	content, err := disk.ReadFile(s.options.FS, s.undoPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	length, _ := time.ParseDuration(string(content)) // damage only ends the wait
	s.undo.until = time.Now().Add(length)
	return err
}

// AllowUndo leaves dropped claims in the log for a time, or until the disk is full, and after that until the drop stands.
// Call it before the drop.
func (s *Store) AllowUndo(length time.Duration) error {
	s.undo.mu.Lock()
	defer s.undo.mu.Unlock()
	length = max(length, time.Until(s.undo.until))
	s.undo.until = time.Now().Add(length)
	s.SetDropStands(true)
	return s.health.judgeWrite(disk.WriteAtomic(s.options.FS, s.undoPath(), []byte(length.String())))
}

// SetDropStands says whether the claims that AllowUndo has left in the log are still unwanted. Only then is any of them
// deleted, however full the disk. A store that has just been opened takes them to be wanted.
func (s *Store) SetDropStands(stands bool) { s.undo.stands.Store(stands) }

// mayReclaim returns errUndoable until AllowUndo has run out.
func (s *Store) mayReclaim() error { return s.ifNoUndo(func() {}) }

// ifNoUndo is mayReclaim, and calls fn with mu before it returns nil.
func (s *Store) ifNoUndo(fn func()) error {
	u := &s.undo
	if !u.mu.TryLock() {
		return errUndoable
	}
	defer u.mu.Unlock()
	if !u.until.IsZero() {
		if !u.stands.Load() || time.Now().Before(u.until) && !errors.Is(s.Unwritable(), ErrFull) {
			return errUndoable
		}
		u.until = time.Now() // the first room that comes back does not start the wait again
	}
	fn()
	return nil
}

// reclaimLog asks mayReclaim before each file, and what it has not reached can still be taken back.
func (s *Store) reclaimLog(ctx context.Context) error {
	err := s.mayReclaim()
	if err == nil {
		err = s.health.judgeWrite(s.log.Reclaim(untilUndoable{ctx, s}, s.isSound))
	}
	if err != nil {
		return err
	}
	return s.ifNoUndo(s.endUndo)
}

// untilUndoable is a context for work that polls Err.
type untilUndoable struct {
	context.Context
	store *Store
}

func (c untilUndoable) Err() error { return cmp.Or(c.Context.Err(), c.store.mayReclaim()) }

// endUndo needs mu.
func (s *Store) endUndo() {
	if !s.undo.until.IsZero() {
		s.undo.until = time.Time{}
		_ = s.options.FS.Remove(s.undoPath()) // if it stays, the next start only waits again
	}
}

// Undo accepts again the claims that AllowUndo has left in the log, if any. It may be repeated after an error or a crash.
// No Drop may be committed meanwhile.
func (s *Store) Undo(ctx context.Context) error {
	s.undo.mu.Lock()
	defer s.undo.mu.Unlock()
	if s.undo.until.IsZero() {
		return nil
	}
	if err := errors.Join(s.Settle(), s.readers.awaitEarlier(ctx)); err != nil {
		return err
	}
	// Not before now, since this needs room for a moment, and a disk that fills while the drop stands ends the wait.
	if err := s.compactor.ReclaimIndex(ctx); err != nil && !(compactHost{s}).IsFull(err) {
		return err
	}
	var blocks []claim.Block
	bytes := 0
	ingest := func() error {
		_, err := s.Ingest(blocks, IngestOptions{Copy: true, RefuseMissing: true})
		blocks, bytes = nil, 0
		return err
	}
	take := func(r blocklog.Record) error {
		blocks = append(blocks, claim.Block{Payload: slices.Clone(r.Payload), Signature: r.Signature})
		if bytes += r.Size(); bytes < admitBytes {
			return ctx.Err()
		}
		return ingest()
	}
	err := s.log.Revive(ctx, s.isSound, take, func() error { return errors.Join(ingest(), s.Sync()) })
	if err == nil {
		s.endUndo()
	} else if ctx.Err() == nil {
		err = s.health.judgeWrite(err)
	}
	return err
}

func (s *Store) isSound(r blocklog.Record) bool { return s.checker.isSigned(r.Block) }
