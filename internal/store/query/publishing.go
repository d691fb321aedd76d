package query

import (
	"cmp"
	"context"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/tally"
)

// What a node must know before it signs a claim.

// HasRetracted reports whether an origin has signed any retraction. It reads only memory.
func (q *Queries) HasRetracted(origin string) (has bool) {
	_ = q.source.Read(func(p tally.Pinned) error { has = p.State.HasRetracted(origin); return nil }) // the publish will meet the error
	return has
}

// RetractedUntil returns the clock of an origin's latest retraction in a finding, or 0.
// A claim with a later clock is not withdrawn.
func (q *Queries) RetractedUntil(origin string, id claim.FindingID) (clock uint64, err error) {
	return answer(context.Background(), q, func(v *view) (uint64, error) {
		if !v.state.HasRetracted(origin) {
			return 0, nil
		}
		finding, found, err := v.ix.Find(&id)
		if !found || err != nil {
			return 0, err
		}
		latest, err := v.ix.LatestRetraction(v.state, v.census, origin, finding, v.Head.Claims)
		return latest.Clock(), err
	})
}

// StatedUntil returns the clock of an origin's latest observation or derivation in
// a finding, or 0. A retraction with a later clock withdraws them all.
func (q *Queries) StatedUntil(origin string, id claim.FindingID) (clock uint64, err error) {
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
				if c.Clock > clock && c.States() && v.census.Name(c.Enrolment) == origin {
					clock = c.Clock
				}
			}
			return nil
		})
	})
	return clock, err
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
