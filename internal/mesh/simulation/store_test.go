package simulation

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sort"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/pack"
	"tallowreach.example/echomem/internal/reconcile"
	"tallowreach.example/echomem/internal/retention"
	"tallowreach.example/echomem/internal/store"
)

// usualBlockBytes is what a block is taken to weigh.
const usualBlockBytes = 700

// memStore is a store whose blocks are indexes into the world's list of claims.
type memStore struct {
	node    *node
	ids     *reconcile.Memory
	log     []int32 // in order of acceptance
	place   []int32 // for each claim, its place in log from 1, or 0
	runs    []store.Run
	flushed int // how much of log would survive a power cut
	pool    map[int32]uint64
	waiters map[int32][]int32
	full    bool
	// frames has the claims that are stored packed, and dictionaries those that the store holds.
	frames       map[int32]pack.Frame
	dictionaries wire.Dictionaries
	// reads counts the calls of ReadFrames.
	reads int
	// syncs counts those of SyncShared.
	syncs int
	// ingested counts blocks, repeated those that were held already, pooled those that had to wait, and served those read for pulls.
	ingested, repeated, pooled, served int
	// folded is the position up to which the nodes of ids are known to count claims.
	folded uint64
	// cut is the node's, and adopted the pending claims that it keeps for good.
	cut retention.Cut
	// announced is the cut in its manifest.
	announced retention.Cut
	adopted   map[int32]bool
	// waited lists those of its own that it has accepted after a wait.
	waited []int32
	// laterErr, if set, is what a full store gives when it is tried again.
	laterErr error
	// These, if set, fail the next call of PendingIDs, and of ScanPool.
	listErr, scanErr error
}

func newStore(n *node, log []int32) *memStore {
	s := &memStore{node: n, ids: reconcile.NewMemory(), pool: map[int32]uint64{}, waiters: map[int32][]int32{}, adopted: map[int32]bool{}, frames: map[int32]pack.Frame{}}
	for _, c := range log {
		s.append(c)
	}
	s.flushed = len(log)
	return s
}

func (s *memStore) claim(c int32) *simClaim { return &s.node.w.claims[c] }

func (s *memStore) holds(c int32) bool { return int(c) < len(s.place) && s.place[c] > 0 }

func (s *memStore) waits(c int32) bool {
	_, waits := s.pool[c]
	return waits
}

func (s *memStore) durable(c int32) bool { return s.holds(c) && int(s.place[c]) <= s.flushed }

func (s *memStore) append(c int32) {
	for int(c) >= len(s.place) {
		s.place = append(s.place, 0)
	}
	s.log = append(s.log, c)
	if c == dropped {
		return
	}
	s.place[c] = int32(len(s.log))
	s.ids.Insert(s.claim(c).id)
}

func (s *memStore) missing(c int32) (parents []int32) {
	for _, parent := range s.claim(c).parents {
		if !s.holds(parent) {
			parents = append(parents, parent)
		}
	}
	return parents
}

// accept appends a claim, and all that waited only for it. Runs that the mesh has seen stay as they are.
func (s *memStore) accept(c int32, source uint64, seen int) {
	s.append(c)
	if s.waits(c) && !s.cached(c) {
		s.waited = append(s.waited, c)
	}
	delete(s.pool, c)
	s.node.w.noteAccepted(s.node, c)
	if last := len(s.runs) - 1; last >= seen && s.runs[last].Source == source && s.runs[last].Bytes < 1<<20 {
		s.runs[last].To, s.runs[last].Bytes = s.Head(), s.runs[last].Bytes+usualBlockBytes
	} else {
		s.runs = append(s.runs, store.Run{From: s.Head() - 1, To: s.Head(), Source: source, Bytes: usualBlockBytes})
	}
	waiters := s.waiters[c]
	delete(s.waiters, c)
	for _, waiter := range waiters {
		if s.waits(waiter) && len(s.missing(waiter)) == 0 {
			s.accept(waiter, s.pool[waiter], seen)
		}
	}
}

func (s *memStore) hold(c int32, source uint64) {
	if !s.waits(c) {
		s.pool[c] = source
		s.pooled++
		for _, parent := range s.missing(c) {
			s.waiters[parent] = append(s.waiters[parent], c)
		}
	}
}

func (s *memStore) Ingest(blocks []claim.Block, o store.IngestOptions) ([]store.Result, error) {
	results, seen := make([]store.Result, len(blocks)), len(s.runs)
	s.ingested += len(blocks)
	codes := pack.CodesOf(o.Frames, blocks)
	for i, b := range blocks {
		c := int32(binary.BigEndian.Uint32(b.Payload))
		r := store.Result{ID: s.claim(c).id}
		for _, parent := range s.missing(c) {
			r.Missing = append(r.Missing, s.claim(parent).id)
		}
		switch {
		case s.holds(c):
			r.Status, r.Seq = store.Duplicate, uint64(s.place[c]-1)
			s.repeated++
		case s.full:
			return nil, store.ErrFull
		case o.Admit != nil && !o.Admit(r.ID.Clock()):
			r.Status, r.Err = store.Refused, store.ErrNotAdmitted
		case len(r.Missing) > 0 && o.RefuseMissing:
			r.Status, r.Err = store.Refused, store.ErrMissingParents
		case len(r.Missing) > 0 && !s.waits(c) && s.node.poolRoom > 0 && len(s.pool) >= s.node.poolRoom:
			r.Status, r.Err = store.Refused, store.ErrPoolFull
		case len(r.Missing) > 0:
			r.Status = store.Pending
			s.hold(c, o.Source)
		default:
			r.Status, r.Seq = store.Accepted, s.Head()
			s.accept(c, o.Source, seen)
			if codes != nil {
				s.keepPacked(c, codes[i])
			}
		}
		results[i] = r
	}
	return results, nil
}

