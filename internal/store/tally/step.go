package tally

import (
	"tallowreach.example/echomem/internal/lineage"
	"tallowreach.example/echomem/internal/store/standing"
)

// Step is a claim that has a role in its finding's count, with the finding as
// that claim left it. Steps link back, so a reader can go over a finding without
// its relays, and tell how it stood at any seq.
type Step struct {
	standing.Claim // its Run is left 0
	Text           RunRef
	Previous       uint64 // the seq of the step before; 0 in the first
	Sum
}

// Sum is a finding's steps summed up as if nothing had been withdrawn or copied.
// So it bounds the finding's numbers, and is exact for most findings.
type Sum struct {
	Steps uint64
	// Own is the enrolments with a claim that can stand, and Cited those at or beneath any claim.
	Own, Cited lineage.Origins
	// First and Last are the earliest and latest claims that can stand.
	First, Last Moment
	// Grown is the seq of the latest step that added to Own, or else of the first step.
	Grown uint64
	// Whether any claim that can stand has a run, and whether any step is a retraction.
	Runs, Retractions bool
}

// Moment is when a claim was made, and by which enrolment.
type Moment struct {
	At uint64
	By uint32
}

// start makes s the first step of a finding.
func (s *Step) start(origins lineage.Origins) {
	s.Sum = Sum{Steps: 1, Cited: origins, Grown: s.Seq}
	if s.Role == standing.Own {
		now := Moment{s.At, s.Enrolment}
		s.Own, s.First, s.Last, s.Runs = origins, now, now, s.Text != 0
	}
}

// follow makes s the step after another. union joins two sets.
func (s *Step) follow(before *Step, origins lineage.Origins, union func(a, b lineage.Origins) (lineage.Origins, error)) (err error) {
	s.Previous, s.Sum = before.Seq, before.Sum
	s.Steps++
	if s.Role == standing.Retraction {
		s.Retractions = true
		return nil
	}
	if s.Cited, err = union(before.Cited, origins); err != nil || s.Role != standing.Own {
		return err
	}
	if before.Own == before.Cited {
		s.Own = s.Cited
	} else if s.Own, err = union(before.Own, origins); err != nil {
		return err
	}
	if s.Own.Size > before.Own.Size {
		s.Grown = s.Seq
	}
	now := Moment{s.At, s.Enrolment}
	if before.Own.Size == 0 || now.At < s.First.At {
		s.First = now
	}
	if before.Own.Size == 0 || now.At > s.Last.At {
		s.Last = now
	}
	s.Runs = s.Runs || s.Text != 0
	return nil
}

const firstStepNumbers, stepNumbers = 2, 14

// appendStep stores what the step's row cannot tell. For an observation that starts a finding and has no run, that is nothing.
func (w *Writer) appendStep(s *Step) noteRef {
	if s.Steps > 1 {
		return w.appendNote(
			uint64(s.Text), s.Clock-s.At, s.Seq-s.Previous, uint64(s.Target), s.Steps<<2|bit(s.Runs)<<1|bit(s.Retractions),
			s.Own.Ref, uint64(s.Own.Size), s.Cited.Ref, uint64(s.Cited.Size), s.Seq-s.Grown,
			s.First.At, uint64(s.First.By), s.Last.At-s.First.At, uint64(s.Last.By),
		)
	}
	if s.Text == 0 && len(w.entry.Parents) == 0 {
		return 0
	}
	return w.appendNote(uint64(s.Text), s.Clock-s.At)
}

func (r *Row) claim() standing.Claim {
	return standing.Claim{Seq: r.Seq, Clock: r.At, At: r.At, Enrolment: r.Signer, Role: r.Role}
}

// StepOf returns the step of a claim that is no Bystander.
func (ix *Index) StepOf(r *Row) (s Step, err error) {
	var n [stepNumbers]uint64
	if !r.Starts() {
		err = ix.readNote(r.note, n[:])
	} else if r.note != 0 {
		err = ix.readNote(r.note, n[:firstStepNumbers])
	}
	s.Claim, s.Text = r.claim(), RunRef(n[0])
	if s.Clock += n[1]; r.Starts() {
		s.start(r.Origins)
		return s, err
	}
	s.Previous, s.Target = r.Seq-n[2], uint32(n[3])
	s.Sum = Sum{
		Steps: n[4] >> 2, Runs: n[4]&2 != 0, Retractions: n[4]&1 != 0, Grown: r.Seq - n[9],
		Own: lineage.Origins{Ref: n[5], Size: uint32(n[6])}, Cited: lineage.Origins{Ref: n[7], Size: uint32(n[8])},
		First: Moment{n[10], uint32(n[11])}, Last: Moment{n[10] + n[12], uint32(n[13])},
	}
	return s, err
}

// Step is StepOf for a seq.
func (ix *Index) Step(seq uint64) (Step, error) {
	var r Row
	if err := ix.readRow(seq, &r); err != nil {
		return Step{}, err
	}
	return ix.StepOf(&r)
}
