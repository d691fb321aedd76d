package ledger

import (
	"slices"

	"tallowreach.example/echomem/claim"
)

// Brief is what is remembered of a recent claim.
type Brief struct {
	ID    claim.ID
	Stamp uint32
}

const briefsInChunk, leastRecent = 256, 4096

// recent is the briefs of the newest claims, so that whoever keeps up with the
// log learns ids without reading it. It is only appended to, so a copy is a view.
type recent struct {
	first  uint64
	chunks []*[briefsInChunk]Brief
}

func (r *recent) at(seq uint64) Brief {
	i := seq - r.first
	return r.chunks[i/briefsInChunk][i%briefsInChunk]
}

func (r *recent) add(seq uint64, b Brief) {
	i := seq - r.first
	if i%briefsInChunk == 0 {
		r.chunks = append(r.chunks, new([briefsInChunk]Brief))
	}
	r.chunks[i/briefsInChunk][i%briefsInChunk] = b
}

// forget drops whole chunks below a seq.
func (r *recent) forget(below uint64) {
	if below >= r.first+briefsInChunk {
		n := (below - r.first) / briefsInChunk
		r.first, r.chunks = r.first+n*briefsInChunk, slices.Clone(r.chunks[n:])
	}
}

// RecentIDs appends the ids from one seq up to another, or none if any of them has been forgotten.
func (t *Tip) RecentIDs(dst []claim.ID, from, to uint64) []claim.ID {
	if from < t.recent.first || to > t.Head.Claims {
		return dst
	}
	for seq := from; seq < to; seq++ {
		dst = append(dst, t.recent.at(seq).ID)
	}
	return dst
}
