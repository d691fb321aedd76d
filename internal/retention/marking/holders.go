package marking

import (
	"cmp"
	"context"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
)

// Holder is a claim that stays, and how many old claims stay because of it.
type Holder struct{ Seq, Holds uint64 }

// Holders returns up to so many claims that hold the most old ones, most first. An old claim is put down to one holder
// only: the last to be accepted of the claims that rest on it directly, or through old ones. Failing that,
// one that stays for its run is put down to the last claim of its finding, if that is not old.
func (m *Marking) Holders(ctx context.Context, claims Claims, most int) (holders []Holder, err error) {
	rank := func(h Holder) {
		if i, _ := slices.BinarySearchFunc(holders, h.Holds-1, func(o Holder, n uint64) int { return cmp.Compare(n, o.Holds) }); h.Holds > 0 && i < most {
			holders = slices.Insert(holders, i, h)[:min(len(holders)+1, most)]
		}
	}
	unclaimed := m.old.Clone()
	unclaimed.Subtract(m.Doomed)
	var stack []uint64
	credit := func(seq uint64) (err error) {
		h := Holder{Seq: seq}
		for stack, err = claims.Parents(stack[:0], seq); len(stack) > 0 && err == nil; {
			parent := stack[len(stack)-1]
			stack = stack[:len(stack)-1]
			if unclaimed.Remove(parent) {
				h.Holds++
				stack, err = claims.Parents(stack, parent)
			}
		}
		rank(h)
		return err
	}
	back := func(fn func(*counting.Linked) bool) error { return claims.EachBack(m.lastOld, fn) }
	runs := map[uint64]uint64{} // by finding
	err = each(ctx, back, func(c *counting.Linked) error {
		if c.Text != 0 && c.Role == counting.Own && unclaimed.Contains(c.Seq) && !m.pinned.Contains(c.Finding) {
			runs[c.Finding]++
		}
		if slices.ContainsFunc(c.Parents, unclaimed.Contains) && (!m.old.Contains(c.Seq) || c.Kind == claim.Derive && unclaimed.Contains(c.Seq)) {
			return credit(c.Seq)
		}
		return nil
	})
	if err != nil || len(runs) == 0 {
		return holders, err
	}
	err = each(ctx, back, func(c *counting.Linked) error {
		if !m.old.Contains(c.Seq) {
			rank(Holder{c.Seq, runs[c.Finding]})
			delete(runs, c.Finding)
		}
		return nil
	})
	return holders, err
}
