package blocklog

import (
	"math/rand/v2"
	"sync/atomic"
)

const (
	// Zeros are written about this far ahead, in pieces that keep the system's pages small, since a flush goes over a whole page.
	zeroStretch, zeroPiece = 512 << 10, 16 << 10
	// They are worth writing everything twice for if a stretch has had so many flushes.
	leastFlushes = 8
)

var zeros [zeroPiece]byte

// runway keeps zeros ahead of a log that is flushed often. A flush then overwrites blocks that the
// file has, and need not allocate any or record a new length. Recover cuts zeros off like any torn tail.
type runway struct {
	flushes atomic.Int64 // since decided
	written int64        // bytes of records since then
	wanted  bool
	end     int64 // of the zeros in the last segment, or 0
}

// extend follows an append of some bytes. It writes nothing past limit, and gives up quietly on any error.
func (r *runway) extend(s *segment, bytes, limit int64) {
	if r.written += bytes; r.written >= zeroStretch {
		r.wanted, r.written = r.flushes.Swap(0)*zeroStretch >= leastFlushes*r.written, 0
	}
	size := s.size.Load()
	if !r.wanted || r.end-size >= zeroStretch/4 {
		return
	}
	// Nodes take the same claims, and those on one disk would else all write their zeros at once.
	ahead := zeroStretch/2 + rand.Int64N(zeroStretch)
	for at, to := max(r.end, size), min((size+ahead)&^(zeroPiece-1), limit); at < to && r.wanted; at = r.end {
		r.end = min(at&^(zeroPiece-1)+zeroPiece, to)
		_, err := s.file.WriteAt(zeros[:r.end-at], at)
		r.wanted = err == nil
	}
}

// cut takes away the zeros that are left. If it cannot, they only take room.
func (r *runway) cut(s *segment) {
	if r.end > 0 && r.end > s.size.Load() {
		_ = s.file.Truncate(s.size.Load())
	}
	r.end = 0
}
