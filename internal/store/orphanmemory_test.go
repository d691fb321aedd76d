package store

import (
	"slices"
	"testing"
)

// Garbage counts too: the collector lets the heap of a process that makes much of it grow.
// It is not parallel, because it measures the whole process.
func TestMemoryForEachOrphan(t *testing.T) {
	if testing.Short() {
		t.Skip("the race detector, which runs the short tests, drops pooled buffers at random")
	}
	const n = 40_000
	w := newWorld(t, 1, 2)
	options := Options{Dir: t.TempDir(), Signers: w}
	s, root, relays := open(t, options), w.observe(0, "withheld"), make([]*made, n)
	for i := range relays {
		relays[i] = w.relay(1, root)
	}
	atMost := func(what string, limit, bytes int) {
		t.Logf("%s: %d bytes an orphan", what, bytes/n)
		if bytes > limit*n {
			t.Errorf("%s takes over %d", what, limit)
		}
	}
	allocates := func(what string, limit int, fn func()) { atMost(what, limit, int(allocatedBy(fn))) }
	for batch := range slices.Chunk(blocksOf(relays...), 1000) {
		_, err := s.Ingest(batch, IngestOptions{Copy: true, SignedHere: true})
		must(t, err)
	}
	must(t, s.Close())
	liveHeap() // the second collection empties the pools of buffers
	before := liveHeap()
	allocates("opening", 500, func() { s = open(t, options) })
	atMost("waiting", 130, liveHeap()-before)
	w.equal("pending", s.Waiting(), n)
	allocates("a scan", 50, func() {
		_, err := s.ScanPool(0, func(Pooled) bool { return true })
		must(t, err)
	})
	allocates("the search for stranded records", 50, func() {
		_, err := s.HasStranded(t.Context(), w.now())
		must(t, err)
	})
	allocates("the release", 2300, func() {
		ingest(t, s, root)
		settle(t, s)
	})
	w.equal("accepted", s.Stats().Claims, uint64(n+1))
}

func TestOnlyABulkReleaseFromALargePoolIsAMass(t *testing.T) {
	w := newWorld(t, 1, 2)
	s := open(t, Options{Dir: t.TempDir(), Signers: w, largePool: 1500})
	withheld := func(subject string, orphans int) *made {
		root, relays := w.observe(0, subject), make([]*made, orphans)
		for i := range relays {
			relays[i] = w.relay(1, root)
		}
		ingest(t, s, relays...)
		return root
	}
	massAfter := func(root *made) (claims int) {
		from := s.Head()
		ingest(t, s, root)
		settle(t, s)
		for _, r := range s.Runs(nil, from) {
			if r.Mass {
				claims += int(r.To - r.From)
			}
		}
		return claims
	}
	many, few := withheld("many", 1600), withheld("few", 10)
	w.equal("a few from a large pool", massAfter(few), 0)
	w.equal("many from a large pool", massAfter(many), 1600)
	w.equal("many from a small pool", massAfter(withheld("later", 1000)), 0)
}
