package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/disk"
)

// undoFile exists while dropped claims are left in the log. It says for how long, which starts again with the store, and gives the floor, the policy, the ceiling, the grace, and the grace by which it was timed.
const undoFile = "undo"

// undoLookGap separates the tries of a reclaim that waits for that.
const undoLookGap = time.Second

// crowdedFor is how long a disk must stay full to end the wait.
const crowdedFor = 30 * time.Second

// indexPerClaim is about the least that a claim adds to the index, in bytes.
const indexPerClaim = 128

var errUndoable = errors.New("dropped claims may yet be wanted back")

// undo is until when drops can be undone. The time is zero if they cannot.
type undo struct {
	mu    sync.Mutex // held throughout an Undo
	until time.Time
	// The disk has been full, with the store's room under floor or its intake over ceiling, since crowdedAt.
	floor, ceiling int64
	crowdedAt      time.Time
	// policy is the one that the drop was made for, and grace is that policy's. The next are as NotePolicy has left them.
	grace                  atomic.Int64
	nextGrace              time.Duration
	policy                 atomic.Uint64
	nextPolicy             uint64
	nextFloor, nextCeiling int64
	// latestGrace is the last word of SetGrace, and timedBy what that was as until was set.
	latestGrace atomic.Int64
	timedBy     int64
	// possible is set while until is, stands is the last word of SetDropStands, and insisted is set by InsistOnDrop.
	possible, stands, insisted atomic.Bool
}

func (s *Store) undoPath() string { return filepath.Join(s.options.Dir, undoFile) }

func (s *Store) loadUndo() error {
	content, err := disk.ReadFile(s.options.FS, s.undoPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var wait string
	var policy uint64
	grace := int64(math.MaxInt64)
	s.undo.ceiling, s.undo.timedBy = math.MaxInt64, math.MaxInt64
	_, _ = fmt.Sscan(string(content), &wait, &s.undo.floor, &policy, &s.undo.ceiling, &grace, &s.undo.timedBy)
	s.undo.grace.Store(grace)
	s.undo.policy.Store(policy)
	length, _ := time.ParseDuration(wait) // damage only ends the wait
	s.undo.until = time.Now().Add(length)
	s.undo.possible.Store(true)
	return err
}

// room returns the disk's free bytes, and those together with all that a drop writes to. So only claims and other programs lessen the second.
func (s *Store) room() (free, room int64) {
	s.health.reserving.Lock()
	defer s.health.reserving.Unlock()
	o := &s.options
	before, _ := o.FS.Free(o.Dir) // a disk that cannot say has none
	own := disk.BytesIn(o.FS, filepath.Join(o.Dir, indexDir)) + disk.BytesIn(o.FS, filepath.Join(o.Dir, logDir)) - s.log.Bytes()
	after, _ := o.FS.Free(o.Dir)
	free = int64(min(before, after, math.MaxInt64/2))
	return free, free + own + s.health.reserved.Load()
}

// intake grows by the bytes that claims take, their index included. No drop adds to it, and room that is given does not hide it.
func (s *Store) intake() int64 { return s.log.Bytes() + indexPerClaim*int64(s.Head()) }

// limits returns the room and the intake once a real share of what is now free has gone.
func (s *Store) limits() (floor, ceiling int64) {
	free, room := s.room()
	share := max(reserveBytes, min(free/4, s.health.reserveWanted()))
	return room - share, s.intake() + share
}

// NotePolicy names the policy of the next AllowUndo, and has that count from now the room that claims and other programs take.
func (s *Store) NotePolicy(policy uint64, grace time.Duration) {
	s.undo.mu.Lock()
	defer s.undo.mu.Unlock()
	s.undo.nextPolicy, s.undo.nextGrace = policy, grace
	s.undo.nextFloor, s.undo.nextCeiling = s.limits()
}

// AllowUndo leaves dropped claims in the log for a time, or until their room is needed, and after that until the drop stands.
// Call it before the drop.
func (s *Store) AllowUndo(length time.Duration) error {
	s.undo.mu.Lock()
	defer s.undo.mu.Unlock()
	floor, ceiling := s.limits()
	floor, ceiling = max(floor, s.undo.nextFloor), min(ceiling, cmp.Or(s.undo.nextCeiling, ceiling))
	length = max(length, time.Until(s.undo.until.Add(s.undo.longer())))
	s.undo.timedBy = s.undo.latestGrace.Load()
	s.undo.until, s.undo.floor, s.undo.ceiling, s.undo.crowdedAt = time.Now().Add(length), floor, ceiling, time.Time{}
	s.undo.policy.Store(s.undo.nextPolicy)
	s.undo.grace.Store(int64(s.undo.nextGrace))
	s.undo.insisted.Store(false)
	s.undo.possible.Store(true)
	s.SetDropStands(true)
	content := fmt.Append(nil, length, " ", floor, s.undo.nextPolicy, ceiling, int64(s.undo.nextGrace), s.undo.timedBy)
	return s.health.judgeWrite(disk.WriteAtomic(s.options.FS, s.undoPath(), content))
}

// CanUndo reports whether the log may have claims for Undo to take back. It never waits.
func (s *Store) CanUndo() bool { return s.undo.possible.Load() }

// KeepsDropped is CanUndo, but for a drop that took nothing.
func (s *Store) KeepsDropped() bool { return s.CanUndo() && s.compactor.Owes() }

// InsistOnDrop has a full disk end the present wait at once, whatever has filled it, unless the wait is for that very policy,
// or for one with a shorter grace.
func (s *Store) InsistOnDrop(policy uint64, grace time.Duration) {
	s.undo.insisted.Store(policy != s.undo.policy.Load() && int64(grace) <= s.undo.grace.Load())
}

// needsRoom reports whether a full disk ends the wait. One that the drop has filled does not, nor one that is full for a moment. It needs mu.
func (s *Store) needsRoom() bool {
	u := &s.undo
	if !errors.Is(s.Unwritable(), ErrFull) {
		u.crowdedAt = time.Time{}
		return false
	}
	if _, room := s.room(); room >= u.floor && s.intake() <= u.ceiling {
		u.crowdedAt = time.Time{}
	} else if u.crowdedAt.IsZero() {
		u.crowdedAt = time.Now()
	}
	return u.insisted.Load() || !u.crowdedAt.IsZero() && time.Since(u.crowdedAt) >= crowdedFor
}

// SetDropStands says whether the claims that AllowUndo has left in the log are still unwanted. Only then is any of them
// deleted, however full the disk. A store that has just been opened takes them to be wanted.
func (s *Store) SetDropStands(stands bool) { s.undo.stands.Store(stands) }

// SetGrace gives the latest policy's. Call it before SetDropStands.
func (s *Store) SetGrace(grace time.Duration) { s.undo.latestGrace.Store(int64(grace)) }

// longer returns how much the grace has grown since the wait was timed. It needs mu.
func (u *undo) longer() time.Duration { return time.Duration(max(0, u.latestGrace.Load()-u.timedBy)) }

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
		stands, longer := u.stands.Load(), u.longer()
		if !stands || time.Now().Before(u.until.Add(longer)) && !s.needsRoom() {
			return errUndoable
		}
		u.until = time.Now().Add(-longer) // the first room that comes back does not start the wait again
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
		s.undo.possible.Store(false)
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
	// Not before now, since this needs room for a moment, and the node takes no claims if the disk fills.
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
