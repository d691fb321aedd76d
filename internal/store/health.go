package store

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"

	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/index"
	"tallowreach.example/echomem/internal/lineage"
	"tallowreach.example/echomem/internal/manifest"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/pool"
)

// Errors of the store as a whole.
var (
	// ErrUnwritable matches every reason why the disk takes no writes, ErrFull too. Reads go on.
	ErrUnwritable = errors.New("the disk cannot be written")
	ErrFull       = error(fullError{})
	ErrFailed     = errors.New("the store is out of service")
)

var (
	errClosed   = errors.New("closed")
	errNoInodes = fmt.Errorf("%w: its file system is out of inodes; delete other programs' small files there", ErrUnwritable)
)

// FullRemedy says what frees a full disk.
const FullRemedy = "give it room, or have it delete old claims for good with `echomem retain --now`"

type fullError struct{}

func (fullError) Error() string        { return "the disk is full; " + FullRemedy }
func (fullError) Is(target error) bool { return target == ErrUnwritable }

// Failed is closed when the store finds damage that it cannot mend, fails to flush a disk that is
// neither full nor read-only, or is closed. Every call then gives ErrFailed. Close the
// store and open it again, which rebuilds what it can, and catch up from peers.
func (s *Store) Failed() <-chan struct{} { return s.health.failed }

// Err returns nil, or ErrFailed with its cause.
func (s *Store) Err() error { return s.health.err() }

// Unwritable returns nil, or why the disk takes no writes. The store tries it
// each second, so this ends by itself when the cause does.
func (s *Store) Unwritable() error {
	if reason := s.health.unwritable.Load(); reason != nil {
		return *reason
	}
	return nil
}

// Writable returns nil if the store is in service and its disk takes writes, or else the reason.
func (s *Store) Writable() error { return cmp.Or(s.Err(), s.Unwritable()) }

// health is whether a store can be trusted, and whether it can write.
type health struct {
	fs       disk.FS
	dir      string
	log      *slog.Logger
	changed  func()
	manifest *manifest.Manifest

	failOnce sync.Once
	failed   chan struct{}
	failure  error // set before failed is closed

	unwritable atomic.Pointer[error]
	// lostFlush is set once a flush has failed. What the disk holds is then
	// unknown, so the store writes no more until it has been opened again.
	lostFlush atomic.Pointer[error]
	wantProbe chan struct{}

	logBytes func() int64
	// indexBytes returns the index's size on the disk, and about what its next commits will add.
	indexBytes func() (written, owed int64)
	reserving  sync.Mutex
	reserved   atomic.Int64 // bytes
	// crowded is set while the disk has too little room for publishes. It changes under crowding.
	crowded  atomic.Bool
	crowding sync.Mutex

	probing sync.Mutex
}

func newHealth(o Options, m *manifest.Manifest, changed func(), logBytes func() int64, indexBytes func() (written, owed int64)) *health {
	return &health{
		fs: o.FS, dir: o.Dir, log: o.Log, manifest: m, changed: changed, logBytes: logBytes, indexBytes: indexBytes,
		failed: make(chan struct{}), wantProbe: make(chan struct{}, 1),
	}
}

func (h *health) err() error {
	select {
	case <-h.failed:
		return h.failure
	default:
		return nil
	}
}

// writeErr returns why no write may be tried, or nil.
func (h *health) writeErr() error {
	if err := h.err(); err != nil || h.lostFlush.Load() == nil {
		return err
	}
	if reason := h.unwritable.Load(); reason != nil {
		return *reason
	}
	return h.fail(*h.lostFlush.Load())
}

func (h *health) fail(cause error) error {
	h.failOnce.Do(func() {
		h.failure = fmt.Errorf("%w: %w", ErrFailed, cause)
		close(h.failed)
		h.changed()
	})
	return h.failure
}

// needsRebuild reports whether the index can no longer be trusted to match the log.
func needsRebuild(err error) bool {
	return errors.Is(err, index.ErrCorrupt) || errors.Is(err, blocklog.ErrDamaged) ||
		errors.Is(err, lineage.ErrMalformed) || errors.Is(err, ledger.ErrInconsistent) || errors.Is(err, errBloated)
}

// judgeRead takes the store out of service if err shows that it cannot be trusted.
func (h *health) judgeRead(err error) error {
	if needsRebuild(err) && !errors.Is(err, ErrMending) || errors.Is(err, pool.ErrDamaged) {
		return h.fail(err)
	}
	return err
}

// judgeWrite also notes an error that shows that the disk takes no writes.
func (h *health) judgeWrite(err error) error {
	if err = h.judgeRead(err); err == nil || errors.Is(err, ErrFailed) {
		return err
	}
	if errors.Is(err, blocklog.ErrSync) {
		_ = h.block(err)
		if h.lostFlush.CompareAndSwap(nil, new(err)) {
			_ = h.probe() // writeErr has the outcome
		}
		return h.writeErr()
	}
	if disk.IsUnwritable(err) {
		return h.block(err)
	}
	return err
}

func (h *health) block(cause error) error {
	reason := ErrFull
	if !disk.IsFull(cause) {
		reason = fmt.Errorf("%w: %v", ErrUnwritable, disk.Cause(cause))
	} else {
		if disk.OutOfInodes(h.dir) { // a drop would free few, since the store's files are large
			reason = errNoInodes
		}
		h.giveUpReserve()
	}
	if old := h.unwritable.Swap(&reason); old == nil || (*old).Error() != reason.Error() {
		h.log.Error("the store cannot write, and will keep trying", "cause", cause)
		h.changed()
		signal(h.wantProbe)
	}
	return reason
}

// probe tries a disk that has taken no writes.
func (h *health) probe() error {
	h.probing.Lock()
	defer h.probing.Unlock()
	err := h.tryDisk()
	// After a lost flush, reads go on only while the disk is one that opening again could not help.
	if lost := h.lostFlush.Load(); lost != nil && !disk.IsFull(err) && !errors.Is(err, syscall.EROFS) {
		return h.fail(*lost)
	}
	if err != nil {
		return h.block(err)
	}
	return nil
}

func (h *health) unblock() error {
	was := h.unwritable.Swap(nil)
	if lost := h.lostFlush.Load(); lost != nil { // since the probe
		return h.fail(*lost)
	}
	if was != nil {
		h.log.Info("the store can write again")
		h.changed()
	}
	return nil
}

// resumeWrites ends a time without writes, if the disk now takes a probe and any checkpoint that it refused.
func (s *Store) resumeWrites() error {
	s.resuming.Lock()
	defer s.resuming.Unlock()
	if s.Unwritable() == nil {
		if err := s.health.judgeWrite(s.health.keepReserve()); err != nil || !s.checkpoints.failed.Load() {
			return err
		}
	}
	if err := s.health.probe(); err != nil {
		return err
	}
	if s.checkpoints.failed.Load() {
		if err := s.checkpoints.take(); err != nil {
			return err
		}
	}
	return s.health.unblock()
}
