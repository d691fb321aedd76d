package expiry

import (
	"context"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/seqset"
	"tallowreach.example/echomem/internal/store/standing"
)

// Claim is what marking needs to know of every claim. A claim is known by its seq, which is above its
// parents'. A finding is known by a number that does not change, and is above none of its claims' seqs.
type Claim struct {
	Seq, Finding uint64
	Kind         claim.Kind
}

// Claims is a node's claims at one moment.
type Claims interface {
	// End returns a seq above every claim's.
	End() uint64
	// EachBack calls fn for the claims, last first, until it returns false. It may pass over one whose
	// finding and parents are all above reach. It is far cheaper, for a claim, than the rest.
	EachBack(reach uint64, fn func(*standing.Linked) bool) error
	// Each calls fn for the claims with seqs in [from, to), in order, until it returns false.
	Each(from, to uint64, fn func(Claim) bool) error
	// EachIn is Each for the claims in a set.
	EachIn(seqs *seqset.Set, fn func(Claim) bool) error
	Claim(seq uint64) (Claim, error)
	Parents(dst []uint64, seq uint64) ([]uint64, error)

	CountAtLeast(finding uint64, count int) (bool, error)
	EachInFinding(finding uint64, fn func(Claim) bool) error
	// Steps returns those of a finding's claims that have a role in its count.
	Steps(finding uint64) ([]standing.Claim, error)
	// RunOf returns the run that a Linked's Text refers to.
	RunOf(text uint64) (string, error)
	Census() *standing.Census
	// Order leaves any error in *err.
	Order(err *error) standing.Order
}

// Marking works out which of a node's old claims may go. All other claims stay, and so do:
//
//   - every retraction;
//   - every claim of a finding whose count is at least keepCount;
//   - the parents of a claim that stays;
//   - the deciders of a finding of which any claim stays.
//
// Call Start, and then Follow with each later moment. What is Doomed only shrinks.
type Marking struct {
	keepCount int
	old       *seqset.Set
	lastOld   uint64
	// Doomed is the old claims that nothing has kept so far.
	Doomed *seqset.Set
	// The claims from swept up to end have been heeded. Start has yet to come to those below.
	swept, end uint64

	// A finding with one step needs no deciding, for its relays rest on that. Of the several, which have
	// more, the settled have nothing more to keep unless they come to be pinned.
	several, settled, pinned seqset.Set
	// Pins is for the next Start.
	Pins *Pins

	// The work that is left: claims whose parents must stay, and findings whose deciders must.
	children, undecided []uint64

	parents []uint64
}

// Pins is the findings that a marking found pinned. While the records stay as they are, only a retraction
// or a run that comes later can lower a count, so the next marking need not count the others again.
type Pins struct {
	keepCount int
	findings  *seqset.Set
	end       uint64
}

// Task is what a marking is to judge.
type Task struct {
	// Old must include its own ancestors. The Spared among them stay whatever the policy says.
	Old, Spared *seqset.Set
	// KeepCount is the policy's.
	KeepCount int
	// Known is nil, or from an earlier marking of the same store under the same records.
	Known *Pins
}

// Start marks the claims of one moment.
func Start(ctx context.Context, claims Claims, t Task) (*Marking, error) {
	m := &Marking{keepCount: t.KeepCount, old: t.Old, Doomed: t.Old.Clone(), end: claims.End()}
	if t.Old.Len() == 0 {
		return m, nil
	}
	if m.lastOld = t.Old.Max(); t.Spared != nil {
		m.Doomed.Subtract(t.Spared)
	}
	s := sweep{Marking: m, claims: claims}
	if t.Known != nil && t.Known.keepCount == t.KeepCount {
		m.pinned, s.knownEnd = *t.Known.findings.Clone(), t.Known.end
	}
	if err := s.run(ctx); err != nil || m.pinned.Len() == 0 {
		return m, err
	}
	m.Pins = &Pins{t.KeepCount, m.pinned.Clone(), m.end}
	// The relays of a finding are passed before it proves to be pinned.
	return m, each(ctx, func(fn func(Claim) bool) error { return claims.EachIn(m.Doomed.Clone(), fn) }, func(c Claim) error {
		if c.Kind == claim.Relay && m.pinned.Contains(c.Finding) {
			m.Doomed.Remove(c.Seq)
		}
		return nil
	})
}

