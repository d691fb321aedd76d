package protocol

import (
	"encoding/binary"
	"sort"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// ring holds the newest live claims in order of acceptance. All links share it, and each keeps only a position.
type ring struct {
	// entries holds the positions from first up to end. Its length is a power of two. Positions never repeat.
	entries    []ringEntry
	first, end uint64
	bytes      int
}

type ringEntry struct {
	block claim.Block
	short uint64
	at    time.Time
	source
}

// source is how a live claim came. It is not sent back that way.
type source struct {
	link LinkID
	// copied is set on a second copy from a node in this tree, which sends the claim up itself.
	copied bool
}

// shortID is the start of an id's hash. A collision delays a claim until repair finds it, and does no other harm.
func shortID(id claim.ID) uint64 { return binary.BigEndian.Uint64(id[8:]) }

func (r *ring) at(position uint64) *ringEntry { return &r.entries[position&uint64(len(r.entries)-1)] }

func (r *ring) len() int { return int(r.end - r.first) }

func (r *ring) add(id claim.ID, block claim.Block, from source, now time.Time) {
	if r.len() == len(r.entries) {
		r.resize(max(64, 2*len(r.entries)))
	}
	*r.at(r.end) = ringEntry{block, shortID(id), now, from}
	r.end++
	r.bytes += block.Size()
}

func (r *ring) resize(size int) {
	old := *r
	r.entries = make([]ringEntry, size)
	for position := r.first; position < r.end; position++ {
		*r.at(position) = *old.at(position)
	}
}

func (r *ring) trim(now time.Time) {
	oldest := now.Add(-ringAge)
	for ; r.first < r.end && (r.bytes > ringBytes || r.at(r.first).at.Before(oldest)); r.first++ {
		r.bytes -= r.at(r.first).block.Size()
		*r.at(r.first) = ringEntry{}
	}
	if r.len() < len(r.entries)/8 {
		r.resize(len(r.entries) / 2)
	}
}

// since returns the position of the first claim accepted at or after t.
func (r *ring) since(t time.Time) uint64 {
	return r.first + uint64(sort.Search(r.len(), func(i int) bool { return !r.at(r.first + uint64(i)).at.Before(t) }))
}

// recent returns the short ids of the newest claims.
func (r *ring) recent() []uint64 {
	shorts := make([]uint64, min(r.len(), maxRecent))
	for i := range shorts {
		shorts[i] = r.at(r.end - 1 - uint64(i)).short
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

	// news is set when a child's next wave has more than claims to tell.
	waveDue, news bool
	// hurry is set when the next claims to go on this link are not to wait long.
	hurry bool
	// wavedAt and pushedAt are when claims last went down and up this link.
	wavedAt, pushedAt time.Time
	// offers lists the claims that are yet to be offered.
	offers []wire.Prefix
	// nudgeDue is the Nudge that the peer is owed, if any.
	nudgeDue *wire.Nudge
	nudgedAt time.Time
}

// skip moves l past the entries that are not for it, and reports whether any other comes before limit.
func (r *ring) skip(l *link, limit uint64) bool {
	for ; l.next < limit; l.next++ {
		e := r.at(l.next)
		if e.link == l.id || e.copied && l.role == above {
			continue
		}
		if _, has := l.peerHas[e.short]; !has {
			return true
		}
	}
	return false
}

// take returns l's next frame's worth of due blocks.
func (r *ring) take(l *link) (blocks []claim.Block) {
	for size := 0; size < liveFrameBytes && r.skip(l, l.goal); l.next++ {
		if blocks == nil {
			blocks = make([]claim.Block, 0, l.goal-l.next)
		}
		blocks = append(blocks, r.at(l.next).block)
		size += r.at(l.next).block.Size()
	}
	if r.first > l.replayEnd {
		l.peerHas = nil
	}
	return blocks
}
