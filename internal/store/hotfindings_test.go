package store

import (
	"fmt"
	"runtime"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
)

// retained returns by how many bytes a function leaves the heap larger.
func retained(fn func()) int64 {
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	fn()
	runtime.GC()
	runtime.ReadMemStats(&after)
	return int64(after.HeapAlloc) - int64(before.HeapAlloc)
}

// Bug 7003. A reader once kept about 700 bytes for each run.
func TestAReaderOfAHotCrashKeepsFewOfItsRuns(t *testing.T) {
	const runs = 60_000
	w := newWorld(t, 1, 4)
	s := openPlain(t, Options{Dir: t.TempDir(), Signers: w, largeAfter: 256})
	for i := range runs {
		w.saw(i%3, "x", fmt.Sprint("job ", i))
	}
	first, copied := w.claims[0], w.saw(3, "x", "job 30000")
	conclusion := w.infer(0, first)
	_, err := s.Ingest(blocksOf(w.claims...), IngestOptions{SignedHere: true})
	must(t, err)
	settle(t, s)
	counts := func() (counts [2]int) {
		for i, m := range []*made{first, conclusion} {
			f, _, err := s.Finding(m.Finding())
			must(t, err)
			counts[i] = f.Count
		}
		return counts
	}
	stands := func(m *made) bool {
		r, err := s.Claim(m.id)
		must(t, err)
		return r.Stands
	}
	bytes := retained(func() {
		w.equal("the counts", counts(), [2]int{3, 1})
		w.equal("an old run and its copy stand", []bool{stands(w.claims[30000]), stands(copied)}, []bool{true, false})
		ingest(t, s, w.retract(0, w.claims[runs-3]))
		w.equal("the counts once the first agent has retracted", counts(), [2]int{3, 0})
		w.equal("the old run and its copy stand", []bool{stands(w.claims[30000]), stands(copied)}, []bool{false, true})
	})
	if bytes > runs*150 { // the index's cache of pages takes some
		t.Errorf("the readers kept %d bytes for each run", bytes/runs)
	}
}

// The claims are about few findings and come in any order, and the store is read after a few or many.
func TestFoldedFindingsEqualAPlainWalk(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+(*seeds+2)/3; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seedsOfLargeFindings+seed, 2+int(seed%4))
			s := w.open(disktest.New())
			for len(w.claims) < 200 {
				from := len(w.claims)
				for range 1 + w.rng.IntN(pick(w.rng, 2, 8, 60)) {
					w.reportAgain()
				}
				ingest(t, s, w.deliveries(w.claims[from:])...)
				if w.rng.IntN(12) == 0 {
					w.voidOnly(pick(w.rng, w.claims...))
					s.SignersChanged()
				}
				w.check(s, w.claims)
			}
		})
	}
}

// reportAgain mostly adds a sighting of one crash, with a run that is new or was seen long ago.
func (w *world) reportAgain() {
	n, by := len(w.claims), pick(w.rng, w.enrolments...)
	if n > 0 && w.rng.IntN(12) == 0 {
		w.deliberate(1)
		return
	}
	name := func() string { return fmt.Sprint(pick(w.rng, n, n, n/4*4, w.rng.IntN(n+1))) }
	c := claim.Claim{Kind: claim.Observe, Subject: "x", Verdict: "crashes", Run: pick(w.rng, name(), name(), "")}
	if n > 0 && w.rng.IntN(6) == 0 {
		c.At = pick(w.rng, w.claims...).At
	}
	if w.rng.IntN(2) == 0 {
		c.Evidence = []claim.Evidence{{URI: "file:" + name()}}
	}
	w.make(by, w.inVersion6(c, name(), name()))
}
