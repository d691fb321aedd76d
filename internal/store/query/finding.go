package query

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"strings"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/lineage"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/standing"
	"tallowreach.example/echomem/internal/store/tally"
)

// Finding is one statement and its numbers. Body is empty where there is a
// verdict, since each of its claims may then have its own.
type Finding struct {
	ID                     claim.FindingID
	Subject, Verdict, Body string
	Withheld               bool   // Body is left out
	Count                  int    // origins with a standing claim in it
	Nodes                  int    // on which those claims were signed
	FirstAt, LastAt        uint64 // of those claims, or 0
	Cited                  int    // origins at or beneath any of its claims
	Claims, Relays         int    // messages, and how many of them are relays
}

func (f Finding) size() int { return len(f.Subject) + len(f.Body) }

// Threshold is the least numbers that a finding must have.
type Threshold struct{ MinCount, MinCited, MinNodes int }

// Meets reports whether a finding has a threshold's numbers.
func (f *Finding) Meets(t Threshold) bool {
	return f.Count >= t.MinCount && f.Cited >= t.MinCited && f.Nodes >= t.MinNodes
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
	h, err := v.ix.Head(finding)
	if s = (stage{finding, end, h, v.WasDropped(h.Speaker), unknownStep}); err != nil || s.dead || h.Thinned() {
		return s, err
	}
	s.Step, err = v.ix.Step(h.LastStep)
	for err == nil && s.Seq >= end && s.Steps > 1 {
		s.Step, err = v.ix.Step(s.Previous)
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
func (v *view) summed(f *Finding, s *stage, census *standing.Census) (ok bool, err error) {
	if s.head.Thinned() || s.Retractions || s.Runs && s.Own.Size > 1 {
		return false, nil
	}
	if enrolment, one := s.Own.Only(); one {
		if !census.Revoked(enrolment) {
			f.Count, f.Nodes = 1, 1
		}
		return !census.Voided(enrolment, s.First.At, s.Last.At), nil
	}
	members, err := v.ix.Graph.Members(s.Own)
	f.Count, f.Nodes = census.Count(members), census.Nodes(members)
	return !census.AnyVoided(members, s.First.At, s.Last.At), err
}

// numbers returns a finding's numbers at a stage. Without span, it may leave FirstAt and LastAt out.
func (v *view) numbers(s *stage, census *standing.Census, span bool) (f Finding, err error) {
	if !s.head.Thinned() {
		f.Claims, f.Relays = int(s.head.Claims), int(s.head.Relays)
		if f.Cited, err = v.count(s.Cited, census); err != nil {
			return f, err
		}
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
			f.Claims, f.Relays, f.Cited = d.members, d.relays, census.Count(d.citedBy(n))
		}
		r, err := d.reckon(v, n, census, span)
		if f.Count, f.Nodes = int(r.After(n).Count), int(r.After(n).Nodes); span {
			f.FirstAt, f.LastAt = d.span(r)
		}
		return err
	})
	return f, err
}

// describe fills in a finding's statement, with copies, which do not keep the rest of the claim in memory.
func (v *view) describe(f *Finding, finding uint64) error {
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

// whole returns a finding's statement and all its numbers at a stage.
func (v *view) whole(s *stage) (Finding, error) {
	f, err := v.numbers(s, v.census, true)
	if err == nil {
		err = v.describe(&f, s.finding)
	}
	return f, err
}

// Witness is one claim by a counted origin.
type Witness struct {
	Origin string
	ID     claim.ID
}

// Finding returns a finding and a standing claim of each origin in its count, or ErrNotFound.
func (q *Queries) Finding(id claim.FindingID) (f Finding, witnesses []Witness, err error) {
	err = q.read(context.Background(), func(v *view) error {
		s, err := v.find(&id)
		if err == nil {
			f, err = v.whole(&s)
		}
		if err == nil {
			witnesses, err = v.witnessesOf(&s, math.MaxInt)
		}
		return err
	})
	return f, witnesses, err
}

// witnessesOf returns each counted origin's standing claim that was accepted first.
func (v *view) witnessesOf(s *stage, limit int) ([]Witness, error) {
	first := map[uint32]uint64{} // by origin
	summed, err := v.summed(new(Finding), s, v.census)
	if summed && err == nil {
		err = v.eachGrowth(s.Step, func(c *standing.Claim) {
			if c.Role == standing.Own && !v.census.Revoked(c.Enrolment) {
				first[v.census.Origin(c.Enrolment)] = c.Seq
			}
		})
	} else if err == nil {
		err = v.withReckoning(s, func(d *dossier, r *standing.Reckoning) error {
			for i := r.Len() - 1; i >= 0; i-- {
				if r.Fate(i) == standing.Stands {
					first[v.census.Origin(d.claims[i].Enrolment)] = d.claims[i].Seq
				}
			}
			return nil
		})
	}
	if err != nil {
		return nil, err
	}
	return v.witnesses(first, limit)
}

// eachGrowth calls fn, newest first, for the first step and each that added to Own.
func (v *view) eachGrowth(s tally.Step, fn func(*standing.Claim)) (err error) {
	for err == nil {
		next := s.Grown
		if next == s.Seq {
			if fn(&s.Claim); s.Steps == 1 {
				break
			}
			next = s.Previous
		}
		s, err = v.ix.Step(next)
	}
	return err
}

// withReckoning calls fn with the fates of a finding's claims at a stage.
func (v *view) withReckoning(s *stage, fn func(*dossier, *standing.Reckoning) error) error {
	return v.withDossier(s, func(d *dossier, n int) error {
		r, err := d.reckon(v, n, v.census, true)
		if err != nil {
			return err
		}
		return fn(d, r)
	})
}

// witnesses lists some origins in order of name. The first limit of them get the id of their claim.
func (v *view) witnesses(seqs map[uint32]uint64, limit int) (list []Witness, err error) {
	origins := byName(v, seqs)
	list = make([]Witness, len(origins))
	inLogOrder := make([]int, min(len(origins), limit))
	for i, origin := range origins {
		if list[i].Origin = v.census.Name(origin); i < limit {
			inLogOrder[i] = i
		}
	}
	slices.SortFunc(inLogOrder, func(i, j int) int { return cmp.Compare(seqs[origins[i]], seqs[origins[j]]) })
	for _, i := range inLogOrder {
		if list[i].ID, err = v.idOf(seqs[origins[i]]); err != nil {
			return nil, err
		}
	}
	return list, nil
}

func byName[V any](v *view, origins map[uint32]V) []uint32 {
	return slices.SortedFunc(maps.Keys(origins), func(a, b uint32) int { return strings.Compare(v.census.Name(a), v.census.Name(b)) })
}
