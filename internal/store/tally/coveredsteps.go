package tally

import (
	"cmp"
	"slices"

	"tallowreach.example/echomem/internal/counting"
)

// A finding's covering entries lie together, so its steps are read from those, and not by a row and a note each.

// leastCovered is the fewest steps that cost less to read from covering entries than by their links.
const leastCovered = 4

// EachStep calls fn for the last so many steps up to one, newest first, until it returns false.
// The finding must not be thinned. Of an earlier step's Previous and Sum, only Steps is sure to be set.
func (ix *Index) EachStep(finding uint64, h *Head, s Step, n int, fn func(*Step) bool) (err error) {
	more := fn(&s)
	n--
	if more && n >= leastCovered {
		scanErr := ix.scanCoveringEntries(h.Topic, finding, s.Previous, finding, func(_, step uint64, value []byte) bool {
			_, err = ix.base.readLaterStep(value, step, &s)
			n, more = n-1, err == nil && fn(&s)
			return more && n > 0
		})
		s.Previous, err = finding, cmp.Or(err, scanErr) // only the first step has no covering entry here
	}
	for ; more && n > 0 && err == nil; n-- {
		s, err = ix.Step(s.Previous)
		more = err == nil && fn(&s)
	}
	return err
}

// EachStepIn calls fn for a finding's steps in [from, to), in order, until it returns false. Their Previous and Sum may be left out.
func (ix *Index) EachStepIn(finding, from, to uint64, fn func(*Step) bool) (err error) {
	h, err := ix.Head(finding)
	if to = min(to, h.LastStep+1); err != nil || from >= to {
		return err
	}
	covered, more := h.Claims-h.Relays > leastCovered && !h.Thinned() && !ix.held.WasDropped(finding), true
	if !covered {
		listErr := ix.eachUnder(&h, finding, from, func(r *Row) bool {
			if r.Seq >= to || r.Role == counting.Bystander {
				return r.Seq < to
			}
			var s Step
			s, err = ix.StepOf(r)
			return err == nil && fn(&s)
		})
		return cmp.Or(err, listErr)
	}
	if from <= finding && finding < to {
		if first, err := ix.Step(finding); err != nil || !fn(&first) {
			return err
		}
	}
	// Covering entries come newest first, so they are read in stretches that end at a mark.
	var stretch coveredSteps
	upTo := func(end uint64) bool {
		more, err = stretch.each(ix, h.Topic, finding, from, end, fn)
		from = end
		return more && err == nil
	}
	if from = max(from, finding+1); min(h.Claims, to-from) > marksInStretch*markEvery {
		marks := 0
		listErr := ix.eachPosting(listOfMarks, finding, from, func(mark uint64, _ []byte) bool {
			marks++
			return mark < to && (marks%marksInStretch != 0 || upTo(mark))
		})
		err = cmp.Or(err, listErr)
	}
	if more && err == nil {
		upTo(to)
	}
	return err
}

const marksInStretch = 16

// coveredSteps is room for some covering entries of one finding.
type coveredSteps struct {
	values []byte
	steps  []coveredStep
	step   Step
}

type coveredStep struct {
	seq   uint64
	value int // where it starts
}

// each calls fn for the later steps in [from, to), in order, until it returns false.
func (c *coveredSteps) each(ix *Index, topic Topic, finding, from, to uint64, fn func(*Step) bool) (more bool, err error) {
	if from >= to {
		return true, nil
	}
	c.values, c.steps = c.values[:0], c.steps[:0]
	err = ix.scanCoveringEntries(topic, finding, to-1, finding, func(_, step uint64, value []byte) bool {
		if step >= from {
			c.steps, c.values = append(c.steps, coveredStep{step, len(c.values)}), append(c.values, value...)
		}
		return step > from
	})
	for i := len(c.steps) - 1; i >= 0 && err == nil; i-- {
		if _, err = ix.base.readLaterStep(c.values[c.steps[i].value:], c.steps[i].seq, &c.step); err == nil && !fn(&c.step) {
			return false, nil
		}
	}
	return true, err
}

// coveredNames says which of a step's Names its covering entry has. Each spares a reader a page of the notes, and takes 16 bytes,
// so the first few steps of a finding have none. A key that is the report is not repeated.
func (s *Step) coveredNames() (covered [len(Names{})]bool, some bool) {
	covered = [...]bool{s.Text != 0, s.ReportRef != 0, s.KeyRef != 0 && s.KeyRef != s.ReportRef}
	return covered, s.Steps > leastCovered && s.States() && slices.Contains(covered[:], true)
}

func (w *Writer) appendNames(b []byte, s *Step) ([]byte, error) {
	covered, some := s.coveredNames()
	if !some {
		return b, nil
	}
	names, err := w.NamesOf(s)
	for i := range names {
		if covered[i] {
			b = append(b, names[i][:]...)
		}
	}
	return b, err
}

// readNames undoes appendNames.
func (s *Step) readNames(b []byte) (rest []byte, err error) {
	covered, some := s.coveredNames()
	if !some {
		return b, nil
	}
	for i := range s.names {
		if covered[i] && len(b) < len(s.names[i]) {
			return nil, errCutShort
		} else if covered[i] {
			b = b[copy(s.names[i][:], b):]
		}
	}
	if s.KeyRef == s.ReportRef {
		s.names[ofKey] = s.names[ofReport]
	}
	return b, nil
}
