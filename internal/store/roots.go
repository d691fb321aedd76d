package store

import (
	"context"
	"iter"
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

// sweepStep is how many edges a sweep follows in one hold of the lock.
const sweepStep = 8192

// summary returns an accepted claim's summary, or ErrPending or ErrNotFound.
func (v view) summary(id *claim.ID) (lineage.Summary, error) {
	seq, held, err := v.ix.seqOf(id)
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

// swept is the complete sweep beneath two claims, and their counts at one moment.
type swept struct {
	*lineage.Sweep
	view              view
	countA, countBoth int
}

func (s *Store) sweep(ctx context.Context, a, b claim.ID) (w swept, err error) {
	err = s.read(func() error {
		w.view = s.view()
		sa, err := w.view.summary(&a)
		if err != nil {
			return err
		}
		sb, err := w.view.summary(&b)
		if err != nil {
			return err
		}
		w.Sweep = s.ix.graph.Sweep(sa.Anchor, sb.Anchor)
		if w.countA, err = w.view.count(sa.Origins); err != nil {
			return err
		}
		w.countBoth, err = w.view.count(sa.Origins, sb.Origins)
		return err
	})
	if err != nil {
		return w, err
	}
	return w, s.readInSteps(ctx, func() (bool, error) { return w.Step(sweepStep) })
}

// Compare says what b adds to a. It is exact, or ends with the context's error.
func (s *Store) Compare(ctx context.Context, a, b claim.ID) (lineage.Comparison, error) {
	w, err := s.sweep(ctx, a, b)
	if err != nil {
		return lineage.Comparison{}, err
	}
	c := w.Compare()
	c.NewOrigins = w.countBoth - w.countA
	return c, nil
}

// Roots counts the observations at or beneath a claim. It is exact, or ends with the context's error.
func (s *Store) Roots(ctx context.Context, id claim.ID) (Roots, error) {
	w, err := s.sweep(ctx, id, id)
	if err != nil {
		return Roots{}, err
	}
	next, stop := iter.Pull(w.Roots())
	defer stop()
	found := make(witnesses)
	err = s.readInSteps(ctx, func() (bool, error) {
		for range readStep {
			root, more := next()
			if !more || len(found) == w.countA {
				return true, nil
			}
			if err := found.add(w.view, root); err != nil {
				return false, err
			}
		}
		return false, nil
	})
	if err != nil {
		return Roots{}, err
	}
	return Roots{w.countA, w.Compare().Shared, found.sorted()}, nil
}

// witnesses gathers one observation for each counted origin.
type witnesses map[string]claim.ID

// add takes a claim if it is the first observation seen from a counted origin.
func (w witnesses) add(v view, seq uint32) error {
	r, err := v.ix.row(seq)
	if err != nil || !r.Anchor.Is(seq) {
		return err
	}
	enrolment, _ := r.Origins.Only()
	origin, counted := v.signers.census.Origin(enrolment, v.asOf)
	if _, seen := w[origin]; seen || !counted {
		return nil
	}
	h, err := v.load(seq)
	w[origin] = h.id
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
