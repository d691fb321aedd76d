package store

import (
	"fmt"
	"slices"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/query"
)

func TestWithdrawingASharedRunTouchesOnlyTheConclusionsThatItChanges(t *testing.T) {
	w := newWorld(t, 1, 8)
	s := open(t, Options{FS: disktest.New(), Dir: "data", Signers: w})
	original := w.saw(0, "imported", "job")
	for by := 1; by < 5; by++ {
		w.derive(by, fmt.Sprint("from the copy ", by), w.saw(by, "imported", "job"))
		var seen []*made
		for i := range 200 {
			seen = append(seen, w.saw(by, fmt.Sprint("seen ", by, i), fmt.Sprint("run ", by)))
		}
		w.derive(by, fmt.Sprint("from much else ", by), seen...)
	}
	retraction := w.retract(5, w.saw(5, "imported", "job"))
	lastCopy := w.saw(6, "imported", "job")
	ingest(t, s, w.claims...)
	w.voidOnly(lastCopy)
	w.voidOnly(original)
	s.SignersChanged()
	must(t, s.Queries().Read(t.Context(), func(v *query.View) error {
		last := v.SignerTable.Applied()
		w.equal("the findings that each void touches", []int{len(touchedByRecord(t, v, last-1)), len(touchedByRecord(t, v, last))}, []int{1, 5})
		row, err := v.RowOf(&retraction.id)
		must(t, err)
		affected, err := v.AffectedBy(&row, v.SignerTable)
		w.equal("those that a copier's retraction affects", len(affected), 0)
		return err
	}))
}

func TestEveryFindingThatAClaimOrARecordChangesIsListed(t *testing.T) {
	someSeeds(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, 5)
		s := w.open(disktest.New())
		numbers := map[uint64]query.Finding{}
		wantListed := func(list func(*query.View) []uint64) {
			must(t, s.Queries().Read(t.Context(), func(v *query.View) error {
				listed := list(v)
				return v.Index.All()(v.Head.Claims, func(finding uint64) bool {
					stage, err := v.Latest(finding)
					must(t, err)
					is, err := v.Numbers(&stage, v.SignerTable, false)
					must(t, err)
					if was := numbers[finding]; (is.Count != was.Count || is.OpenCount != was.OpenCount) && !slices.Contains(listed, finding) {
						t.Fatalf("finding %d went from %+v to %+v unlisted", finding, was, is)
					}
					numbers[finding] = is
					return true
				})
			}))
		}
		for _, m := range w.deliberate(200) {
			ingest(t, s, m)
			wantListed(func(v *query.View) (affected []uint64) {
				row, err := v.RowOf(&m.id)
				if err == nil && row.MayAffectOthers() {
					affected, err = v.AffectedBy(&row, v.SignerTable)
				}
				must(t, err)
				return append(affected, row.Finding)
			})
			if w.rng.IntN(10) == 0 {
				w.voidOnly(pick(w.rng, w.claims...))
				s.SignersChanged()
				wantListed(func(v *query.View) []uint64 { return touchedByRecord(t, v, v.SignerTable.Applied()) })
			}
		}
	})
}

func touchedByRecord(t *testing.T, v *query.View, nth uint64) (findings []uint64) {
	before, _ := v.RecordsMark(nth - 1)
	after, _ := v.RecordsMark(nth)
	list, err := v.TouchedBetween(before, after, v.Head.Claims)
	must(t, err)
	must(t, list(v.Head.Claims, func(finding uint64) bool { findings = append(findings, finding); return true }))
	return findings
}

// wantEachToRaiseTheVersion gives a store all of a world's claims, with some last and one at a time.
func (w *world) wantEachToRaiseTheVersion(last ...*made) {
	s := open(w.t, Options{FS: disktest.New(), Dir: "data", Signers: w})
	steps := func() int {
		version, err := query.Answer(w.t.Context(), s.Queries(), func(v *query.View) (query.Version, error) {
			stage, err := v.Find(&exploitableX)
			must(w.t, err)
			return v.VersionAt(&stage, v.SignerTable)
		})
		must(w.t, err)
		return version.Steps
	}
	ingest(w.t, s, w.claims[:len(w.claims)-len(last)]...)
	for _, m := range last {
		before := steps()
		ingest(w.t, s, m)
		w.equal("whether the version rose", steps() > before, true)
	}
}

func TestAConclusionThatLosesABranchHasANewVersion(t *testing.T) {
	for _, run := range []string{"", "job"} {
		w := newWorld(t, 1, 4)
		old, recent := w.saw(1, "old crash", ""), w.saw(1, "new crash", run)
		w.infer(1, w.derive(1, "controls-pc", old), w.derive(1, "controls-pc", recent))
		w.wantEachToRaiseTheVersion(w.retract(1, recent), w.retract(1, old))
	}
}

func TestAConclusionWhoseRootBecomesACopyHasANewVersion(t *testing.T) {
	w := newWorld(t, 1, 4)
	root := w.saw(1, "crash", "job")
	w.infer(1, root)
	w.saw(2, "crash", "job")
	earlier := claim.Claim{Kind: claim.Observe, Subject: root.Subject, Verdict: root.Verdict, Run: "job", At: root.At - 1}
	w.wantEachToRaiseTheVersion(w.make(w.enrolments[2], earlier))
}

func TestWhatACopyAffectsCostsNoMoreAmongManyCopies(t *testing.T) {
	cost := func(agents int) float64 {
		w := newWorld(t, 1, agents)
		s := open(t, Options{FS: disktest.New(), Dir: "data", Signers: w})
		for by := range agents {
			at := w.now()
			for _, log := range numbered("log", 20) {
				w.make(w.enrolments[by], claim.Claim{Kind: claim.Observe, Subject: "crash", Verdict: "v", Run: log, At: at})
			}
		}
		ingest(t, s, w.claims...)
		return testing.AllocsPerRun(20, func() {
			must(t, s.Queries().Read(t.Context(), func(v *query.View) error {
				row, err := v.Index.Row(v.Head.Claims - 1)
				must(t, err)
				_, err = v.AffectedBy(&row, v.SignerTable)
				return err
			}))
		})
	}
	if few, many := cost(2), cost(100); many > few+100 {
		t.Errorf("it takes %v allocations among 2 agents' copies, and %v among 100", few, many)
	}
}
