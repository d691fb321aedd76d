package query

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"strings"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/lineage"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/tally"
)

// Finding is one statement and its numbers. Body is empty where there is a
// verdict, since each of its claims may then have its own.
type Finding struct {
	ID                     claim.FindingID
	Subject, Verdict, Body string
	Withheld               bool   // Body is left out
	Count                  int    // origins with a standing claim in it
	Nodes                  int    // on which the first such claim of each was signed
	FirstAt, LastAt        uint64 // of those claims, or 0
	Cited                  int    // origins at or beneath any of its unrevoked observations and derivations
	Claims, Relays         int    // messages, and how many of them are relays

	// OpenCount is the origins with a standing claim that is later than the latest resolve, or Count if there is none.
	OpenCount  int
	ResolvedAt uint64 // of that resolve, or 0
	ResolvedBy string // its origin

	// CitedWithdrawn is the origins that are not counted, and have withdrawn all their roots beneath its derivations.
	// CitedUnchecked says that there were too many of those to read. Neither is in a watch's event, or in an explanation's other findings.
	CitedWithdrawn int
	CitedUnchecked bool
}

func (f Finding) size() int { return len(f.Subject) + len(f.Body) }

// Threshold is the least numbers that a finding must have.
type Threshold struct {
	MinCount, MinCited, MinNodes int
	Open                         bool // MinCount is of OpenCount, and a resolved finding must have one
}

// Meets reports whether a finding has a threshold's numbers.
func (f *Finding) Meets(t Threshold) bool {
	closed := t.Open && f.ResolvedBy != "" && f.OpenCount == 0
	return t.countOf(f) >= t.MinCount && f.Cited >= t.MinCited && f.Nodes >= t.MinNodes && !closed
}

// countOf returns the count that the threshold goes by.
func (t Threshold) countOf(f *Finding) int {
	if t.Open {
		return f.OpenCount
	}
	return f.Count
}

// witnesses returns the fewest enrolments with a standing claim that can meet the threshold.
func (t Threshold) witnesses() int { return max(t.MinCount, t.MinNodes) }

// within reports whether a finding could meet the threshold, whatever is withdrawn.
func (t Threshold) within(s *tally.Sum) bool {
	return int(s.Own.Size) >= t.witnesses() && int(s.Cited.Size) >= t.MinCited
}

// stage is a finding as it was among the claims below a seq.
type stage struct {
	finding, end uint64
	head         tally.Head // as of this moment, whatever the end
	dead         bool       // all its claims have been dropped
	// Step is its last. That of a thinned finding says only that nothing is known.
	tally.Step
}

var unknownStep = tally.Step{Sum: tally.Sum{
	Own: lineage.Origins{Size: math.MaxInt32}, Cited: lineage.Origins{Size: math.MaxInt32}, Last: tally.Moment{At: math.MaxUint64},
}}

// latest returns a finding as it stands.
func (v *view) latest(finding uint64) (stage, error) { return v.stageBefore(finding, v.Head.Claims) }

// stageBefore returns a finding as it was among the claims below a seq, which must include its first.
func (v *view) stageBefore(finding, end uint64) (s stage, err error) {
	if c := v.card; c != nil && c.Finding == finding && c.Whole && end == v.Head.Claims {
		return stage{finding, end, c.Head, false, c.Step}, nil
	}
	h, err := v.ix.Head(finding)
	if s = (stage{finding, end, h, v.WasDropped(h.Speaker), unknownStep}); err != nil || s.dead || h.Thinned() {
		return s, err
	}
	s.Step, err = v.ix.Step(h.LastStep)
	for back := 0; err == nil && s.Seq >= end && s.Steps > 1; back++ {
		previous := s.Previous
		if back == readStep { // a watch that is far behind comes here again and again
			err = v.withDossier(&s, func(d *dossier, n int) error {
				previous = d.claims[max(d.below(end), 1)-1].Seq
				return nil
			})
		}
		if err == nil {
			s.Step, err = v.ix.Step(previous)
		}
	}
	return s, err
}

