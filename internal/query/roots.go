package query

import (
	"cmp"
	"context"
	"iter"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/lineage"
	"tallowreach.example/echomem/internal/store/tally"
)

// Roots is the observations at or beneath a claim.
type Roots struct {
	Count     int // origins, each with one of Witnesses
	Standing  int // those of them with a root that is not withdrawn, which is then their witness
	Roots     int
	Witnesses []Witness
}

// RowOf returns an accepted claim's row, or ErrPending or ErrNotFound.
func (v *View) RowOf(id *claim.ID) (tally.Row, error) {
	seq, held, err := v.SeqOf(id)
	if err == nil && !held {
		_, err = v.pending(id)
		err = cmp.Or(err, ErrPending)
	}
	if err != nil {
		return tally.Row{}, err
	}
	return v.Index.Row(seq)
}

// Compare says what b adds to a. It is exact, or ends with the context's error.
func (q *Queries) Compare(ctx context.Context, a, b claim.ID) (lineage.Comparison, error) {
	return Answer(ctx, q, func(v *View) (c lineage.Comparison, err error) {
		rowA, errA := v.RowOf(&a)
		rowB, errB := v.RowOf(&b)
		if err = cmp.Or(errA, errB); err != nil {
			return c, err
		}
		sweep, err := v.Index.Graph.Sweep(ctx, rowA.Anchor, rowB.Anchor)
		if err != nil {
			return c, err
		}
		countA, errA := v.Count(rowA.Origins, v.SignerTable)
		both, errB := v.Index.Graph.Members(rowA.Origins, rowB.Origins)
		c = sweep.Compare()
		c.NewOrigins = v.SignerTable.Count(both) - countA
		if err = cmp.Or(errA, errB); err == nil && c.OnlyB > 0 && c.RunsCompared() {
			c.Copied, err = v.copiedRuns(sweep)
		}
		return c, err
	})
}

// copiedRuns counts the roots beneath b alone that are copies, or whose run, or the report that is their key, a root of a has too, as its run or its report.
// So is one whose run or report a root of a passes on as a copy.
func (v *View) copiedRuns(sweep *lineage.Sweep) (copied int, err error) {
	var names runNames
	ofA, copiedInA := map[uint32]bool{}, map[uint32]bool{}
	if err := v.eachRun(sweep.Roots(), &names, func(c *counting.Claim) error {
		if c.Role != counting.Copy {
			ofA[c.Run], ofA[c.Report] = true, true
			return nil
		}
		held, err := v.load(c.Seq) // the index gives a copy no run
		if held.Run != "" {
			copiedInA[names.of(claim.DigestOf(held.Run))] = true
		}
		return err
	}); err != nil {
		return 0, err
	}
	err = v.eachRun(sweep.OnlyB(), &names, func(c *counting.Claim) error {
		byReport := c.Label().ByReport && ofA[c.Report]
		if c.Role == counting.Copy || ofA[c.Run] || byReport || copiedInA[c.Run] || copiedInA[c.Report] {
			copied++
		}
		return nil
	})
	return copied, err
}

// eachRun calls fn with each root that has a run, or is a copy.
func (v *View) eachRun(roots iter.Seq[uint64], names *runNames, fn func(*counting.Claim) error) error {
	read := 0
	for seq := range roots {
		read++
		root, err := v.Index.Row(seq)
		if err = cmp.Or(err, v.Pace(read)); err != nil {
			return err
		}
		if !root.HasRun() && root.Role != counting.Copy {
			continue
		}
		c, err := names.claimOf(v, &root)
		if err == nil {
			err = fn(&c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Roots counts the observations at or beneath a claim. It is exact, or ends with the context's error.
func (q *Queries) Roots(ctx context.Context, id claim.ID) (Roots, error) {
	return Answer(ctx, q, func(v *View) (Roots, error) {
		row, err := v.RowOf(&id)
		if err != nil {
			return Roots{}, err
		}
		roots, witnesses, _, err := v.RootsOf(&row)
		if err == nil {
			roots.Witnesses, err = v.witnesses(witnesses)
		}
		return roots, err
	})
}

// RootsOf also returns the seq of each origin's witness: its root of the lowest id that is not withdrawn, or else of all.
func (v *View) RootsOf(of *tally.Row) (r Roots, witnesses map[uint32]uint64, sweep *lineage.Sweep, err error) {
	if sweep, err = v.Index.Graph.Sweep(v.Ctx, of.Anchor, of.Anchor); err != nil {
		return r, nil, nil, err
	}
	if r.Count, err = v.Count(of.Origins, v.SignerTable); err != nil {
		return r, nil, nil, err
	}
	r.Roots = sweep.Compare().Shared
	first, read := make(map[uint32]counting.Claim, r.Count), 0
	var stands lineage.Set
	withdrawals, order := v.Withdrawals(), v.Order(&err)
	for seq := range sweep.Roots() {
		read++
		root, rowErr := v.Index.Row(seq)
		if err = cmp.Or(err, rowErr, v.Pace(read)); err != nil {
			return r, nil, nil, err
		}
		origin, c := v.SignerTable.Origin(root.Signer), counting.Claim{Seq: seq, Clock: root.At}
		held, seen := first[origin]
		earlier := !seen || order(&c, &held) < 0
		if stands.Has(origin) && !earlier || v.SignerTable.Revoked(root.Signer) {
			continue
		}
		status, _, statusErr := withdrawals.Of(&root)
		err = cmp.Or(err, statusErr)
		if status == counting.Stands {
			stands.Add(origin)
			first[origin] = c
		} else if earlier && !stands.Has(origin) {
			first[origin] = c
		}
	}
	r.Standing, witnesses = stands.Len(), make(map[uint32]uint64, len(first))
	for origin, c := range first {
		witnesses[origin] = c.Seq
	}
	return r, witnesses, sweep, err
}
