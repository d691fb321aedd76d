package store

import (
	"errors"
	"slices"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/query"
)

func TestARebuildThatLacksAnEnrolmentChangesNoVersion(t *testing.T) {
	w, fs := newWorld(t, 1, 2), disktest.New()
	w.enrol("late")
	s, all := w.open(fs), w.enrolments
	borrowed := w.infer(0, w.saw(len(all)-1, "crash", ""))
	ingest(t, s, w.claims...)
	_, before, err := s.FindingNumbers(findingOf(borrowed))
	must(t, errors.Join(err, s.Close(), removeIndex(s.options)))
	w.enrolments = all[:len(all)-1]
	s = w.open(fs)
	w.mu.Lock()
	w.enrolments = all
	w.mu.Unlock()
	s.SignersChanged()
	_, after, err := s.FindingNumbers(findingOf(borrowed))
	must(t, err)
	w.equal("the version", after, before)
}

// joinedAnswers returns a finding's joined version, but for what differs between nodes, and whether its group's evidence is compared.
func (w *world) joinedAnswers(s *Store, of *made) (version query.Version, weighed bool) {
	_, _, version, err := s.Queries().ReadFinding(w.t.Context(), of.Finding(), false, true)
	must(w.t, err)
	version.Began = 0
	e, err := s.ExplainFinding(w.t.Context(), of.Finding(), 10)
	must(w.t, err)
	return version, e.Joined != nil && e.Joined.OwnEvidence != nil
}

// answersAsIfRebuilt wants a store that has dropped some claims to answer as one that never held them.
func (w *world) answersAsIfRebuilt(t *testing.T, gone []*made, of ...*made) {
	thinned, rebuilt := w.open(disktest.New()), w.open(disktest.New())
	ingest(t, thinned, w.claims...)
	must(t, drop(thinned, gone))
	ingest(t, rebuilt, slices.DeleteFunc(slices.Clone(w.claims), func(m *made) bool { return slices.Contains(gone, m) })...)
	for _, m := range of {
		got, gotWeighed := w.joinedAnswers(thinned, m)
		want, wantWeighed := w.joinedAnswers(rebuilt, m)
		w.equal("the version, and whether the evidence is compared", []any{got, gotWeighed}, []any{want, wantWeighed})
	}
}

func TestAThinnedLinkIsBackedOnlyByTheClaimsThatAreLeft(t *testing.T) {
	w := newWorld(t, 1, 4).withLinks()
	gone := w.link(0, "a", "b")
	w.link(2, "a", "b")
	w.observe(0, "b")
	w.answersAsIfRebuilt(t, []*made{gone}, w.observe(0, "a"))
}

func TestAFindingThatWasLargeAnswersByTheStepsThatAreLeft(t *testing.T) {
	for _, left := range []int{2, 12} {
		w := newWorld(t, 1, 4).withLinks()
		w.largeAfter = 8
		for range 20 {
			w.saw(0, "x", "")
		}
		gone, root := slices.Clone(w.claims[left:]), w.saw(0, "x", "job")
		w.saw(2, "y", "")
		w.link(1, "x", "y")
		w.answersAsIfRebuilt(t, gone, root, w.infer(0, root))
	}
}

// A curator's copy lists the link among those that may hold.
func TestTheFirstWitnessOfALinkLowersNoJoinedVersion(t *testing.T) {
	w := newWorld(t, 1, 4).withLinks()
	s, seen := w.open(disktest.New()), w.observe(0, "a")
	ingest(t, s, seen, w.observe(0, "b"), w.make(w.enrolments[1], claim.Claim{Kind: claim.Observe, Subject: "a", SameAs: "b", Copy: true}))
	before, _ := w.joinedAnswers(s, seen)
	w.link(2, "a", "b")
	ahead := w.open(disktest.New())
	ingest(t, ahead, w.claims...)
	if after, _ := w.joinedAnswers(ahead, seen); after.Steps < before.Steps {
		t.Errorf("its steps fell from %d to %d", before.Steps, after.Steps)
	}
}
