package store

import (
	"fmt"
	"runtime"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/test/lengthy"
)

// allocated counts the bytes that a function takes, which tells its work without a clock.
func allocated(fn func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	fn()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// told returns the events that a watch has now.
func (w *world) told(watch *Watch) (events []string) {
	for idle := false; !idle; idle = watch.Idle() {
		step, err := watch.Step()
		must(w.t, err)
		for _, e := range step {
			events = append(events, fmt.Sprint(e.Finding.Subject, " ", e.Fell, " ", e.EventID))
		}
	}
	return events
}

func TestAWatchThatIsBehindOnLargeFindingsTellsAllThatALiveOneDid(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, 4)
		s := w.open(disktest.New())
		q := WatchQuery{Threshold: Threshold{MinCount: 3, MinCited: int(seed % 2 * 4)}, Changes: seed%3 == 0}
		live, err := s.Watch(q, "")
		must(t, err)
		defer live.Close()
		w.told(live)
		behind, err := s.Watch(q, live.Position())
		must(t, err)
		defer behind.Close()
		var want []string
		for i := range 600 {
			by := w.rng.IntN(min(4, 2+i/200))
			m := w.saw(by, pick(w.rng, "x", "y"), fmt.Sprint(w.rng.IntN(100)))
			ingest(t, s, m)
			if i%7 == 0 {
				ingest(t, s, w.infer(by, m))
			} else if i%31 == 0 {
				ingest(t, s, w.retract(by, m))
			}
			want = append(want, w.told(live)...)
			if i == 500 {
				w.voidOnly(m)
				s.SignersChanged()
			}
		}
		w.equal("there are events", len(want) > 0, true)
		w.equal("the events", w.told(behind), want)
	})
}

func TestEachLargeFindingIsReadOnceThoughTheyDoNotAllFitInMemory(t *testing.T) {
	lengthy.Test(t)
	if testing.Short() {
		t.Skip("it takes 320,000 claims")
	}
	w := newWorld(t, 1, 4)
	s := openPlain(t, w.options(disktest.New()))
	rerun := func(n int) {
		from := len(w.claims)
		for i := from; i < from+n; i++ {
			w.saw(i/40%4, fmt.Sprint("crash ", i%40), fmt.Sprint("job ", i))
		}
		ingest(t, s, w.claims[from:]...)
	}
	for i := range 40 { // one copy in each
		w.saw(1, fmt.Sprint("crash ", i), fmt.Sprint("job ", 160+i))
	}
	ingest(t, s, w.claims...)
	rerun(320_000)
	watch, err := s.Watch(WatchQuery{Threshold: Threshold{MinCount: 2}, FromNow: true}, "")
	must(t, err)
	defer watch.Close()
	rerun(4000)
	ingest(t, s, w.observe(0, "new"), w.observe(1, "new"))
	if bytes := allocated(func() { w.equal("the events", len(w.told(watch)), 1) }); bytes > 1<<30 {
		t.Errorf("the watch took %d MiB to come to its event", bytes>>20)
	}
	var ids []claim.ID
	for _, m := range w.claims[320_000:] {
		ids = append(ids, m.id)
	}
	bytes := allocated(func() {
		read := s.ReaderOf(ids)
		for _, id := range ids {
			r, err := read(id)
			must(t, err)
			w.equal("it stands", r.Stands, true)
		}
	})
	if bytes > 1<<30 {
		t.Errorf("the replies to a batch took %d MiB", bytes>>20)
	}
}

func TestAHashIsFoundWithoutGoingOverItsFinding(t *testing.T) {
	w := newWorld(t, 1, 4)
	fs := disktest.New()
	o := Options{FS: fs, Dir: "data", Signers: w}
	s := open(t, o)
	root, stranger := w.observe(0, "x"), w.observe(0, "y")
	for range 20_000 {
		w.relay(1, root)
	}
	ingest(t, s, w.claims...)
	must(t, s.Close())
	s, reads := countReads(t, fs, o)
	has := func(m *made) bool {
		found, err := s.HasHash(claim.FindingOf("x", "exploitable", ""), m.id.Hash())
		must(t, err)
		return found
	}
	if has(stranger) || reads.Load() > 30 {
		t.Errorf("a hash of another finding was found, or the search took %d reads", reads.Load())
	}
	for _, m := range w.claims[:2000] {
		w.equal("a hash is found", has(m), m != stranger)
	}
	must(t, drop(s, w.claims[30:100]))
	for i, m := range w.claims[2:200] {
		w.equal("a hash is found after a drop", has(m), i+2 < 30 || i+2 >= 100)
	}
}

func TestRunsThatNobodySharesTakeNoWalk(t *testing.T) {
	w := newWorld(t, 1, 4)
	fs := disktest.New()
	s := openPlain(t, w.options(fs))
	for i := range 30_000 {
		w.report(i%4, fmt.Sprint("job ", i), 0)
	}
	ingest(t, s, w.claims...)
	must(t, s.Close()) // so that no commit is counted
	s = openPlain(t, w.options(fs))
	last := w.claims[len(w.claims)-1]
	bytes := allocated(func() {
		r, err := s.Claim(last.id)
		must(t, err)
		found, _, err := s.Findings(t.Context(), FindingQuery{})
		must(t, err)
		tied, err := s.Ties("another", exploitableX, "a new job", last.At)
		must(t, err)
		w.equal("a new run ties", tied, false)
		w.equal("whether it stands, and the count", []any{r.Stands, found[0].Count}, []any{true, 4})
	})
	if bytes > 2<<20 {
		t.Errorf("it took %d KiB", bytes>>10)
	}
	tied, err := s.Ties("another", exploitableX, last.Run, last.At)
	must(t, err)
	w.equal("a copy ties", tied, true)
	copied := w.report(1, "job 0", 0)
	ingest(t, s, copied)
	r, err := s.Claim(copied.id)
	must(t, err)
	w.equal("what a copy of the first run is a copy of", r.CopyOf.ID, w.claims[0].id)
}

func TestAnExplanationReadsFewOfItsSubjectsNotes(t *testing.T) {
	const notes = 20_000
	w := newWorld(t, 1, 4)
	fs := disktest.New()
	options := w.options(fs)
	options.KeepPlain = func() bool { return true } // with the reopening, so that nothing else allocates
	s := open(t, options)
	note := func(by int, body string) *made {
		return w.make(w.enrolments[by], claim.Claim{Kind: claim.Observe, Subject: "libfoo", Body: body})
	}
	all := []*made{w.observe(0, "libfoo"), note(0, "Strong"), note(1, "Strong"), note(0, "ÄLIKE"), note(2, "älike")}
	for i := range notes {
		all = append(all, note(i%4, fmt.Sprint("note ", i)))
	}
	ingest(t, s, all...)
	must(t, s.Close())
	s, _ = countReads(t, fs, options) // with no scrubber, which would begin to allocate after 2 s
	for _, c := range []struct {
		of      *made
		similar int
	}{{all[0], 0}, {all[3], 1}} {
		took := allocated(func() {
			e, err := s.ExplainFinding(t.Context(), findingOf(c.of), 1)
			must(t, err)
			w.equal("the strongest rival, the similar ones and more", fmt.Sprint(e.Rivals[0].Body, len(e.Similar), e.More), fmt.Sprint("Strong", c.similar, true))
		})
		if took > 100*notes {
			t.Errorf("it took %d bytes for each note", took/notes)
		}
	}
}