// each calls fn for all that a list gives, until an error or the context's end.
func each[T any](ctx context.Context, list func(func(T) bool) error, fn func(T) error) (err error) {
	n := 0
	listErr := list(func(item T) bool {
		if err = fn(item); err == nil && n%1024 == 0 {
			err = ctx.Err()
		}
		n++
		return err == nil
	})
	if err != nil {
		return err
	}
	return listErr
}

// Keep makes a claim stay, and all that it needs by the end of the next Follow.
func (m *Marking) Keep(claims Claims, seq uint64) error {
	if !m.Doomed.Remove(seq) || seq < m.swept {
		return nil
	}
	c, err := claims.Claim(seq)
	if c.Kind != claim.Observe {
		m.children = append(m.children, seq)
	}
	if c.Kind != claim.Relay && m.several.Contains(c.Finding) && m.settled.Add(c.Finding) {
		m.undecided = append(m.undecided, c.Finding)
	}
	return err
}

func (m *Marking) keepParents(claims Claims, seq uint64) (err error) {
	m.parents, err = claims.Parents(m.parents[:0], seq)
	for i := 0; i < len(m.parents) && err == nil; i++ {
		err = m.Keep(claims, m.parents[i])
	}
	return err
}

// Follow keeps what the claims that have come since need, and finishes all work. The records must
// be those that Start saw. If the context ends first, a later call carries on.
func (m *Marking) Follow(ctx context.Context, claims Claims) error {
	if m.Doomed.Len() == 0 {
		return nil
	}
	err := each(ctx, func(fn func(Claim) bool) error { return claims.Each(m.end, claims.End(), fn) }, func(c Claim) error {
		m.end = c.Seq + 1
		return m.greet(claims, c)
	})
	if err != nil {
		return err
	}
	return m.finishWork(ctx, claims)
}

func (m *Marking) finishWork(ctx context.Context, claims Claims) (err error) {
	for err == nil && (len(m.children) > 0 || len(m.undecided) > 0) {
		if last := len(m.children) - 1; last >= 0 {
			seq := m.children[last]
			m.children = m.children[:last]
			err = m.keepParents(claims, seq)
		} else {
			finding := m.undecided[len(m.undecided)-1]
			m.undecided = m.undecided[:len(m.undecided)-1]
			var steps []standing.Claim
			if steps, err = claims.Steps(finding); err == nil {
				err = m.decide(claims, slices.DeleteFunc(steps, func(c standing.Claim) bool { return !m.old.Contains(c.Seq) }), nil)
			}
		}
		if err == nil {
			err = ctx.Err()
		}
	}
	return err
}

// greet takes a claim that came after Start.
func (m *Marking) greet(claims Claims, c Claim) error {
	if c.Kind != claim.Observe {
		m.children = append(m.children, c.Seq)
	}
	if c.Kind == claim.Relay || c.Finding > m.lastOld || m.pinned.Contains(c.Finding) {
		return nil
	}
	if m.several.Add(c.Finding); m.settled.Add(c.Finding) {
		m.undecided = append(m.undecided, c.Finding)
	}
	if m.keepCount == 0 {
		return nil
	}
	if pinned, err := claims.CountAtLeast(c.Finding, m.keepCount); !pinned {
		return err
	}
	m.pinned.Add(c.Finding)
	return claims.EachInFinding(c.Finding, func(c Claim) bool {
		// Only a derivation has parents outside its finding.
		if m.Doomed.Remove(c.Seq) && c.Kind == claim.Derive {
			m.children = append(m.children, c.Seq)
		}
		return true
	})
}

// keepStep keeps one of the steps of a finding that is being decided. The roots, which are sorted, are known to have no parents.
func (m *Marking) keepStep(seq uint64, roots []uint64) {
	if m.Doomed.Remove(seq) {
		if _, root := slices.BinarySearch(roots, seq); !root {
			m.children = append(m.children, seq)
		}
	}
}

// decide keeps the deciders among a finding's old steps. All that the others can do to an old claim is to retract it, and then it does no harm.
func (m *Marking) decide(claims Claims, steps []standing.Claim, roots []uint64) (err error) {
	if !slices.ContainsFunc(steps, func(c standing.Claim) bool { return c.Role == standing.Own && m.Doomed.Contains(c.Seq) }) {
		return nil
	}
	for _, step := range Deciders(steps, claims.Census(), claims.Order(&err)) {
		m.keepStep(step.Seq, roots)
	}
	return err
}
