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
	names Names // of one that was read from a covering entry which has them
}

// Sum is a finding's steps summed up as if nothing had been withdrawn or copied.
// So it bounds the finding's numbers, and is exact for most findings.
type Sum struct {
	Steps uint64
	// Own is the enrolments with a claim that can stand, and Cited those at or beneath any claim.
	Own, Cited lineage.Origins
	// First and Last are the earliest and latest claims that can stand.
	First, Last Timestamp
	// Grown is the seq of the latest step that added to Own, or else of the first step.
	Grown uint64
	// Whether claims that can stand may share a run with those of another enrolment, and whether any is a conclusion.
	Shared, Conclusions bool
	// Irregular says that some step is a retraction, a resolve, a copy, a conclusion over a run or a copy, or a borrowed derivation with a key, or has a method or an AfterResolve.
	Irregular bool
}

// Timestamp is when a claim was made, and by which enrolment.
type Timestamp struct {
	At uint64
	By uint32
}

// start makes s the first step of a finding.
func (s *Step) start(origins lineage.Origins) {
	s.Sum = Sum{Steps: 1, Cited: origins, Grown: s.Seq}
	if s.Role == counting.Own {
		now := Timestamp{s.At, s.Enrolment}
		s.Own, s.First, s.Last = lineage.One(s.Enrolment), now, now
	}
	s.flag()
}

// flag enters in the sum what kind of statement the step is. The runs table has no digests, so a report passes for shared.
func (s *Step) flag() {
	s.Shared = s.Shared || s.Trace.SeveralRuns() || s.ReportRef != 0
	s.Conclusions = s.Conclusions || s.Trace != 0
	s.Irregular = s.Irregular || s.Role == counting.Copy
	s.Irregular = s.Irregular || s.Trace&counting.Unsure != 0 || s.Role == counting.Borrowed && s.KeyRef != 0 || s.Method != 0 || s.BuiltAt > s.At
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
	return s.Timed || s.ReportRef != 0 || s.KeyRef != 0 || s.BuiltAt != 0 || s.Method != 0
}

func (s *Step) extras() [3]uint64 {
	if s.Timed {
		return [...]uint64{s.OwnTime - s.At, s.Seq - s.Parent, 0}
	}
	return [...]uint64{uint64(s.ReportRef), uint64(s.KeyRef), s.BuiltAt}
}

