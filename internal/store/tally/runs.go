package tally

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"tallowreach.example/echomem/internal/store/standing"
)

// Most runs are reported once, and then change no count. The runs table tells the writer when one is reported
// by a second enrolment, and only from then on must readers go over the finding. Runs with one hash pass for one.

// heedRun sets Shared in the step that follows another, if its run is another enrolment's too.
func (w *Writer) heedRun(finding uint64, h *Head, before, s *Step) (err error) {
	if s.Shared || h.Thinned() {
		return nil
	}
	if h.LastStep == finding { // a finding with one step has no entry
		_, err = w.enterRun(finding, before)
	}
	if err == nil {
		s.Shared, err = w.enterRun(finding, s)
	}
	return err
}

func (w *Writer) enterRun(finding uint64, s *Step) (shared bool, err error) {
	if s.Role != standing.Own || s.Text == 0 {
		return false, nil
	}
	text, err := w.Run(s.Text, &w.runText)
	if err != nil {
		return false, err
	}
	w.scratch = binary.BigEndian.AppendUint64(seqKey(w.scratch[:0], finding), xxhash.Sum64(text))
	key := w.scratch
	first, found, err := w.runs.Get(key, w.runText[:0])
	if enrolment, _ := binary.Uvarint(first); found || err != nil {
		return uint32(enrolment) != s.Enrolment, err
	}
	w.runs.Put(key, appendNumbers(w.runText[:0], uint64(s.Enrolment)))
	return false, nil
}
