package store

import (
	"encoding/binary"
	"errors"
	"fmt"

	"tallowreach.example/echomem/internal/blocklog"
)

// head is where the index stands. It is committed with the index.
type head struct {
	claims, findings uint32
	stamp            uint32            // of the last claim's record
	end              blocklog.Position // of the last claim's record
}

// indexVersion changes with the layout of any table or column. Another version is rebuilt.
const indexVersion = 2

// meta returns what is committed with the index: its version, the head and the salt.
func (s *Store) meta() []byte {
	h := &s.head
	b := appendUvarints(nil, indexVersion, uint64(h.claims), uint64(h.findings), uint64(h.stamp), uint64(h.end))
	return append(b, s.ix.salt[:]...)
}

// loadHead reads the head, and checks that the index was made from this log.
func (s *Store) loadHead() error {
	meta := s.ix.db.Meta()
	if len(meta) == 0 {
		return nil
	}
	if version, _ := binary.Uvarint(meta); version != indexVersion {
		return fmt.Errorf("%w: its version is %d, not %d", errInconsistent, version, indexVersion)
	}
	var version, claims, findings, stamp, end uint64
	saltAt := max(len(meta)-len(s.ix.salt), 0)
	if err := readUvarints(meta[:saltAt], &version, &claims, &findings, &stamp, &end); err != nil {
		return err
	}
	s.ix.salt = findingSalt(meta[saltAt:])
	s.head = head{uint32(claims), uint32(findings), uint32(stamp), blocklog.Position(end)}
	s.recent.first = s.head.claims
	s.claimsAtCheckpoint.Store(s.head.claims)
	found, err := s.view().stampBefore(s.head.claims)
	if err == nil && found != s.head.stamp {
		err = fmt.Errorf("%w: it was made from another log", errInconsistent)
	}
	return err
}

// The index is committed when its writes take so much memory, or when so much log
// would have to be replayed after a crash. Larger commits cost less for each
// claim, so the memory grows with the store, less what the pool has taken.
const (
	checkpointBytesPerClaim = 32
	leastCheckpointBytes    = 2 << 20
	mostCheckpointBytes     = 16 << 20
	mostUncoveredLog        = 256 << 20

	// Ingest waits for a checkpoint that is this many times overdue.
	overdue = 3
)

// checkpointDue reports whether that many checkpoints' worth has gathered. The caller holds the lock.
func (s *Store) checkpointDue(times int) bool {
	limit := s.options.checkpointBytes
	if limit == 0 {
		limit = checkpointBytesPerClaim*int(s.head.claims) - poolSlotBytes*int(s.pool.slots)
		limit = min(max(limit, leastCheckpointBytes), mostCheckpointBytes)
	}
	return s.ix.db.Unflushed() >= times*limit || s.uncovered >= times*mostUncoveredLog
}

// checkpoint commits the index, after the log that it covers.
func (s *Store) checkpoint() error {
	s.checkpointMu.Lock()
	defer s.checkpointMu.Unlock()
	var commit func() error
	err := s.write(func() error {
		if err := s.refreshRanges(); err != nil {
			return err
		}
		commit, s.uncovered = s.ix.db.Freeze(s.meta()), 0
		s.claimsAtCheckpoint.Store(s.head.claims)
		return nil
	})
	if err == nil {
		err = s.Sync()
	}
	if err == nil {
		err = s.judge(commit())
	}
	s.uncommitted.Store(err != nil)
	if err != nil && !errors.Is(err, ErrFull) {
		return s.fail(err)
	}
	return err
}

// makeRoom keeps the index's memory bounded when checkpoints lag or fail.
func (s *Store) makeRoom() error {
	s.mu.RLock()
	late := s.Err() == nil && s.checkpointDue(overdue)
	s.mu.RUnlock()
	if s.uncommitted.Load() {
		return ErrFull // until the worker's next try succeeds
	}
	if !late {
		return nil
	}
	err := s.checkpoint()
	if err != nil {
		signal(s.wantCheckpoint)
	}
	return err
}
