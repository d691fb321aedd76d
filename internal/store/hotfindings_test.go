package store

import (
	"fmt"
	"runtime"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/query"
)

// retained returns by how many bytes a function leaves the heap larger.
func retained(fn func()) int64 {
	var before, after runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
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
	options := Options{Dir: t.TempDir(), Signers: w, largeAfter: 256}
	s := openPlain(t, options)
	for i := range runs {
		w.saw(i%3, "x", fmt.Sprint("job ", i))
	}
	first, copied := w.claims[0], w.saw(3, "x", "job 30000")
	conclusion := w.infer(0, first)
	_, err := s.Ingest(blocksOf(w.claims...), IngestOptions{SignedHere: true})
	must(t, err)
	must(t, s.Close()) // or what the writer frees meanwhile would hide what the readers keep
	s = openPlain(t, options)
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

// hotCrash returns a store in which three agents have reported one crash often, all with the same input, and a fourth has copied a run.
func (w *world) hotCrash(t *testing.T, runs int) *Store {
	s := openPlain(t, Options{Dir: t.TempDir(), Signers: w, largeAfter: 2048})
	for i := range runs {
		w.sawWithInput(i%3, fmt.Sprint("job ", i))
	}
	w.sawWithInput(3, "job 0")
	_, err := s.Ingest(blocksOf(w.claims...), IngestOptions{SignedHere: true})
	must(t, err)
	return s
}

func (w *world) sawWithInput(by int, run string) *made {
	input := claim.Evidence{SHA256: make([]byte, 32)}
	return w.make(w.enrolments[by], claim.Claim{Kind: claim.Observe, Subject: "x", Verdict: "crashes", Run: run, Evidence: []claim.Evidence{input}})
}

// Bug 8700. It once folded the finding again at each run.
func TestAWatchFollowsASecondImportOfAHotCrashsLog(t *testing.T) {
	const runs, copies = 5000, 2000
	w := newWorld(t, 1, 4)
	s := w.hotCrash(t, runs)
	watch, err := s.Watch(WatchQuery{Threshold: Threshold{MinCount: 4}, FromNow: true}, "")
	must(t, err)
	defer watch.Close()
	from := len(w.claims)
	for i := range copies {
		w.sawWithInput(3, fmt.Sprint("job ", i+1))
	}
	w.sawWithInput(3, "a job of its own")
	ingest(t, s, w.claims[from:]...)
	if bytes := allocated(func() { w.equal("the events", len(w.told(watch)), 1) }); bytes > copies*(50<<10) {
		t.Errorf("the watch took %d KiB for each copy", bytes/copies>>10)
	}
}

// Bug 8701. After each new run, it once read all the claims of the witnesses that have none.
func TestOwnEvidenceIsSoughtOnlyAmongNewClaims(t *testing.T) {
	const runs, reads = 5000, 20
	w := newWorld(t, 1, 4)
	s := w.hotCrash(t, runs)
	ownEvidence := func() int {
		own, err := query.Answer(t.Context(), s.Queries(), func(v *query.View) (int, error) {
			at, err := v.Latest(0)
			if err != nil {
				return 0, err
			}
			return v.OwnEvidenceAt(&at, v.SignerTable)
		})
		must(t, err)
		return own
	}
	first, later := allocated(func() { ownEvidence() }), uint64(0)
	for i := range reads {
		ingest(t, s, w.sawWithInput(i%3, fmt.Sprint("new job ", i)))
		later += allocated(func() { w.equal("the witnesses with evidence of their own", ownEvidence(), 1) })
	}
	if later > first {
		t.Errorf("the first read took %d KiB, and the next %d took %d", first>>10, reads, later>>10)
	}
	ingest(t, s, w.make(w.enrolments[1], claim.Claim{Kind: claim.Observe, Subject: "x", Verdict: "crashes", Evidence: []claim.Evidence{{URI: "file:core"}}}))
	w.equal("those once another has given a new piece", ownEvidence(), 2)
}

// Bug 8702. In the worlds of these seeds, claims that came later once changed the id of an event.
func TestAnEventOfALargeFindingHasOneID(t *testing.T) {
	for _, seed := range []uint64{119, 122} {
		aResumedWatchGivesTheEventsOfOneThatStayed(t, seedsOfLargeFindings+seed)
	}
}

// Bug 8703. To learn whether a later event overtakes its first, it once went back 256 steps from the end for each run, and sent nothing meanwhile.
func TestAWatchThatIsFarBehindOnAHotCrashSoonTellsItsFirstEvent(t *testing.T) {
	const runs = 20_000
	w := newWorld(t, 1, 4)
	s := w.hotCrash(t, 3)
	watch, err := s.Watch(WatchQuery{Threshold: Threshold{MinCount: 4}, FromNow: true}, "")
	must(t, err)
	defer watch.Close()
	from := len(w.claims)
	for i := range runs {
		w.saw(3-i%4, "x", fmt.Sprint("later job ", i))
	}
	_, err = s.Ingest(blocksOf(w.claims[from:]...), IngestOptions{SignedHere: true})
	must(t, err)
	bytes := allocated(func() {
		events, err := watch.Step()
		must(t, err)
		w.equal("the events", len(events), 1)
	})
	if bytes > runs*(11<<10) {
		t.Errorf("the step took %d KiB for each run", bytes/runs>>10)
	}
}

// Bug 8704. Each of an import's batches is answered from its own snapshot. With more of those than folds, each claim once cost a fold.
func TestTheBatchesOfASecondImportShareAFold(t *testing.T) {
	const batches, size = 12, 300
	w := newWorld(t, 1, 4)
	s := w.hotCrash(t, 5000)
	var views []*query.View
	from := len(w.claims)
	for i := range batches * size {
		if w.sawWithInput(3, fmt.Sprint("job ", i+1)); i%size == size-1 {
			ingest(t, s, w.claims[len(w.claims)-size:]...)
			p, unpin := s.Pin()
			defer unpin()
			views = append(views, s.Queries().ViewOf(t.Context(), p))
		}
	}
	const rounds = 20
	bytes := allocated(func() {
		for round := range rounds {
			for i, v := range views {
				r, err := v.Resolve(uint64(from + i*size + round))
				must(t, err)
				w.equal("a copy stands", r.Stands, false)
			}
		}
	})
	if bytes > rounds*batches*(500<<10) {
		t.Errorf("a reply took %d KiB", bytes/rounds/batches>>10)
	}
}
