package expiry

import (
	"context"
	"math"
	"slices"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/standing"
)

// Claim is what marking needs to know of every claim. A claim is known by its seq, which
// is above its parents', and a finding by any number that does not change.
type Claim struct {
	Seq, Finding uint64
	Kind         claim.Kind
}

// Claims is a node's claims at one moment.
type Claims interface {
	// End returns a seq above every claim's.
	End() uint64
	Claim(seq uint64) (Claim, error)
	// Each calls fn for the claims with seqs in [from, to), in order, until it returns false.
	Each(from, to uint64, fn func(Claim) bool) error
	// EachCiting is Each for the seqs of at least those claims that have a parent in a set and are not in it.
	EachCiting(set *roaring64.Bitmap, fn func(seq uint64) bool) error
	Parents(dst []uint64, seq uint64) ([]uint64, error)

	// Size returns at least as many claims as a finding has, and whether it has just so many.
	Size(finding uint64) (most uint64, exact bool, err error)
	CountAtLeast(finding uint64, count int) (bool, error)
	EachInFinding(finding uint64, fn func(Claim) bool) error
	// Steps returns those of a finding's claims below a seq that have a role in its count.
	Steps(finding, below uint64) ([]standing.Claim, error)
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
	old       *roaring64.Bitmap
	// Doomed is the old claims that nothing has kept so far.
	Doomed *roaring64.Bitmap
	// end is the seq below which every claim has been heeded.
	end uint64

	// Of the findings with old claims: seen is all, pinned those that stay whole, and settled those that have
	// nothing more to keep unless they come to be pinned.
	seen, pinned, settled roaring64.Bitmap
	// mixed holds those with other claims too.
	mixed map[uint64]mixture

	// The work that is left: claims whose parents must stay, and findings whose deciders must.
	children  []uint64
	undecided roaring64.Bitmap

	parents []uint64
}

// mixture is what is known of a finding that may have claims that are not old: at most so many others.
type mixture struct {
	others, lastOld uint64
	exact           bool
}

// Start marks the claims of one moment. A keepCount of 0 pins nothing.
func Start(ctx context.Context, claims Claims, old *roaring64.Bitmap, keepCount int) (*Marking, error) {
	m := &Marking{keepCount: keepCount, old: old, Doomed: old.Clone(), end: claims.End(), mixed: map[uint64]mixture{}}
	err := each(ctx, func(fn func(Claim) bool) error { return eachIn(claims, old, fn) }, func(c Claim) error { return m.meet(claims, c) })
	if err != nil {
		return nil, err
	}
	for finding, f := range m.mixed {
		lives := f.exact
		if !lives {
			err = claims.EachInFinding(finding, func(c Claim) bool { lives = !old.Contains(c.Seq); return !lives })
		}
		if err != nil {
			return nil, err
		} else if lives {
			m.undecided.Add(finding)
		}
	}
	err = each(ctx, func(fn func(uint64) bool) error { return claims.EachCiting(old, fn) }, func(seq uint64) error {
		return m.keepParents(claims, seq)
	})
	if err != nil {
		return nil, err
	}
	return m, m.Follow(ctx, claims)
}

