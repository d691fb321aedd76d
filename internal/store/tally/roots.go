package tally

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/lineage"
)

// Witness is one observation by a counted origin.
type Witness struct {
	Origin string
	ID     claim.ID
}

// Roots is the observations at or beneath a claim.
type Roots struct {
	Count     int // origins, each with one of Witnesses
	Roots     int
	Witnesses []Witness
}

// sweepStep is how many edges a sweep follows between looks at its context.
const sweepStep = 8192

// summary returns an accepted claim's summary, or ErrPending or ErrNotFound.
func (v view) summary(id *claim.ID) (lineage.Summary, error) {
	seq, held, err := v.SeqOf(id)
	if err != nil {
		return lineage.Summary{}, err
	}
	if !held {
		if _, err := v.pending(id); err != nil {
			return lineage.Summary{}, err
		}
		return lineage.Summary{}, ErrPending
	}
	r, err := v.ix.row(seq)
	return r.Summary, err
}

// swept is the complete sweep beneath two claims, and their counts.
type swept struct {
	*lineage.Sweep
	countA, countBoth int
}

func (v view) sweep(ctx context.Context, a, b claim.ID) (w swept, err error) {
	sa, err := v.summary(&a)
	if err != nil {
		return w, err
	}
	sb, err := v.summary(&b)
	if err != nil {
		return w, err
	}
	w.Sweep = v.ix.graph.Sweep(sa.Anchor, sb.Anchor)
	if w.countA, err = v.count(sa.Origins); err != nil {
		return w, err
	}
	if w.countBoth, err = v.count(sa.Origins, sb.Origins); err != nil {
		return w, err
	}
	return w, inSteps(ctx, func() (bool, error) { return w.Step(sweepStep) })
}

// Compare says what b adds to a. It is exact, or ends with the context's error.
func (s *Queries) Compare(ctx context.Context, a, b claim.ID) (c lineage.Comparison, err error) {
	err = s.read(func(v view) error {
		w, err := v.sweep(ctx, a, b)
		if err == nil {
			c = w.Compare()
			c.NewOrigins = w.countBoth - w.countA
		}
		return err
	})
	return c, err
}

// Roots counts the observations at or beneath a claim. It is exact, or ends with the context's error.
func (s *Queries) Roots(ctx context.Context, id claim.ID) (roots Roots, err error) {
	err = s.read(func(v view) error {
		w, err := v.sweep(ctx, id, id)
		if err != nil {
			return err
		}
		found := make(witnesses)
		for root := range w.Roots() {
			if len(found) == w.countA {
				break
			}
			if err := cmp.Or(ctx.Err(), found.add(v, root)); err != nil {
				return err
			}
		}
		roots = Roots{w.countA, w.Compare().Shared, found.sorted()}
		return nil
	})
	return roots, err
}

// witnesses gathers one observation for each counted origin.
type witnesses map[string]claim.ID

// add takes a claim if it is the first observation seen from a counted origin.
func (w witnesses) add(v view, seq uint64) error {
	r, err := v.ix.row(seq)
	if err != nil || !r.Anchor.Is(seq) {
		return err
	}
	enrolment, _ := r.Origins.Only()
	origin, counted := v.census.Origin(enrolment, v.asOf)
	if _, seen := w[origin]; seen || !counted {
		return nil
	}
	h, err := v.load(seq)
	w[origin] = h.ID
	return err
}

func (w witnesses) sorted() []Witness {
	list := make([]Witness, 0, len(w))
	for origin, id := range w {
		list = append(list, Witness{origin, id})
	}
	slices.SortFunc(list, func(a, b Witness) int { return strings.Compare(a.Origin, b.Origin) })
	return list
}
