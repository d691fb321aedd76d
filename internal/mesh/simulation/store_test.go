package simulation

import (
	"encoding/binary"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/reconcile"
	"tallowreach.example/echomem/internal/store"
)

// memStore is a store whose blocks are indexes into the world's list of claims.
type memStore struct {
	w       *world
	ids     *reconcile.Memory
	log     []int32 // in order of acceptance
	place   []int32 // for each claim, its place in log from 1, or 0
	flushed int     // how much of log would survive a power cut
	pool    []int32
	full    bool

	onAccept func(store.Acceptance)
}

func newStore(w *world, log []int32) *memStore {
	s := &memStore{w: w, ids: reconcile.NewMemory()}
	for _, c := range log {
		s.append(c)
	}
	s.flushed = len(log)
	return s
}

func (s *memStore) holds(c int32) bool { return int(c) < len(s.place) && s.place[c] > 0 }

func (s *memStore) durable(c int32) bool { return s.holds(c) && int(s.place[c]) <= s.flushed }

func (s *memStore) append(c int32) {
	for int(c) >= len(s.place) {
		s.place = append(s.place, 0)
	}
	s.log = append(s.log, c)
	s.place[c] = int32(len(s.log))
	s.ids.Insert(s.w.claims[c].id)
}

func (s *memStore) missing(c int32) (ids []claim.ID) {
	for _, parent := range s.w.claims[c].parents {
		if !s.holds(parent) {
			ids = append(ids, s.w.claims[parent].id)
		}
	}
	return ids
}

func (s *memStore) accept(c int32, news *store.Acceptance) {
	s.append(c)
	news.IDs, news.Blocks = append(news.IDs, s.w.claims[c].id), append(news.Blocks, s.w.claims[c].block)
}

func (s *memStore) Ingest(blocks []claim.Block, o store.IngestOptions) ([]store.Result, error) {
	results, news := make([]store.Result, len(blocks)), store.Acceptance{Tag: o.Tag}
	for i, b := range blocks {
		c := int32(binary.BigEndian.Uint32(b.Payload))
		r := store.Result{ID: s.w.claims[c].id, Missing: s.missing(c)}
		switch {
		case s.holds(c):
			r.Status = store.Duplicate
		case s.full:
			return nil, store.ErrFull
		case len(r.Missing) > 0:
			if r.Status = store.Pending; !slices.Contains(s.pool, c) {
				s.pool = append(s.pool, c)
			}
		default:
			r.Status = store.Accepted
			s.accept(c, &news)
		}
		results[i] = r
	}
	if len(news.IDs) > 0 {
		s.onAccept(news)
		s.release()
	}
	return results, nil
}

// release needs one pass, because a claim's index is above its parents'.
func (s *memStore) release() {
	news := store.Acceptance{Tag: store.Released{}}
	slices.Sort(s.pool)
	s.pool = slices.DeleteFunc(s.pool, func(c int32) bool {
		if !s.holds(c) && len(s.missing(c)) == 0 {
			s.accept(c, &news)
		}
		return s.holds(c)
	})
	if len(news.IDs) > 0 {
		s.onAccept(news)
	}
}

func (s *memStore) Sync() error {
	s.flushed = len(s.log)
	return nil
}

func (s *memStore) Has(id claim.ID) (bool, error) { return s.ids.Has(id), nil }

func (s *memStore) Blocks(ids []claim.ID, maxBytes int) (blocks []claim.Block, consumed int, err error) {
	const usualBlockBytes = 700
	ids = ids[:min(len(ids), maxBytes/usualBlockBytes)]
	for _, id := range ids {
		if s.ids.Has(id) {
			blocks = append(blocks, s.w.claims[s.w.byID[id]].block)
		}
	}
	return blocks, len(ids), nil
}

func (s *memStore) IDs(after claim.ID, limit int) (ids []claim.ID, err error) {
	err = s.ids.ScanIDs(after, func(id claim.ID) bool {
		if id != after {
			ids = append(ids, id)
		}
		return len(ids) < limit
	})
	return ids, err
}

func (s *memStore) Wanted(limit int) (ids []claim.ID) {
	for _, c := range s.pool {
		ids = append(ids, s.missing(c)...)
	}
	return ids[:min(len(ids), limit)]
}

func (s *memStore) WithRanges(fn func(*reconcile.Tree) error) error { return fn(s.ids.Tree()) }
