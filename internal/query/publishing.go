package query

import (
	"cmp"
	"context"
	"crypto/sha256"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/pool"
	"tallowreach.example/echomem/internal/store/tally"
)

// What a node must know before it signs a claim.

// AcceptedTimes returns those of the accepted claims of a side, withdrawn ones too. For retractions, it reads only memory if the
// origin has never made one. For statements in an unknown finding, it reads all the claims whose clocks are not below From.
func (q *Queries) AcceptedTimes(side pool.Side) (times []uint64, err error) {
	err = q.Source.Read(func(p tally.Pinned) error {
		if side.Retractions && !p.State.HasRetracted(side.Origin) {
			return nil
		}
		v := q.ViewOf(context.Background(), p)
		if side.Finding == (claim.FindingID{}) && !side.Retractions {
			times, err = v.timesAnywhere(&side)
			return err
		}
		finding, found, err := v.Index.Find(&side.Finding)
		switch {
		case !found || err != nil:
		case side.Retractions:
			times, err = v.Index.RetractionTimes(p.State, side.Origin, finding, side.From)
		default:
			times, err = v.timesIn(finding, &side)
		}
		return err
	})
	return times, err
}

func (v *View) timesIn(finding uint64, side *pool.Side) (times []uint64, err error) {
	s, err := v.Latest(finding)
	if err != nil {
		return nil, err
	}
	err = v.eachStepBy(&s, side.Origin, side.From, func(c *counting.Claim) (err error) {
		times = v.appendTime(times, c, side, &err)
		return err
	})
	return times, err
}

func (v *View) timesAnywhere(side *pool.Side) (times []uint64, err error) {
	from := claim.MakeID(side.From, [sha256.Size]byte{})
	scanErr := v.Scan(from[:], nil, func(_ []byte, seq uint64) bool {
		var r tally.Row
		if r, err = v.Index.Row(seq); err != nil || !r.States() || v.SignerTable.Name(r.Signer) != side.Origin {
			return err == nil
		}
		var s tally.Step
		s, err = v.Index.StepOf(&r)
		times = v.appendTime(times, &s.Claim, side, &err)
		return err == nil
	})
	return slices.DeleteFunc(times, func(time uint64) bool { return time > side.Believed }), cmp.Or(err, scanErr)
}

// appendTime appends a claim's, if it is one of a side's statements. It leaves any error in *err.
func (v *View) appendTime(times []uint64, c *counting.Claim, side *pool.Side, err *error) []uint64 {
	time := c.Clock
	if time < side.From || !c.States() || v.SignerTable.Name(c.Enrolment) != side.Origin {
		return times
	}
	if side.OwnTimes && time > c.At && !c.Observes() {
		time = v.ownTime(err)(c)
	}
	if time < side.From {
		return times
	}
	return append(times, time)
}

// PendingTimes is AcceptedTimes for pending claims. It reads only memory.
func (q *Queries) PendingTimes(side pool.Side) []uint64 { return q.pool.Times(side) }

// Withdrawn returns the first of an origin's claims in a finding that a new one with a key would
// repeat: one that is voided or retracted, and has that as its key, its run or its report.
func (q *Queries) Withdrawn(origin string, id claim.FindingID, key claim.Digest) (held ledger.Held, found bool, err error) {
	err = q.withWithdrawals(origin, id, func(w *withdrawals) error {
		first, err := w.firstToSpend(key)
		if found = first != nil && err == nil; found {
			held, err = w.Load(first.Seq)
		}
		return err
	})
	return held, found, err
}

// MostCompared bounds the blocks that one request reads, if its agent gives one key to ever new text.
const MostCompared = 256

// WithdrawnLike is Withdrawn for any such claim that passes a test, among the MostCompared that came last.
func (q *Queries) WithdrawnLike(origin string, id claim.FindingID, key claim.Digest, like func(*ledger.Held) bool) (held ledger.Held, found bool, err error) {
	return q.lastBearer(origin, id, key, like, (*withdrawals).spends)
}

// lastBearer returns the last of an origin's claims with a name that is withdrawn in some way, and passes a test.
func (q *Queries) lastBearer(
	origin string, id claim.FindingID, name claim.Digest, like func(*ledger.Held) bool, withdrawn func(*withdrawals, *counting.Claim, *error) bool,
) (held ledger.Held, found bool, err error) {
	err = q.withWithdrawals(origin, id, func(w *withdrawals) error {
		if !w.maySpend() {
			return nil
		}
		bearers, err := w.bearersOf(w.in, name)
		for i, left := len(bearers)-1, MostCompared; i >= 0 && left > 0 && !found && err == nil; i-- {
			if c := &bearers[i]; c.Seq < w.end && w.isOwn(c) && withdrawn(w, c, &err) {
				held, err = w.Load(c.Seq)
				found, left = err == nil && like(&held), left-1
			}
		}
		return err
	})
	return held, found, err
}