func (s *memStore) SyncShared() error {
	s.flushed, s.syncs = len(s.log), s.syncs+1
	return nil
}

func (s *memStore) Writable() error {
	if s.full {
		return cmp.Or(s.laterErr, store.ErrFull)
	}
	return nil
}

func (s *memStore) Head() uint64 { return uint64(len(s.log)) }

func (s *memStore) Runs(dst []store.Run, from uint64) []store.Run {
	return append(dst, s.runs[sort.Search(len(s.runs), func(i int) bool { return s.runs[i].From >= from }):]...)
}

func (s *memStore) RecentIDs(dst []claim.ID, from, to uint64) []claim.ID {
	for _, c := range s.log[from:to] {
		dst = append(dst, s.claim(c).id)
	}
	return dst
}

func (s *memStore) Verify(blocks []claim.Block) (*store.Checked, []store.Result) {
	results := make([]store.Result, len(blocks))
	for i, b := range blocks {
		results[i].ID = s.claim(int32(binary.BigEndian.Uint32(b.Payload))).id
	}
	return nil, results
}

func (s *memStore) Held(ids []claim.ID) ([]store.Status, error) {
	held := make([]store.Status, len(ids))
	for i, id := range ids {
		if c, known := s.node.w.byID[id]; known && s.holds(c) {
			held[i] = store.Accepted
		} else if known && s.waits(c) {
			held[i] = store.Pending
		}
	}
	return held, nil
}

func (s *memStore) AnyBlocks(ids []claim.ID, maxBytes int) (blocks []claim.Block, consumed int, err error) {
	ids = ids[:min(len(ids), maxBytes/(usualBlockBytes+s.node.w.padding))]
	for _, id := range ids {
		if c, known := s.node.w.byID[id]; known && (s.holds(c) || s.waits(c)) {
			blocks = append(blocks, s.claim(c).block)
		}
	}
	return blocks, len(ids), nil
}

func (s *memStore) PendingIDs() (lasting, cached []claim.ID, err error) {
	if err, s.listErr = s.listErr, nil; err != nil {
		return nil, nil, err
	}
	for _, c := range slices.Sorted(maps.Keys(s.pool)) {
		if s.cached(c) {
			cached = append(cached, s.claim(c).id)
		} else {
			lasting = append(lasting, s.claim(c).id)
		}
	}
	return lasting, cached, nil
}

func (s *memStore) Waiting() int { return len(s.pool) }

func (s *memStore) ScanPool(from uint32, visit func(store.Pooled) bool) (next uint32, err error) {
	if err, s.scanErr = s.scanErr, nil; err != nil {
		return 0, err
	}
	for _, c := range slices.Sorted(maps.Keys(s.pool)) {
		sc := s.claim(c)
		if name := sc.publisher.peer.Name; uint32(c) >= from && !visit(store.Pooled{ID: sc.id, Block: sc.block, Origin: name, Node: name, Copy: s.cached(c)}) {
			return uint32(c) + 1, nil
		}
	}
	return 0, nil
}

func (s *memStore) cached(c int32) bool { return s.claim(c).publisher != s.node && !s.adopted[c] }

func (s *memStore) Locate(prefixes []wire.Prefix, _ int) (positions []uint64, err error) {
	for _, prefix := range prefixes {
		var first claim.ID
		copy(first[:], prefix[:])
		s.node.w.must(s.ids.ScanIDs(first, func(id claim.ID) bool {
			if wire.PrefixOf(id) == prefix {
				positions = append(positions, uint64(s.place[s.node.w.byID[id]]-1))
			}
			return wire.PrefixOf(id) == prefix
		}))
	}
	slices.Sort(positions)
	return positions, nil
}

func (s *memStore) ReadFrames(positions []uint64, maxBytes int) (frames []pack.Frame, n int, err error) {
	positions = positions[:min(len(positions), maxBytes/(usualBlockBytes+s.node.w.padding))]
	frames, blocks := make([]pack.Frame, 0, len(positions)), make([]claim.Block, len(positions))
	for i, at := range positions {
		c := s.log[at]
		if frame, packed := s.frames[c]; packed {
			frames = append(frames, frame)
		} else if c != dropped {
			blocks[i] = s.claim(c).block
			frames = append(frames, pack.Frame{Blocks: blocks[i : i+1 : i+1]})
		}
	}
	s.reads++
	if maxBytes <= wire.MaxSupply { // a wave may be larger
		s.served += len(positions)
	}
	return frames, len(positions), nil
}

func (*memStore) Depth() int { return 1 }

func (s *memStore) Submit(blocks []claim.Block, o store.IngestOptions) func() ([]store.Result, error) {
	return func() ([]store.Result, error) { return s.Ingest(blocks, o) }
}

func (s *memStore) WithRanges(fn func(*reconcile.Tree) error) error {
	s.folded = s.Head()
	s.node.w.must(s.ids.Tree().Refresh())
	return fn(s.ids.Tree())
}

func (s *memStore) WithRangesThrough(position uint64, fn func(*reconcile.Tree) error) error {
	if s.folded < position {
		return s.WithRanges(fn)
	}
	return fn(reconcile.NewTree(s.ids))
}
