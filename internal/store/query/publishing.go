package query

import (
	"cmp"
	"context"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/standing"
	"tallowreach.example/echomem/internal/store/tally"
)

// What a node must know before it signs a claim.

// RetractionClocks returns the clocks, from one on, of an origin's retractions in a finding, withdrawn ones too.
// It reads only memory if the origin has never retracted anything.
func (q *Queries) RetractionClocks(origin string, id claim.FindingID, from uint64) (clocks []uint64, err error) {
	err = q.source.Read(func(p tally.Pinned) error {
		if !p.State.HasRetracted(origin) {
			return nil
		}
		v := q.viewOf(context.Background(), p)
		finding, found, err := v.ix.Find(&id)
		if found && err == nil {
			clocks, err = v.ix.RetractionClocks(p.State, origin, finding, from)
		}
		return err
	})
	return clocks, err
}

// StatementClocks returns the clocks, from one on, of an origin's observations and derivations in a finding.
func (q *Queries) StatementClocks(origin string, id claim.FindingID, from uint64) (clocks []uint64, err error) {
	err = q.read(context.Background(), func(v *view) error {
		finding, found, err := v.ix.Find(&id)
		if !found || err != nil {
			return err
		}
		s, err := v.latest(finding)
		if err != nil {
			return err
		}
		return v.withDossier(&s, func(d *dossier, n int) error {
			for _, c := range d.claims[:n] {
				if c.Clock >= from && c.States() && v.census.Name(c.Enrolment) == origin {
					clocks = append(clocks, c.Clock)
				}
			}
			return nil
		})
	})
	return clocks, err
}

// PendingClocks is StatementClocks, or RetractionClocks, for pending claims. It reads only memory.
func (q *Queries) PendingClocks(origin string, id claim.FindingID, retractions bool, from uint64) []uint64 {
	return q.pool.Clocks(origin, id, retractions, from)
}

// FindingStatedBy returns the finding of an observation or a derivation, pending or not, or else zero.
func (q *Queries) FindingStatedBy(id claim.ID) (none claim.FindingID, err error) {
	stated := func(c *claim.Claim) claim.FindingID {
		if !c.Kind.States() {
			return none
		}
		return c.Finding()
	}
	if w, err := q.pool.Find(&id); err != nil {
		return none, err
	} else if w != nil {
		return stated(&w.Claim), nil
	}
	return answer(context.Background(), q, func(v *view) (claim.FindingID, error) {
		seq, held, err := v.SeqOf(&id)
		if !held || err != nil {
			return none, err
		}
		h, err := v.Load(seq)
		return stated(&h.Claim), err
	})
}

// ResolveParent returns the parent for a resolve that names only a finding, or ErrNotFound. That is the parent of the
// origin's resolve with the same time and body, if there is one, and else the first claim that this store accepted there.
func (q *Queries) ResolveParent(origin string, id claim.FindingID, at uint64, body string) (claim.ID, error) {
	return answer(context.Background(), q, func(v *view) (parent claim.ID, err error) {
		s, err := v.find(&id)
		if err != nil {
			return parent, err
		}
		err = v.withDossier(&s, func(d *dossier, n int) (err error) {
			for _, c := range d.claims[:n] {
				if c.Role != standing.Resolution || c.At != at || v.census.Name(c.Enrolment) != origin {
					continue
				}
				if h, err := v.Load(c.Seq); err != nil {
					return err
				} else if h.Body == body {
					parent = h.Parents[0]
					return nil
				}
			}
			parent, err = v.idOf(d.claims[0].Seq)
			return err
		})
		return parent, err
	})
}

// Ties reports whether another origin has a claim in a finding with both a run and a clock.
func (q *Queries) Ties(origin string, id claim.FindingID, run string, clock uint64) (tied bool, err error) {
	err = q.read(context.Background(), func(v *view) error {
		finding, found, err := v.ix.Find(&id)
		if !found || err != nil {
			return err
		}
		s, err := v.latest(finding)
		if err != nil || clock < s.First.At || clock > s.Last.At || s.Own.Size == 1 && v.census.Name(s.First.By) == origin {
			return err
		}
		if used, err := v.ix.MayHaveRun(finding, &s.head, &s.Step, run); !used || err != nil {
			return err
		}
		return v.withDossier(&s, func(d *dossier, n int) error {
			number, known := d.runs.numbers[run]
			tied = known && slices.ContainsFunc(d.claims[:n], func(c standing.Claim) bool {
				return c.Clock == clock && c.Run == number && v.census.Name(c.Enrolment) != origin
			})
			return nil
		})
	})
	return tied, err
}

// AnyRetraction returns the index of the first of some ids that is an accepted retraction or resolve, or -1.
func (q *Queries) AnyRetraction(ids []claim.ID) (index int, err error) {
	return answer(context.Background(), q, func(v *view) (int, error) {
		for i := 0; i < len(ids) && v.state.AnyRetracted(); i++ {
			seq, held, err := v.SeqOf(&ids[i])
			if err != nil {
				return -1, err
			} else if !held {
				continue
			}
			if r, err := v.ix.Row(seq); err != nil || r.Kind == claim.Retract || r.Kind == claim.Resolve {
				return i, err
			}
		}
		return -1, nil
	})
}

// HasFinding reports whether any accepted claim makes a statement.
func (q *Queries) HasFinding(id claim.FindingID) (bool, error) {
	return answer(context.Background(), q, func(v *view) (bool, error) {
		_, found, err := v.ix.Find(&id)
		return found, err
	})
}

// Statement returns the text that a claim must have to join a finding, as it is
// spelt there and even if it is withheld, or ErrNotFound.
func (q *Queries) Statement(id claim.FindingID) (subject, verdict, body string, err error) {
	err = q.read(context.Background(), func(v *view) error {
		finding, found, err := v.ix.Find(&id)
		if !found || err != nil {
			return cmp.Or(err, ErrNotFound)
		}
		first, err := v.speakerOf(finding)
		if subject, verdict = first.Subject, first.Verdict; verdict == "" {
			body = first.Body
		}
		return err
	})
	return subject, verdict, body, err
}