// eachIn calls fn for the claims in a set, in order, until it returns false.
func eachIn(claims Claims, set *roaring64.Bitmap, fn func(Claim) bool) error {
	// Claims this close together are read in one pass.
	const near = 64
	seqs, more := make([]uint64, 4096), true
	for it := set.ManyIterator(); more; {
		rest := seqs[:it.NextMany(seqs)]
		if len(rest) == 0 {
			break
		}
		for len(rest) > 0 && more {
			n := 1
			for n < len(rest) && rest[n] <= rest[n-1]+near {
				n++
			}
			wanted := rest[:n]
			err := claims.Each(wanted[0], wanted[n-1]+1, func(c Claim) bool {
				if c.Seq == wanted[0] {
					wanted, more = wanted[1:], fn(c)
				}
				return more
			})
			if rest = rest[n:]; err != nil {
				return err
			}
		}
	}
	return nil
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

// meet takes the next old claim. A finding is in mixed from its first until it proves to have only old ones.
func (m *Marking) meet(claims Claims, c Claim) error {
	f, open := m.mixed[c.Finding]
	if !open && m.seen.CheckedAdd(c.Finding) {
		size, exact, err := claims.Size(c.Finding)
		if err != nil {
			return err
		}
		pinned, err := m.pins(claims, c.Finding, size)
		if err != nil {
			return err
		}
		if f.others, f.exact, open = size, exact, !pinned; size == 1 && !pinned {
			return nil
		}
	}
	if !open {
		m.keepPinned(c)
		return nil
	}
	if f.others == 1 {
		delete(m.mixed, c.Finding)
	} else {
		m.mixed[c.Finding] = mixture{f.others - 1, c.Seq, f.exact}
	}
	if c.Kind == claim.Retract {
		m.keep(c)
	}
	return nil
}

func (m *Marking) pins(claims Claims, finding, size uint64) (pinned bool, err error) {
	if m.keepCount > 0 && size >= uint64(m.keepCount) {
		if pinned, err = claims.CountAtLeast(finding, m.keepCount); pinned {
			m.pinned.Add(finding)
		}
	}
	return pinned, err
}

// keepPinned is keep for a claim whose whole finding stays. Only a derivation has parents outside its finding.
func (m *Marking) keepPinned(c Claim) {
	if m.Doomed.CheckedRemove(c.Seq) && c.Kind == claim.Derive {
		m.children = append(m.children, c.Seq)
	}
}

func (m *Marking) keep(c Claim) {
	if m.keepDecider(c); !m.settled.Contains(c.Finding) {
		m.undecided.Add(c.Finding)
	}
}

func (m *Marking) keepDecider(c Claim) {
	if m.Doomed.CheckedRemove(c.Seq) && c.Kind != claim.Observe {
		m.children = append(m.children, c.Seq)
	}
}

// Keep makes a claim stay, and all that it needs by the end of the next Follow.
func (m *Marking) Keep(claims Claims, seq uint64) error {
	if !m.Doomed.Contains(seq) {
		return nil
	}
	c, err := claims.Claim(seq)
	if err == nil {
		m.keep(c)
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
	err := each(ctx, func(fn func(Claim) bool) error { return claims.Each(m.end, claims.End(), fn) }, func(c Claim) error {
		m.end = c.Seq + 1
		return m.greet(claims, c)
	})
	for err == nil && (len(m.children) > 0 || !m.undecided.IsEmpty()) {
		if last := len(m.children) - 1; last >= 0 {
			seq := m.children[last]
			m.children = m.children[:last]
			err = m.keepParents(claims, seq)
		} else {
			finding := m.undecided.Maximum()
			m.undecided.Remove(finding)
			err = m.decide(claims, finding)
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
	if !m.seen.Contains(c.Finding) || m.pinned.Contains(c.Finding) {
		return nil
	}
	m.keep(c)
	if c.Kind == claim.Relay {
		return nil
	}
	if pinned, err := m.pins(claims, c.Finding, math.MaxUint64); !pinned {
		return err
	}
	return claims.EachInFinding(c.Finding, func(c Claim) bool { m.keepPinned(c); return true })
}

// decide keeps a finding's deciders. Where no old claim has a run, the others are not read: all
// that they can do to an old claim is to retract it, and then it does no harm.
func (m *Marking) decide(claims Claims, finding uint64) (err error) {
	below := uint64(math.MaxUint64)
	if f, mixed := m.mixed[finding]; mixed {
		below = f.lastOld + 1
	}
	steps, err := claims.Steps(finding, below)
	old := func(c *standing.Claim) bool { return m.old.Contains(c.Seq) }
	if !slices.ContainsFunc(steps, func(c standing.Claim) bool { return c.Run != 0 && old(&c) }) {
		steps = slices.DeleteFunc(steps, func(c standing.Claim) bool { return !old(&c) })
		m.settled.Add(finding)
	} else if below != math.MaxUint64 && err == nil {
		steps, err = claims.Steps(finding, math.MaxUint64)
	}
	stays := func(c *standing.Claim) bool { return !m.Doomed.Contains(c.Seq) }
	if err != nil || !slices.ContainsFunc(steps, func(c standing.Claim) bool { return !stays(&c) }) {
		return err
	}
	for _, step := range deciders(steps, claims.Census(), claims.Order(&err), old, stays) {
		if err == nil && !stays(step) {
			var c Claim
			c, err = claims.Claim(step.Seq)
			m.keepDecider(c)
		}
	}
	return err
}
