package store

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/test/lengthy"
)

// Two stores accept the same claims in the same order, and only one folds. Its watches lag, each by its own amount, and others read it meanwhile.
func TestAFoldingStoreAnswersAsOneThatFoldsNothing(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+(*seeds+2)/3; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			if seed > *firstSeed {
				lengthy.Test(t)
			}
			t.Parallel()
			w := newWorld(t, seed, 3+int(seed%4))
			plain := w.twin(0)
			folding := w.twin(pick[uint64](w.rng, 3, 8, 17, 30))
			for by := range 2 {
				w.make(w.enrolments[by], claim.Claim{Kind: claim.Observe, Subject: "x", SameAs: "y"})
			}
			for from := 0; len(w.claims) < 300; from = len(w.claims) {
				for range 1 + w.rng.IntN(pick(w.rng, 2, 8, 30)) {
					w.reportEither()
				}
				late := w.parentsFirst(w.claims[from:])
				ingest(t, plain.Store, late...)
				folding.ingestAmongReaders(t, late)
				if w.rng.IntN(10) == 0 {
					w.withdraw()
					plain.SignersChanged()
					folding.SignersChanged()
				}
				for i := range plain.watches {
					if w.rng.IntN(1+i*i/3) == 0 || len(w.claims) >= 300 {
						w.sameLines(fmt.Sprint("watch ", i), folding.events(t, i), plain.events(t, i))
					}
				}
				if w.rng.IntN(3) == 0 {
					w.sameLines("reads", folding.reads(t), plain.reads(t))
				}
			}
		})
	}
}

type twin struct {
	*Store
	watches []*Watch
}

var twinFindings = []claim.FindingID{
	claim.FindingOf("x", "crashes", ""), claim.FindingOf("y", "crashes", ""), claim.FindingOf("x", "exploitable", ""),
}

func (w *world) twin(largeAfter uint64) *twin {
	w.largeAfter = largeAfter
	s := &twin{Store: w.open(disktest.New())}
	for _, q := range []WatchQuery{
		{Threshold: Threshold{MinCount: 1}, Changes: true},
		{Threshold: Threshold{MinCount: 2, Open: true, Joined: true}, Changes: true},
		{Threshold: Threshold{MinCount: 2, Open: true}, Hints: true},
		{Threshold: Threshold{MinCount: 1, MinMethods: 2, MinNodes: 2, Open: true}},
		{Threshold: Threshold{MinCount: 3, Joined: true}, Regroups: true},
		{Threshold: Threshold{MinCount: 1, Open: true}, Changes: true},
		{Threshold: Threshold{MinCount: 2, MinCited: 3}},
	} {
		watch, err := s.Watch(q, "")
		must(w.t, err)
		w.t.Cleanup(watch.Close)
		s.watches = append(s.watches, watch)
		s.events(w.t, len(s.watches)-1)
	}
	return s
}

// reportEither mostly adds a sighting of one of two crashes. Sometimes it concludes from any earlier one, or retracts or resolves it.
func (w *world) reportEither() {
	n, by := len(w.claims), pick(w.rng, w.enrolments...)
	name := func() string { return fmt.Sprint(pick(w.rng, n, n, n/4*4, w.rng.IntN(n+1))) }
	c := claim.Claim{Kind: claim.Observe, Subject: pick(w.rng, "x", "x", "x", "y"), Verdict: "crashes"}
	var parents []*made
	earlier := pick(w.rng, w.claims...)
	switch roll := w.rng.IntN(60); {
	case roll < 7 && earlier.SameAs == "":
		by, parents = w.mostlyBy(earlier.by.Origin), []*made{earlier}
		c.Kind, c.Verdict = claim.Derive, pick(w.rng, "crashes", "exploitable")
		if roll < 2 {
			c = claim.Claim{Kind: claim.Retract}
		} else if roll == 2 {
			c = claim.Claim{Kind: claim.Resolve}
		}
	default:
		c.Run = pick(w.rng, name(), name(), name(), "")
		if w.rng.IntN(2) == 0 {
			c.Evidence = []claim.Evidence{{URI: "file:" + pick(w.rng, name(), "same", "same")}}
		}
	}
	if w.rng.IntN(5) == 0 {
		c.At = pick(w.rng, w.claims...).At
	}
	w.make(by, w.inVersion6(c, name(), name()), parents...)
}

// parentsFirst shuffles some claims so that none has to wait.
func (w *world) parentsFirst(claims []*made) (order []*made) {
	for waiting := slices.Clone(claims); len(waiting) > 0; {
		i := w.rng.IntN(len(waiting))
		if !slices.ContainsFunc(waiting[i].parents, func(p *made) bool { return slices.Contains(waiting, p) }) {
			order = append(order, waiting[i])
			waiting = slices.Delete(waiting, i, i+1)
		}
	}
	return order
}

func (s *twin) ingestAmongReaders(t *testing.T, claims []*made) {
	var readers sync.WaitGroup
	defer readers.Wait()
	for i, m := range claims {
		ingest(t, s.Store, m)
		if i%4 == 3 {
			readers.Go(func() {
				if _, err := s.ExplainFinding(t.Context(), findingOf(m), 5); err != nil {
					t.Error(err)
				}
			})
		}
	}
}

func (s *twin) events(t testing.TB, i int) (lines []string) {
	for idle := false; !idle; idle = s.watches[i].Idle() {
		events, err := s.watches[i].Step()
		must(t, err)
		for _, e := range events {
			outdated := e.Outdated && !e.Joined // that of a group goes by the steps of its version, which differ
			lines = append(lines, fmt.Sprint(describe(e.Finding), e.Fell, outdated, e.Hint, e.OwnEvidence, e.Version.Latest, e.Version.ByNode))
		}
	}
	return lines
}

func describe(f query.Finding) string {
	group := f.Group
	f.Group = nil
	return fmt.Sprintf("%+v %+v", f, group)
}

func (s *twin) reads(t *testing.T) (lines []string) {
	for _, id := range twinFindings {
		if has, err := s.Queries().HasFinding(id); err != nil || !has {
			must(t, err)
			continue
		}
		f, witnesses, version, err := s.VersionedFinding(id)
		must(t, err)
		e, err := s.ExplainFinding(t.Context(), id, 100)
		must(t, err)
		held, err := s.Queries().SightingsIn(id, claim.MaxAt)
		must(t, err)
		lines = append(lines, describe(f), fmt.Sprint(witnesses, version.Earliest, version.Latest, version.ByNode),
			fmt.Sprint(e.OwnEvidence, e.Uncounted, e.Changed), fmt.Sprint(claim.SeenOf(held.Dates), claim.NamedOf(held.NamedFrom, held.Named), held.Built))
		for _, r := range slices.Concat(e.Testimony, e.SeenSince) {
			lines = append(lines, fmt.Sprint(r.ID, r.Method))
		}
	}
	return lines
}

func (w *world) sameLines(what string, got, want []string) {
	w.t.Helper()
	for i := range min(len(got), len(want)) {
		if got[i] != want[i] {
			w.t.Fatalf("%s, line %d, after %d claims:\n got %s\nwant %s", what, i, len(w.claims), got[i], want[i])
		}
	}
	w.equal(what, got, want)
}
