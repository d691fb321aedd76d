package store

import (
	"slices"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
)

// lostGrounds is the oracle's CitedWithdrawn.
func (o *oracle) lostGrounds(f *expectedFinding, unrevoked []*made) (lost int) {
	roots := rootsOf(slices.DeleteFunc(slices.Clone(unrevoked), func(m *made) bool { return m.Kind != claim.Derive })...)
	left, counted := originsOf(only(roots, func(m *made) bool { return !o.withdrawn(m) })), originsOf(f.standing)
	for origin := range originsOf(roots) {
		if !left[origin] && !counted[origin] {
			lost++
		}
	}
	return lost
}

// unchecked is the finding as it is listed beside another.
func (f *expectedFinding) unchecked() Finding {
	listed := f.Finding
	listed.CitedWithdrawn = 0
	return listed
}

// concludedFrom reports whether a standing claim of an origin in one finding has an ancestor in another.
func concludedFrom(origin string, f, from *expectedFinding) bool {
	seen := claimSet{}
	var restsOn func(*made) bool
	restsOn = func(m *made) bool {
		known := seen[m]
		seen[m] = true
		return !known && (findingOf(m) == from.ID || slices.ContainsFunc(m.parents, restsOn))
	}
	return len(only(f.standing, func(m *made) bool { return m.by.Origin == origin && restsOn(m) })) > 0
}

func TestAConclusionFromAVerdictIsNoChangeOfIt(t *testing.T) {
	w := newWorld(t, 1, 8)
	s := w.open(disktest.New())
	conclude := func(verdict string, from *made) *made {
		return w.make(w.enrolments[0], claim.Claim{Kind: claim.Derive, Subject: "x", Verdict: verdict}, from)
	}
	changes := func(of ...*made) (verdicts []string) {
		ingest(t, s, w.claims...)
		for _, m := range of {
			e, err := s.ExplainFinding(t.Context(), m.Finding(), 10)
			must(t, err)
			verdicts = append(verdicts, "")
			for _, c := range e.Changed {
				verdicts[len(verdicts)-1] += c.Verdict
			}
		}
		return verdicts
	}
	crash := w.saw(0, "x", "")
	triaged := conclude("triaged", crash)
	exploitable := conclude("exploitable", conclude("reachable", triaged))
	w.equal("after a chain of conclusions", changes(crash, triaged, exploitable), []string{"", "", ""})
	w.saw(0, "x", "")
	w.equal("after another crash", changes(crash, triaged, exploitable), []string{"", "", ""})
	conclude("benign", crash)
	w.equal("after another conclusion from the crash", changes(crash, exploitable), []string{"", "benign"})
}

func TestAFindingSaysWhenItsGroundsAreWithdrawnOrTooMany(t *testing.T) {
	w := newWorld(t, 1, 8)
	s := w.open(disktest.New())
	grounds := func(m *made) []any {
		ingest(t, s, w.claims...)
		f, _, err := s.FindingNumbers(m.Finding())
		must(t, err)
		return []any{f.Cited, f.CitedWithdrawn, f.CitedUnchecked}
	}
	first, second := w.saw(0, "a", ""), w.saw(0, "b", "")
	decision := w.derive(2, "release", first, second, w.saw(1, "a", ""))
	w.retract(0, first)
	w.equal("with one of an origin's two roots", grounds(decision), []any{2, 0, false})
	w.retract(0, second)
	w.equal("with neither", grounds(decision), []any{2, 1, false})

	var parts []*made
	for range 11 {
		var roots []*made
		for range 1000 {
			roots = append(roots, w.saw(3, "c", ""))
		}
		parts = append(parts, w.derive(2, "part", roots...))
	}
	vast := w.derive(2, "vast", append(parts, first)...)
	w.equal("with 11,000 roots", grounds(vast), []any{2, 0, true})
}
