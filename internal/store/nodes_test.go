package store

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
)

// replica is one node of a world, with all that it has been given, and a reader who watches it.
type replica struct {
	*Store
	fs    *disktest.FS
	given []*made

	position string
	told     map[claim.FindingID]int // the count of each finding that the reader takes to meet the threshold
}

func (w *world) newReplica() *replica {
	fs := disktest.New()
	return &replica{Store: w.open(fs), fs: fs, told: map[claim.FindingID]int{}}
}

// checkNow does all the checks and reads for a later Ingest, by which time they are stale.
func (s *Store) checkNow(blocks []claim.Block) *Checked {
	b := newBatch(blocks, foreign, pieceBlocks)
	for _, p := range b.pieces {
		s.checker.check(p)
	}
	b.queued = true
	return &Checked{b}
}

// give delivers claims in any order. Each batch is checked before any is ingested, as in a pull.
func (w *world) give(r *replica, claims []*made) {
	if len(claims) == 0 {
		return
	}
	batches := slices.Collect(slices.Chunk(blocksOf(w.deliveries(claims)...), pick(w.rng, 1, 7, 60)))
	checked := make([]*Checked, len(batches))
	for i := range batches {
		checked[i] = r.checkNow(batches[i])
	}
	for i := range batches {
		_, err := r.Ingest(batches[i], IngestOptions{Checked: checked[i]})
		must(w.t, err)
	}
	r.given = append(r.given, claims...)
}

// level gives each node of a side what the others have.
func (w *world) level(side ...*replica) {
	for _, to := range side {
		for _, from := range side {
			w.give(to, slices.DeleteFunc(slices.Clone(from.given), func(m *made) bool { return slices.Contains(to.given, m) }))
		}
	}
}

// listen reads a node's watch to its end. Every event must be news, and the reader must end up knowing what stands there.
func (w *world) listen(r *replica, q WatchQuery) {
	settle(w.t, r.Store)
	watch, err := r.Watch(q, r.position)
	for must(w.t, err); !watch.Idle(); r.position = watch.Position() {
		events, err := watch.Step()
		must(w.t, err)
		for _, e := range events {
			count, stood := r.told[e.Finding.ID]
			w.equal("the event is news", stood == e.Fell || stood && count != e.Finding.Count, true)
			r.told[e.Finding.ID] = e.Finding.Count
			if e.Fell {
				delete(r.told, e.Finding.ID)
			}
		}
	}
	want := map[claim.FindingID]int{}
	for id, f := range w.oracle(w.acceptedBy(r.Store)).findings {
		if f.Meets(q.Threshold) {
			want[id] = f.Count
		}
	}
	w.equal("the reader knows what stands", maps.Equal(r.told, want), true)
}

// Each side of a split gets a part of the claims, so it lacks ancestors, retractions and the originals of runs.
func TestEveryNodeEqualsAPlainWalkThroughSplitsRestartsAndARefill(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, []int{4, 12, 40}[seed%3])
		nodes, q := []*replica{w.newReplica(), w.newReplica(), w.newReplica()}, WatchQuery{Threshold: Threshold{MinCount: 1 + int(seed%2)}, Changes: true}
		checkAll := func() {
			for _, r := range nodes {
				w.check(r.Store, r.given)
				w.listen(r, q)
			}
		}
		for round := range 3 {
			w.rng.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
			for claims := range slices.Chunk(w.grow(80), 10) {
				w.give(pick(w.rng, nodes...), claims)
			}
			w.level(nodes[1:]...)
			w.withdraw()
			for _, r := range nodes {
				r.SignersChanged()
			}
			checkAll()

			restarted := pick(w.rng, nodes...)
			must(t, restarted.Sync())
			restarted.fs = restarted.fs.Crash(nil)
			restarted.Store = w.open(restarted.fs)
			if round == 1 {
				position := nodes[2].position // nodes[1] has all that it had
				nodes[2] = w.newReplica()
				w.level(nodes[1:]...)
				_, err := nodes[2].Watch(q, position)
				w.equal("a watch from before the refill is gone", errors.Is(err, ErrGone), true)
			}
			w.level(nodes...)
			checkAll()
		}
		for _, r := range nodes {
			w.equal("claims held after the last heal", int(r.Stats().Claims), len(w.claims))
		}
	})
}

func TestWhatWasReadAheadOfADropIsNotUsedAfterIt(t *testing.T) {
	w := newWorld(t, 1, 6)
	s := w.open(disktest.New())
	parent, kept := w.observe(0, "returns"), claimSet{}
	for i := range 40 {
		w.observe(i%3, "dies")
		w.observe(i%3, "thins")
		w.derive(4, "filler", w.claims[len(w.claims)-3:]...)
		ingest(t, s, w.claims...)
		must(t, s.checkpoints.take())
	}
	kept[w.observe(3, "thins")] = true
	ingest(t, s, w.claims...)

	n := len(w.claims)
	late := []*made{w.observe(5, "dies"), w.observe(5, "thins"), w.relay(5, parent), w.observe(5, "enough to be looked at")}
	blocks := blocksOf(late...)
	checked := s.checkNow(blocks)
	w.claims = w.claims[:n]
	w.expire(t, s, kept, func() []*made { return nil })
	must(t, s.Reclaim(t.Context()))
	ingest(t, s, parent) // under another seq
	_, err := s.Ingest(blocks, IngestOptions{Checked: checked})
	must(t, err)

	for _, m := range append([]*made{parent}, late...) {
		w.claims, w.byID[m.id] = append(w.claims, m), m
	}
	w.elapsed = 1
	w.check(s, w.claims)
	w.verify(s)
}
