package tally

import (
	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/lineage"
)

// Step is a claim that has a role in its finding's count, with the finding as
// that claim left it. Steps link back, so a reader can go over a finding without
// its relays, and tell how it stood at any seq.
type Step struct {
	counting.Claim    // its Run, Report and Key are left 0
	Text              RunRef
	ReportRef, KeyRef DigestRef
	Previous          uint64 // the seq of the step before; 0 in the first
	Sum

	topic Topic // of a first step that was read from its row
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
	// Whether claims that can stand may share a run with those of another enrolment, and whether any is a conclusion.
	Shared, Conclusions bool
	// Irregular says that some step is a retraction, a resolve, a conclusion that needs a walk, or a borrowed derivation with a key.
	Irregular bool
}

// Moment is when a claim was made, and by which enrolment.
type Moment struct {
	At uint64
	By uint32
}

// start makes s the first step of a finding.
func (s *Step) start(origins lineage.Origins) {
	s.Sum = Sum{Steps: 1, Cited: origins, Grown: s.Seq}
	if s.Role == counting.Own {
		now := Moment{s.At, s.Enrolment}
		s.Own, s.First, s.Last = lineage.One(s.Enrolment), now, now
	}
	s.flag()
}

// flag enters in the sum what kind of statement the step is. The runs table has no digests, so a report passes for shared.
func (s *Step) flag() {
	s.Shared = s.Shared || s.Trace.SeveralRuns() || s.ReportRef != 0
	s.Conclusions = s.Conclusions || s.Trace != 0
	s.Irregular = s.Irregular || s.Trace.NeedsWalk() || s.Role == counting.Borrowed && s.KeyRef != 0
}

// aim notes what the step needs of the parent of a retraction or a resolve.
func (s *Step) aim(c *claim.Claim, parent *Row) {
	switch s.Role {
	case counting.Retraction:
		s.Target = parent.Signer
		if c.ByOwnTime {
			s.Timed, s.OwnTime, s.Parent = true, c.OwnTime(), parent.Seq
		}
	case counting.Reopening:
		s.Parent = parent.Seq
	}
}

// detail is the one number that the step's role needs.
func (s *Step) detail() uint64 {
	if s.Role == counting.Reopening {
		return s.Parent
	}
	return uint64(s.Trace) | uint64(s.Target)
}

func (s *Step) hasExtras() bool {
	return s.Timed || s.ReportRef != 0 || s.KeyRef != 0 || s.BuiltAt != 0
}

func (s *Step) appendExtras(b []byte) []byte {
	switch {
	case s.Timed:
		return appendNumbers(b, s.OwnTime-s.At, s.Seq-s.Parent, 0)
	case s.hasExtras():
		return appendNumbers(b, uint64(s.ReportRef), uint64(s.KeyRef), s.BuiltAt)
	}
	return b
}

// setExtras undoes appendExtras, in a step that has its row's fields. n is empty if it has none.
func (s *Step) setExtras(n []uint64) {
	s.ReportRef, s.KeyRef = 0, 0
	switch {
	case len(n) == 0:
	case s.Role == counting.Retraction:
		s.Timed, s.OwnTime, s.Parent = true, s.At+n[0], s.Seq-n[1]
	default:
		s.ReportRef, s.KeyRef, s.BuiltAt = DigestRef(n[0]), DigestRef(n[1]), n[2]
	}
}

func setDetail(s *counting.Claim, n uint64) {
	switch s.Role {
	case counting.Own:
		s.Trace = counting.Trace(n)
	case counting.Reopening:
		s.Parent = n
	default:
		s.Target = uint32(n)
	}
}

