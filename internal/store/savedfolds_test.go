package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/store/tally"
	"tallowreach.example/echomem/test/lengthy"
)

// commitFolds does for an idle store what its worker would, and returns how many there were.
func commitFolds(t *testing.T, s *Store) (n int) {
	for ; len(s.unsavedFolds) > 0; n++ {
		must(t, s.commitFold(<-s.unsavedFolds))
	}
	return n
}

// One store folds, saves its folds and is often killed. The other keeps every step, and is the answer from scratch.
func TestAStoreThatStartsFromSavedFoldsAnswersAsOneThatFoldsNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes 5,000 claims for each seed, on one goroutine")
	}
	for seed := *firstSeed; seed < *firstSeed+(*seeds+4)/5; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			if seed > *firstSeed {
				lengthy.Test(t)
			}
			t.Parallel()
			w, fs := newWorld(t, seed, 2+int(seed%2)), disktest.New()
			plain := &twin{Store: w.open(disktest.New())}
			w.largeAfter = pick[uint64](w.rng, 8, 17, 30)
			folding, saved := &twin{Store: idle(w.open(fs))}, 0
			sighters := len(w.enrolments)
			for round := range 24 {
				from := len(w.claims)
				w.rerun(pick(w.rng, 1, 10, 200, 600), sighters)
				w.copySome(w.claims[from:])
				if from > 0 {
					w.forestall(w.claims[:from])
				}
				for range w.rng.IntN(6) {
					w.reportEither()
				}
				if round == int(seed%3)*8 {
					for by := range 2 {
						w.make(w.enrolments[by], claim.Claim{Kind: claim.Observe, Subject: "x", SameAs: "y"})
					}
				}
				late := w.parentsFirst(w.claims[from:])
				ingest(t, plain.Store, late...)
				ingest(t, folding.Store, late...)
				w.sameLines("reads", folding.reads(t), plain.reads(t))
				saved += commitFolds(t, folding.Store)
				w.disturb(t, plain.Store, folding.Store)
				if w.rng.IntN(2) == 0 {
					fs = pick(w.rng, fs.Kill(), fs.Crash(w.rng))
					folding.Store = idle(w.open(fs))
					ingest(t, folding.Store, w.claims...) // which a power cut may have taken
				}
			}
			w.equal("some folds were saved", saved > 0, true)
		})
	}
}

// rerun adds sightings by the first so many enrolments, which bear on no other.
func (w *world) rerun(n, enrolments int) {
	for range n {
		w.saw(w.rng.IntN(enrolments), pick(w.rng, "x", "x", "x", "y"), fmt.Sprint(len(w.claims)+w.elapsed))
	}
}

// copySome has a new origin repeat some sightings. It counts only if one of their originals is withdrawn.
func (w *world) copySome(sightings []*made) {
	if len(sightings) < 200 {
		return
	}
	copier := w.enrol(fmt.Sprint("copier-", len(w.enrolments)))
	for _, m := range sightings[:100] {
		w.make(copier, claim.Claim{Kind: claim.Observe, Subject: m.Subject, Verdict: m.Verdict, Run: m.Run})
	}
}

// forestall makes a copy of an origin's first sighting that is not yet one, which a fold has among its extremes.
func (w *world) forestall(earlier []*made) {
	origin, users := pick(w.rng, earlier...).by.Origin, map[string]int{}
	for _, m := range earlier {
		users[m.Run] += query.Bit(m.by.Origin == "early")
	}
	for _, m := range earlier {
		if m.by.Origin == origin && m.Kind == claim.Observe && m.Subject == "x" && m.Run != "" && users[m.Run] == 0 {
			w.make(w.enrol("early"), claim.Claim{Kind: claim.Observe, Subject: m.Subject, Verdict: m.Verdict, Run: m.Run, At: m.At - 1})
			return
		}
	}
}

// disturb may give some stores a record, or have them drop the same sightings.
func (w *world) disturb(t *testing.T, stores ...*Store) {
	switch roll := w.rng.IntN(8); roll {
	case 0, 2, 3:
		if m := pick(w.rng, w.claims...); roll > 0 {
			w.void(m.by.Origin, m.At, m.At+20_000)
		} else {
			w.withdraw()
		}
		for _, s := range stores {
			s.SignersChanged()
		}
	case 1:
		kept := claimSet{}
		for _, m := range w.claims {
			if m.Kind != claim.Observe || m.SameAs != "" || w.rng.IntN(8) > 0 {
				kept[m] = true
			}
		}
		kept = withAncestors(kept)
		doomed := slices.DeleteFunc(slices.Clone(w.claims), func(m *made) bool { return kept[m] })
		for _, s := range stores {
			must(t, errors.Join(drop(s, doomed), s.Reclaim(t.Context())))
		}
		w.claims, w.elapsed = slices.DeleteFunc(w.claims, func(m *made) bool { return !kept[m] }), w.elapsed+len(doomed)
		for _, m := range doomed {
			delete(w.byID, m.id)
		}
	}
}

func TestAfterAKillALargeFindingIsNotReadAgain(t *testing.T) {
	w, fs := newWorld(t, 1, 3), disktest.New()
	w.largeAfter = 64
	w.retract(0, w.saw(0, "x", "first")) // so that no sum tells the count
	w.rerun(8000, 3)
	s := idle(w.open(fs))
	ingest(t, s, w.claims...)
	must(t, s.checkpoints.take())
	read := func(fs *disktest.FS) (_ *Store, f Finding, reads int64) {
		s, n := countReads(t, fs, w.options(fs))
		found, _, err := s.Findings(t.Context(), FindingQuery{Subject: "x"})
		must(t, err)
		return s, found[0], n.Load()
	}
	fs = fs.Kill()
	s, want, all := read(fs)
	w.equal("the saved folds", commitFolds(t, s), 1)
	_, got, reads := read(fs.Kill())
	w.equal("the finding", got, want)
	if reads > all/4 {
		t.Fatalf("it took %d reads, against %d from scratch", reads, all)
	}
}

func TestAReaderWithADeadlineDoesNotWaitLongForAnothersFold(t *testing.T) {
	w, fs := newWorld(t, 1, 3), disktest.New()
	w.largeAfter = 64
	w.rerun(500, 3)
	s := idle(w.open(fs))
	ingest(t, s, w.claims...)
	source := &stalling{Store: s, stalled: make(chan struct{}), goOn: make(chan struct{})}
	q, id := query.New(source), claim.FindingOf("x", "crashes", "")
	var first sync.WaitGroup
	defer first.Wait()
	defer close(source.goOn)
	first.Go(func() {
		if _, _, err := q.Finding(id); err != nil {
			t.Error(err)
		}
	})
	<-source.stalled
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	if _, _, _, err := q.ReadFinding(ctx, id, true, false); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("the second reader got %v", err)
	}
}

// stalling holds up the reader who has made a fold.
type stalling struct {
	*Store
	stalled, goOn chan struct{}
}

func (s *stalling) SaveFold(tally.SavedFold) {
	close(s.stalled)
	<-s.goOn
}
