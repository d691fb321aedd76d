package protocol

import (
	"encoding/binary"
	"slices"
	"sort"
	"time"

	"tallowreach.example/echomem/claim"
)

// ring holds the newest live claims in order of acceptance. All links share it, and each keeps only a position.
type ring struct {
	entries []ringEntry
	// first is the position of entries[0]. Positions never repeat.
	first uint64
	bytes int
}

type ringEntry struct {
	block claim.Block
	short uint64
	from  LinkID
	at    time.Time
}

// shortID is the start of an id's hash. A collision delays a claim until repair finds it, and does no other harm.
func shortID(id claim.ID) uint64 { return binary.BigEndian.Uint64(id[8:]) }

func (r *ring) end() uint64 { return r.first + uint64(len(r.entries)) }

// add copies the payload, which may be a small part of a large frame.
func (r *ring) add(id claim.ID, block claim.Block, from LinkID, now time.Time) {
	block.Payload = slices.Clone(block.Payload)
	r.entries = append(r.entries, ringEntry{block, shortID(id), from, now})
	r.bytes += block.Size()
}

func (r *ring) trim(now time.Time) {
	oldest, n := now.Add(-ringAge), 0
	for ; n < len(r.entries) && (r.bytes > ringBytes || r.entries[n].at.Before(oldest)); n++ {
		r.bytes -= r.entries[n].block.Size()
	}
	clear(r.entries[:n])
	r.entries, r.first = r.entries[n:], r.first+uint64(n)
}

// since returns the position of the first claim accepted at or after t.
func (r *ring) since(t time.Time) uint64 {
	return r.first + uint64(sort.Search(len(r.entries), func(i int) bool { return !r.entries[i].at.Before(t) }))
}

// recent returns the short ids of the newest claims.
func (r *ring) recent() []uint64 {
	entries := r.entries[max(0, len(r.entries)-maxRecent):]
	shorts := make([]uint64, len(entries))
	for i := range entries {
		shorts[i] = entries[i].short
	}
	return shorts
}

// liveCursor is a tree link's place in the ring.
type liveCursor struct {
	// Entries from next up to goal are due.
	next, goal uint64
	// peerHas holds the short ids that the peer listed as the link began, until the ring has moved past replayEnd.
	peerHas   map[uint64]struct{}
	replayEnd uint64

	waveDue bool
	// nudgeDue is set when the peer is to pull claims up to clock nudgeNewest.
	nudgeDue    bool
	nudgeNewest uint64
	nudgedAt    time.Time
}

// take returns the next frame's worth of due blocks, less those that came by link or that its peer has.
func (r *ring) take(c *liveCursor, link LinkID) (blocks []claim.Block) {
	for size := 0; c.next < c.goal && size < liveFrameBytes; c.next++ {
		e := &r.entries[c.next-r.first]
		if _, has := c.peerHas[e.short]; has || e.from == link {
			continue
		}
		if blocks == nil {
			blocks = make([]claim.Block, 0, c.goal-c.next)
		}
		blocks = append(blocks, e.block)
		size += e.block.Size()
	}
	if r.first > c.replayEnd {
		c.peerHas = nil
	}
	return blocks
}