// follow makes s the step after another. union joins two sets.
func (s *Step) follow(before *Step, origins lineage.Origins, union func(a, b lineage.Origins) (lineage.Origins, error)) (err error) {
	s.Previous, s.Sum = before.Seq, before.Sum
	s.Steps++
	if !s.States() {
		s.Irregular = true
		return nil
	}
	s.flag()
	if s.Cited, err = union(before.Cited, origins); err != nil || s.Role != counting.Own {
		return err
	}
	if signer := lineage.One(s.Enrolment); before.Own == before.Cited && origins == signer {
		s.Own = s.Cited
	} else if s.Own, err = union(before.Own, signer); err != nil {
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
	return nil
}

// A finding's first step has one more number if it is a conclusion. Any extras come after the rest.
const firstStepNumbers, stepNumbers, extraNumbers = 2, 14, 3

// appendStep stores what the step's row cannot tell. For an observation that starts a finding and has no run, that is nothing.
func (w *Writer) appendStep(s *Step) noteRef {
	if s.Steps > 1 {
		return w.endNote(s.appendNumbers(w.scratch[:0]))
	}
	if s.Text == 0 && len(w.entry.Parents) == 0 && s.Clock == s.At && !s.hasExtras() {
		return 0
	}
	b := appendNumbers(w.scratch[:0], uint64(s.Text), s.Clock-s.At)
	if s.Trace != 0 {
		b = appendNumbers(b, s.detail())
	}
	return w.endNote(s.appendExtras(b))
}

// appendNumbers appends what the row of a later step cannot tell.
func (s *Step) appendNumbers(b []byte) []byte {
	first, last := s.First.At, s.Last.At
	if s.Own.Size > 0 { // mostly a few bytes, or 0
		first, last = first^s.At, last^s.At
	}
	return s.appendExtras(appendNumbers(b,
		uint64(s.Text), s.Clock-s.At, s.Seq-s.Previous, s.detail(), s.Steps<<3|bit(s.Conclusions)<<2|bit(s.Shared)<<1|bit(s.Irregular),
		s.Own.Ref, uint64(s.Own.Size), s.Cited.Ref^s.Own.Ref, uint64(s.Cited.Size), s.Seq-s.Grown,
		first, uint64(s.First.By), last, uint64(s.Last.By^s.Enrolment),
	))
}

// setNumbers undoes appendNumbers, in a step that has its row's fields.
func (s *Step) setNumbers(n []uint64) {
	s.setExtras(n[stepNumbers:])
	s.Text, s.Clock, s.Previous = RunRef(n[0]), s.At+n[1], s.Seq-n[2]
	setDetail(&s.Claim, n[3])
	s.Sum = Sum{
		Steps: n[4] >> 3, Conclusions: n[4]&4 != 0, Shared: n[4]&2 != 0, Irregular: n[4]&1 != 0, Grown: s.Seq - n[9],
		Own: lineage.Origins{Ref: n[5], Size: uint32(n[6])}, Cited: lineage.Origins{Ref: n[7] ^ n[5], Size: uint32(n[8])},
		First: Moment{n[10], uint32(n[11])}, Last: Moment{n[12], uint32(n[13]) ^ s.Enrolment},
	}
	if s.Own.Size > 0 {
		s.First.At, s.Last.At = s.First.At^s.At, s.Last.At^s.At
	}
}

func (r *Row) claim() counting.Claim {
	return counting.Claim{Seq: r.Seq, Clock: r.At, At: r.At, Enrolment: r.Signer, Role: r.Role}
}

// StepOf returns the step of a claim that is no Bystander.
func (ix *Index) StepOf(r *Row) (s Step, err error) {
	var room [stepNumbers + extraNumbers]uint64
	n := room[:r.noteNumbers()]
	if r.note != 0 {
		err = ix.readNote(r.note, n)
	}
	s.set(r, n)
	return s, err
}

// Tested returns an observation's.
func (ix *Index) Tested(r *Row) (uint64, error) {
	if !r.MayHaveBuiltAt() {
		return r.At, nil
	}
	s, err := ix.StepOf(r)
	return s.Tested(), err
}

// set makes s the step of a row, given the numbers of its note.
func (s *Step) set(r *Row, n []uint64) {
	s.Claim = r.claim()
	if !r.Starts() {
		s.setNumbers(n)
		return
	}
	s.Text, s.Clock, s.topic = RunRef(n[0]), s.At+n[1], Topic(r.link)
	n = n[firstStepNumbers:]
	if r.Concludes() {
		s.Trace, n = counting.Trace(n[0]), n[1:]
	}
	s.setExtras(n)
	s.start(r.Origins)
}

// Step is StepOf for a seq.
func (ix *Index) Step(seq uint64) (Step, error) {
	var r Row
	if err := ix.readRow(seq, &r); err != nil {
		return Step{}, err
	}
	return ix.StepOf(&r)
}
