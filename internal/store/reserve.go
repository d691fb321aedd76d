package store

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/manifest"
	"tallowreach.example/echomem/internal/pause"
)

// A store of some size keeps a reserve on its disk, and gives it up when the disk
// fills. It then takes no claims until it has the reserve back, so the room serves
// for the records that end the trouble, and for collecting.
//
// It refuses its own node's publishes while it still has headroom, and goes on taking its peers' claims.
// So a lab whose disks fill together stays in step, and answers reads.
const (
	reserveName = "reserve"
	// The reserve grows in pieces, by one for each so many of log. The list of dropped records takes less than that.
	reserveBytes, logPerReserve = 2 << 20, 128
	leastReserved               = 1 << 20 // bytes of log

	// mostInFlight is more than the claims that a lab has accepted and a node in step has yet to take, with their index.
	mostInFlight = 64 << 20

	probeName = "probe.tmp"
	// probeBytes is more than the writer appends at once.
	probeBytes = 2 << 20
	// noRoom is too little for one large claim.
	noRoom = 64 << 10
)

// Full reports whether the disk has no room for publishes. It never waits.
func (s *Store) Full() bool { return s.health.crowded.Load() || s.Unwritable() == ErrFull }

// Roomy reports whether the disk is far from Full.
func (s *Store) Roomy() bool { return s.free() > s.health.headroom()+mostInFlight }

// headroom is the room that neither publishes nor the index's routine merges may take. It is for the index that is still in memory,
// for claims that peers have accepted, and for those that they will accept since their indexes, merged at other moments, are smaller.
func (h *health) headroom() int64 {
	written, owed := h.indexBytes()
	index := written + owed
	return h.reserveWanted() + probeBytes + owed + min((h.logBytes()+index)/4, mostInFlight) + index/20
}

// measureRoom reports whether the disk is crowded.
func (h *health) measureRoom() (crowded bool) {
	crowded = h.hasUnder(h.headroom())
	if crowded != h.crowded.Load() {
		h.setCrowded(crowded)
	}
	return crowded
}

// setCrowded has the manifest say so, so that a restart does not hide it. Its error is passed over: the next claim measures the room again.
func (h *health) setCrowded(crowded bool) {
	h.crowding.Lock()
	defer h.crowding.Unlock()
	h.crowded.Store(crowded)
	if h.manifest.Record().Crowded != crowded {
		_ = h.manifest.Update(func(r *manifest.Record) { r.Crowded = crowded })
	}
}

// recallCrowded measures the room of a store that was crowded when it last ran.
func (h *health) recallCrowded() {
	if h.manifest.Record().Crowded {
		h.crowded.Store(true)
		h.measureRoom()
	}
}

// hasUnder reports whether less than some room is free. It is false for a store that is too small for a reserve, and a disk that cannot say.
func (h *health) hasUnder(bytes int64) bool {
	if h.reserveWanted() == 0 {
		return false
	}
	free, err := h.fs.Free(h.dir)
	return err == nil && free < uint64(bytes)
}

// watchRoom keeps Full true to the disk while nothing is published here. A lab in which all are Full loses a policy's grace,
// so a store that takes no claims becomes so only if it has next to no room.
func (s *Store) watchRoom(ctx context.Context) {
	h, taken := s.health, func() int64 { return s.log.PlainBytes() + s.poolLog.Bytes() }
	for was := taken(); pause.For(ctx, time.Second) == nil; {
		now := taken()
		if now > was || h.crowded.Load() || h.hasUnder(noRoom) {
			h.measureRoom()
		}
		was = now
	}
}

// DiskFilled tells the store that a write beside it found no room. It then acts as if the write had been its own.
func (s *Store) DiskFilled(cause error) { _ = s.health.block(cause) }

// keepReserve makes the reserve, if the store needs one and lacks it.
func (h *health) keepReserve() error {
	h.reserving.Lock()
	defer h.reserving.Unlock()
	if !h.wantsReserve() {
		return nil
	}
	size := h.reserveWanted()
	err := disk.Fill(h.fs, filepath.Join(h.dir, reserveName), size)
	if err != nil {
		size = 0
	}
	h.reserved.Store(size)
	return err
}

// openReserve is keepReserve for a store that is being opened. If the reserve was given up, the disk is full until it has passed a probe.
func (h *health) openReserve() error {
	if names, _ := h.fs.List(h.dir); h.wantsReserve() && !slices.Contains(names, reserveName) {
		return h.probe()
	}
	return h.judgeWrite(h.keepReserve())
}

func (h *health) reserveWanted() int64 {
	if log := h.logBytes(); log >= leastReserved {
		return (1 + log/logPerReserve/reserveBytes) * reserveBytes
	}
	return 0
}

func (h *health) wantsReserve() bool { return h.reserved.Load() < h.reserveWanted() }

func (h *health) giveUpReserve() {
	h.reserving.Lock()
	defer h.reserving.Unlock()
	h.reserved.Store(0)
	_ = h.fs.Remove(filepath.Join(h.dir, reserveName)) // there may be none
}

// tryDisk returns why the disk would not take the writes of a working store, or nil.
func (h *health) tryDisk() error {
	needed := uint64(probeBytes + max(0, h.reserveWanted()-h.reserved.Load()))
	if free, err := h.fs.Free(h.dir); err == nil && free < needed {
		return syscall.ENOSPC // without taking the little that there is
	}
	path := filepath.Join(h.dir, probeName)
	_ = h.fs.Remove(path) // a crash may have left one
	if err := disk.Fill(h.fs, path, probeBytes); err != nil {
		return err
	}
	return errors.Join(h.keepReserve(), h.fs.Remove(path))
}

func (s *Store) indexBytes() (written, owed int64) {
	return s.db.DiskBytes(), s.writer.unflushed.Load() + s.writer.frozen.Load()
}

// logBytes is never too few for a reserve merely because the log has packed well.
func (s *Store) logBytes() int64 {
	return max(s.log.Bytes(), min(s.log.PlainBytes(), leastReserved)) + s.poolLog.Bytes()
}
