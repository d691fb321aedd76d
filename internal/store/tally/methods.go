package tally

import (
	"encoding/binary"

	"tallowreach.example/echomem/internal/counting"
)

// A finding's methods are at most those that its steps name, so it is listed under each number of those from 2 on.
// Most findings name one method throughout, and cost nothing: a head's Methods stays 0 for as long as each step names
// what the one before did. From the first change on, the runs table has an entry for each method, and Methods counts them.

// applyMethod is for the step that follows another.
func (w *Writer) applyMethod(finding uint64, h *Head, before, s *Step) error {
	if s.Method == before.Method {
		return nil
	}
	if h.Methods == 0 {
		if err := w.enterMethod(finding, h, before.Method); err != nil {
			return err
		}
	}
	return w.enterMethod(finding, h, s.Method)
}

func (w *Writer) enterMethod(finding uint64, h *Head, method counting.Method) error {
	if method == 0 {
		return nil
	}
	w.scratch = append(binary.BigEndian.AppendUint64(seqKey(w.scratch[:0], finding), uint64(method)), 0) // longer than the key of a run
	if h.Methods > 0 {
		if _, found, err := w.runs.Get(w.scratch, nil); found || err != nil {
			return err
		}
	}
	w.runs.Put(w.scratch, nil)
	if h.Methods++; h.Methods > 1 {
		w.post(listOfMethods, h.Methods, finding, h.Eldest.appendBound(make([]byte, 0, 8)))
	}
	return nil
}