// WithdrawnByKey is WithdrawnLike for the observations that have a name, and that a key of their own has withdrawn. Those spend no name.
func (q *Queries) WithdrawnByKey(origin string, id claim.FindingID, name claim.Digest, like func(*ledger.Held) bool) (held ledger.Held, found bool, err error) {
	return q.lastBearer(origin, id, name, like, func(w *withdrawals, c *counting.Claim, err *error) bool {
		if c.Key == 0 || c.Key == c.Run || c.Key == c.Report {
			return false
		}
		var row tally.Row
		status := counting.Stands
		if row, *err = w.Index.Row(c.Seq); *err == nil {
			status, _, *err = w.Of(&row)
		}
		return status != counting.Stands && *err == nil
	})
}

// withWithdrawals calls fn with an origin and a finding in hand, unless the finding is unknown or the origin has withdrawn nothing.
func (q *Queries) withWithdrawals(origin string, id claim.FindingID, fn func(*withdrawals) error) error {
	return q.Source.Read(func(p tally.Pinned) error {
		if !p.State.HasRetracted(origin) && !p.State.SignerTable.HasVoidsOf(origin) {
			return nil
		}
		w := q.ViewOf(context.Background(), p).Withdrawals()
		finding, known, err := w.Index.Find(&id)
		if !known || err != nil {
			return err
		}
		if err := w.turnTo(origin, finding); err != nil {
			return err
		}
		return fn(w)
	})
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
	return Answer(context.Background(), q, func(v *View) (claim.FindingID, error) {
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
	return Answer(context.Background(), q, func(v *View) (parent claim.ID, err error) {
		s, err := v.Find(&id)
		if err != nil {
			return parent, err
		}
		err = v.WithStepCache(&s, func(d *StepCache, n int) (err error) {
			for _, c := range d.Claims[:n] {
				if c.Role != counting.Resolution || c.At != at || v.SignerTable.Name(c.Enrolment) != origin {
					continue
				}
				if h, err := v.Load(c.Seq); err != nil {
					return err
				} else if h.Body == body {
					parent = h.Parents[0]
					return nil
				}
			}
			parent, err = v.IDOf(d.Claims[0].Seq)
			return err
		})
		return parent, err
	})
}

// Ties reports whether another origin has a claim in a finding with both a run and a clock.
func (q *Queries) Ties(origin string, id claim.FindingID, run string, clock uint64) (tied bool, err error) {
	err = q.Read(context.Background(), func(v *View) error {
		finding, found, err := v.Index.Find(&id)
		if !found || err != nil {
			return err
		}
		s, err := v.Latest(finding)
		if err != nil || clock < s.First.At || clock > s.Last.At || s.Own.Size == 1 && v.SignerTable.Name(s.First.By) == origin {
			return err
		}
		if used, err := v.Index.MayHaveRun(finding, &s.Head, &s.Step, run); !used || err != nil {
			return err
		}
		if v.Index.Large(&s.Head) {
			tied, err = v.listedTies(finding, origin, claim.DigestOf(run), clock)
			return err
		}
		return v.WithStepCache(&s, func(d *StepCache, n int) error {
			number, known := d.runs.numbers[claim.DigestOf(run)]
			tied = known && slices.ContainsFunc(d.Claims[:n], func(c counting.Claim) bool {
				return c.Clock == clock && (c.Run == number || c.Report == number) && v.SignerTable.Name(c.Enrolment) != origin
			})
			return nil
		})
	})
	return tied, err
}

// AnyRetraction returns the index of the first of some ids that is an accepted retraction or resolve, or -1.
func (q *Queries) AnyRetraction(ids []claim.ID) (index int, err error) {
	return Answer(context.Background(), q, func(v *View) (int, error) {
		if !v.Tally.AnyRetracted() {
			return -1, nil
		}
		return v.firstAccepted(ids, func(r tally.Row) (bool, error) { return r.Kind == claim.Retract || r.Kind == claim.Resolve, nil })
	})
}

// firstAccepted returns the index of the first of some ids that is accepted and whose row is wanted, or -1.
func (v *View) firstAccepted(ids []claim.ID, wanted func(tally.Row) (bool, error)) (int, error) {
	for i := range ids {
		seq, held, err := v.SeqOf(&ids[i])
		if err != nil {
			return -1, err
		} else if !held {
			continue
		}
		r, err := v.Index.Row(seq)
		if err != nil {
			return -1, err
		}
		if found, err := wanted(r); found || err != nil {
			return i, err
		}
	}
	return -1, nil
}

// HasFinding reports whether any accepted claim makes a statement.
func (q *Queries) HasFinding(id claim.FindingID) (bool, error) {
	return Answer(context.Background(), q, func(v *View) (bool, error) {
		_, found, err := v.Index.Find(&id)
		return found, err
	})
}

// Statement returns a claim with the text that another must have to join a finding, as it is
// spelt there and even if it is withheld, or ErrNotFound.
func (q *Queries) Statement(id claim.FindingID) (text claim.Claim, err error) {
	err = q.Read(context.Background(), func(v *View) error {
		finding, found, err := v.Index.Find(&id)
		if !found || err != nil {
			return cmp.Or(err, ErrNotFound)
		}
		first, err := v.representativeOf(finding)
		text = first.Claim
		return err
	})
	return text, err
}