// speakerOf returns a claim that makes a finding's statement.
func (v *view) speakerOf(finding uint64) (ledger.Held, error) {
	if !v.WasDropped(finding) {
		return v.load(finding)
	}
	h, err := v.ix.Head(finding)
	if err != nil {
		return ledger.Held{}, err
	}
	return v.load(h.Speaker)
}

// find returns the finding with an id as it stands, or ErrNotFound.
func (v *view) find(id *claim.FindingID) (stage, error) {
	finding, found, err := v.ix.Find(id)
	if !found || err != nil {
		return stage{}, cmp.Or(err, ErrNotFound)
	}
	return v.latest(finding)
}

// summed fills in Count and Nodes if the stage's sum tells them. It does where every
// claim that can stand does, unless it is revoked.
func (v *view) summed(f *Finding, s *stage, census *counting.Census) (ok bool, err error) {
	if s.head.Thinned() || s.Irregular || s.Shared && s.Own.Size > 1 {
		return false, nil
	}
	if enrolment, one := s.Own.Only(); one {
		if !census.Revoked(enrolment) {
			f.Count, f.Nodes = 1, 1
		}
		f.OpenCount = f.Count
		shaken := s.Conclusions && v.state.MayHaveWithdrawn(census, enrolment)
		return !shaken && !census.Voided(enrolment, s.First.At, s.Last.At), nil
	}
	members, err := v.ix.Graph.Members(s.Own)
	f.Count, f.Nodes = census.Count(members), census.Nodes(members)
	f.OpenCount = f.Count
	if s.Conclusions {
		for enrolment := range members.All() {
			if v.state.MayHaveWithdrawn(census, enrolment) {
				return false, err
			}
		}
	}
	return !census.AnyVoided(members, s.First.At, s.Last.At) && !census.AnyMoved(members), err
}

// numbers returns a finding's numbers at a stage. Without span, it may leave FirstAt and LastAt out.
func (v *view) numbers(s *stage, census *counting.Census, span bool) (f Finding, err error) {
	if !s.head.Thinned() {
		f.Claims, f.Relays = int(s.head.Claims), int(s.head.Relays)
	}
	if f.Cited, err = v.cited(s, census); err != nil {
		return f, err
	}
	summed, err := v.summed(&f, s, census)
	if err != nil || summed && (f.Count == 0 || !span) {
		return f, err
	}
	if summed && !census.Revoked(s.First.By) && !census.Revoked(s.Last.By) {
		f.FirstAt, f.LastAt = s.First.At, s.Last.At
		return f, nil
	}
	err = v.withDossier(s, func(d *dossier, n int) error {
		if s.head.Thinned() {
			f.Claims, f.Relays = d.members, d.relays
		}
		r, err := d.reckon(v, s, n, census, span)
		if err != nil {
			return err
		}
		f.take(r.Before(s.end), d, census)
		if span {
			f.FirstAt, f.LastAt = r.span()
		}
		return nil
	})
	return f, err
}

// take fills in the numbers that a reckoning of a dossier gives.
func (f *Finding) take(n counting.Numbers, d *dossier, census *counting.Census) {
	f.Count, f.Nodes, f.OpenCount = int(n.Count), int(n.Nodes), int(n.Open)
	f.ResolvedAt, f.ResolvedBy = 0, ""
	if n.Resolve != counting.None {
		resolve := &d.claims[n.Resolve]
		f.ResolvedAt, f.ResolvedBy = resolve.At, census.Name(resolve.Enrolment)
	}
}

// describe fills in a finding's statement, with copies, which do not keep the rest of the claim in memory.
func (v *view) describe(f *Finding, finding uint64) error {
	if c := v.card; c != nil && c.Finding == finding && f.describeBy(c) {
		return nil
	} else if c := v.entry.Statement(finding); f.describeBy(&c) {
		return nil
	}
	first, err := v.speakerOf(finding)
	if err != nil {
		return err
	}
	if f.ID, f.Subject, f.Verdict = first.Finding(), strings.Clone(first.Subject), strings.Clone(first.Verdict); f.Verdict != "" {
		return nil
	}
	hidden, err := v.hidden()
	if f.Withheld = hidden.findings[f.ID]; !f.Withheld {
		f.Body = strings.Clone(first.Body)
	}
	return err
}