// setExtras undoes extras, in a step that has its row's fields.
func (s *Step) setExtras(n []uint64) {
	if s.Role != counting.Retraction {
		s.ReportRef, s.KeyRef, s.BuiltAt = DigestRef(n[0]), DigestRef(n[1]), n[2]
	} else if n[1] != 0 {
		s.Timed, s.OwnTime, s.Parent = true, s.At+n[0], s.Seq-n[1]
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
	now := Timestamp{s.At, s.Enrolment}
	if before.Own.Size == 0 || now.At < s.First.At {
		s.First = now
	}
	if before.Own.Size == 0 || now.At > s.Last.At {
		s.Last = now
	}
	return nil
}

// stepNumbers is what a step's row cannot tell: numbers of its own, then of its Sum unless it is the first, and last its Method.
type stepNumbers [methodNumber + 1]uint64

const ownNumbers, sumNumbers = 6, 11

// methodNumber lies beyond the others, so that it lengthens no note that lacks it.
const methodNumber = ownNumbers + sumNumbers

// appendStep stores a step's note. An observation that starts a finding and has no run needs none.
func (w *Writer) appendStep(finding uint64, s *Step) noteRef {
	if s.Seq == finding && s.Text == 0 && len(w.entry.Parents) == 0 && s.Clock == s.At && !s.hasExtras() {
		return 0
	}
	n := s.appendOwn(new(stepNumbers)[:0])
	if s.Seq != finding {
		n = s.appendSum(n, finding)
	}
	if s.Method != 0 {
		n = append(n[:methodNumber], uint64(s.Method))
	}
	return w.appendNote(finding, n...)
}

// appendOwn appends the step's own numbers.
func (s *Step) appendOwn(n []uint64) []uint64 {
	extras := s.extras()
	return append(append(n, uint64(s.Text), s.Clock-s.At, s.detail()), extras[:]...)
}

// appendSum appends those of a later step's Sum. Whatever is usual is 0.
func (s *Step) appendSum(n []uint64, finding uint64) []uint64 {
	now, first, last, grown := Timestamp{s.At, s.Enrolment}, s.First, s.Last, uint64(0)
	if s.Own.Size == 0 {
		first = now
	}
	if s.Last == s.First {
		last = now
	}
	if s.Grown != s.Seq {
		grown = 1 + back(finding, s.Seq, s.Grown)
	}
	n = append(n,
		back(finding, s.Seq, s.Previous), grown, (s.Steps-2)<<4|bit(s.Last == s.First)<<3|bit(s.Conclusions)<<2|bit(s.Shared)<<1|bit(s.Irregular),
		zigzag(now.At-first.At), uint64(now.By^first.By), zigzag(now.At-last.At), uint64(now.By^last.By),
	)
	return appendOrigins(appendOrigins(n, s.Own, lineage.Two(s.First.By, s.Last.By)), s.Cited, s.Own)
}

func appendOrigins(n []uint64, set, usual lineage.Origins) []uint64 {
	if set == usual {
		return append(n, 0, 0)
	}
	return append(n, set.Ref^nearRef(usual), uint64(set.Size)+1)
}

// nearRef returns a reference near which that of a larger set is likely to lie.
func nearRef(set lineage.Origins) uint64 { return set.Ref * bit(set.HasRecord()) }

// originsIn undoes appendOrigins.
func originsIn(n []uint64, usual lineage.Origins) lineage.Origins {
	if n[1] == 0 {
		return usual
	}
	return lineage.Origins{Ref: n[0] ^ nearRef(usual), Size: uint32(n[1] - 1)}
}

// setOwn undoes appendOwn, in a step that has its row's fields alone. The last number is its Method.
func (s *Step) setOwn(n []uint64) {
	s.Text, s.Clock = RunRef(n[0]), s.At+n[1]
	setDetail(&s.Claim, n[2])
	s.setExtras(n[3:])
	s.Method = counting.Method(n[len(n)-1])
}

// setSum undoes appendSum.
func (s *Step) setSum(finding uint64, n []uint64) {
	s.Previous = backTo(finding, s.Seq, n[0])
	s.Sum = Sum{
		Grown: s.Seq, Steps: n[2]>>4 + 2, Conclusions: n[2]&4 != 0, Shared: n[2]&2 != 0, Irregular: n[2]&1 != 0,
		First: Timestamp{s.At - unzigzag(n[3]), s.Enrolment ^ uint32(n[4])}, Last: Timestamp{s.At - unzigzag(n[5]), s.Enrolment ^ uint32(n[6])},
	}
	if n[1] != 0 {
		s.Grown = backTo(finding, s.Seq, n[1]-1)
	}
	if n[2]&8 != 0 {
		s.Last = s.First
	}
	s.Own = originsIn(n[7:], lineage.Two(s.First.By, s.Last.By))
	s.Cited = originsIn(n[9:], s.Own)
	if s.Own.Size == 0 {
		s.First, s.Last = Timestamp{}, Timestamp{}
	}
}

func (r *Row) claim() counting.Claim {
	return counting.Claim{Seq: r.Seq, Clock: r.At, At: r.At, Enrolment: r.Signer, Role: r.Role}
}

// StepOf returns the step of a claim that is no Bystander.
func (ix *Index) StepOf(r *Row) (s Step, err error) {
	var n stepNumbers
	if r.note != 0 {
		err = ix.readNote(r.note, n[:])
	}
	s.Claim = r.claim()
	s.setOwn(n[:])
	if r.Starts() {
		s.topic = Topic(r.link)
		s.start(r.Origins)
	} else {
		s.setSum(r.Finding, n[ownNumbers:])
	}
	return s, err
}

// Tested returns an observation's.
func (ix *Index) Tested(r *Row, signerTable *counting.SignerTable) (uint64, error) {
	if !r.MayHaveBuiltAt() {
		return signerTable.Tested(&counting.Claim{At: r.At}), nil
	}
	s, err := ix.StepOf(r)
	return signerTable.Tested(&s.Claim), err
}

// Step is StepOf for a seq.
func (ix *Index) Step(seq uint64) (Step, error) {
	var r Row
	if err := ix.readRow(seq, &r); err != nil {
		return Step{}, err
	}
	return ix.StepOf(&r)
}
