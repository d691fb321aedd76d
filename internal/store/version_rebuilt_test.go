package store

import (
	"errors"
	"testing"

	"tallowreach.example/echomem/internal/disk/disktest"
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