// describeBy fills in a finding's statement, if its card has it.
func (f *Finding) describeBy(c *tally.Card) (ok bool) {
	if c.Verdict != "" {
		f.ID, f.Subject, f.Verdict = claim.FindingOf(c.Subject, c.Verdict, ""), c.Subject, c.Verdict
	}
	return c.Verdict != ""
}

// holding makes a list's fn from one that takes findings, and is spared whatever their cards tell.
func (v *view) holding(fn func(finding uint64) bool) func(*tally.Card) bool {
	return func(c *tally.Card) bool {
		v.card = c
		defer func() { v.card = nil }()
		return fn(c.Finding)
	}
}

// whole returns a finding's statement and all its numbers at a stage.
func (v *view) whole(s *stage) (Finding, error) {
	f, err := v.numbers(s, v.census, true)
	if err == nil {
		err = v.describe(&f, s.finding)
	}
	if err == nil {
		err = v.checkGroundsAt(&f, s)
	}
	return f, err
}

// Witness is one claim by a counted origin.
type Witness struct {
	Origin string
	ID     claim.ID
}

// Finding returns a finding and a standing claim of each origin in its count, or ErrNotFound.
func (q *Queries) Finding(id claim.FindingID) (Finding, []Witness, error) {
	f, witnesses, _, err := q.VersionedFinding(id)
	return f, witnesses, err
}

// VersionedFinding is Finding, with the version of the same moment.
func (q *Queries) VersionedFinding(id claim.FindingID) (Finding, []Witness, Version, error) {
	return q.readFinding(id, true)
}

// FindingNumbers is VersionedFinding without the witnesses and the version's ByNode, whose cost grows with the count.
func (q *Queries) FindingNumbers(id claim.FindingID) (Finding, Version, error) {
	f, _, version, err := q.readFinding(id, false)
	return f, version, err
}

func (q *Queries) readFinding(id claim.FindingID, withWitnesses bool) (f Finding, witnesses []Witness, version Version, err error) {
	err = q.read(context.Background(), func(v *view) error {
		s, err := v.find(&id)
		if err == nil {
			f, err = v.whole(&s)
		}
		if err == nil && withWitnesses {
			witnesses, err = v.witnessesOf(&s)
		}
		if err == nil {
			version, err = v.version(&s, v.census, withWitnesses)
		}
		return err
	})
	return f, witnesses, version, err
}

// witnessesOf returns each counted origin's standing claim of the lowest id. The caller must not change them.
func (v *view) witnessesOf(s *stage) (list []Witness, err error) {
	err = v.withReckoning(s, v.census, func(_ *dossier, r *reckoning) (err error) {
		if r.witnesses == nil || r.witnessed != r.Settled() {
			r.witnesses, err = v.witnesses(r.Witnesses())
			r.witnessed = r.Settled()
		}
		list = r.witnesses
		return err
	})
	return list, err
}

// witnesses lists some origins in order of name, each with the id of its claim.
func (v *view) witnesses(seqs map[uint32]uint64) (_ []Witness, err error) {
	type placed struct {
		seq   uint64
		place int
	}
	list, inLogOrder := make([]Witness, len(seqs)), make([]placed, len(seqs))
	for i, origin := range byName(v, seqs) {
		list[i].Origin, inLogOrder[i] = v.census.Name(origin), placed{seqs[origin], i}
	}
	slices.SortFunc(inLogOrder, func(a, b placed) int { return cmp.Compare(a.seq, b.seq) })
	for _, p := range inLogOrder {
		if list[p.place].ID, err = v.idOf(p.seq); err != nil {
			return nil, err
		}
	}
	return list, nil
}

func byName[V any](v *view, origins map[uint32]V) []uint32 {
	return slices.SortedFunc(maps.Keys(origins), func(a, b uint32) int { return strings.Compare(v.census.Name(a), v.census.Name(b)) })
}
