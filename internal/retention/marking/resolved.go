package marking

import (
	"cmp"
	"context"
	"slices"

	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/store/seqset"
)

// farResolve is a resolve from before the far horizon. A node that is away may hold witnesses that it closes, and will spare those.
type farResolve struct {
	counting.Claim
	finding uint64
}

// keepsResolve reports whether a far resolve with a clock may stay for a node that is away.
func (f *Far) keepsResolve(clock uint64) bool {
	if f.ResolvedSince != 0 {
		return clock >= f.ResolvedSince
	}
	return f.Resolved > 0
}

// KeptForAbsent returns about how many claims stay only for Far.ResolvedSince.
func (m *Marking) KeptForAbsent() uint64 { return m.far.forAbsent }

// keepAllResolved keeps each resolve whose finding is closed.
func (m *Marking) keepAllResolved(ctx context.Context, claims Claims, all []farResolve) error {
	doomed := m.Doomed.Len()
	for i := range all {
		if !m.Doomed.Contains(all[i].Seq) {
			continue
		}
		if err := cmp.Or(ctx.Err(), m.keepIfClosed(claims, &all[i])); err != nil {
			return err
		}
	}
	err := m.finishWork(ctx, claims)
	m.far.forAbsent = doomed - m.Doomed.Len()
	return err
}

// mostOfAResolved bounds the claims that one finding takes of Far.Resolved, and so the work of finding that it has too many.
const mostOfAResolved = 256

// keepResolved keeps each finding's last far resolve, the latest first, while Far.Resolved has room for all its resolves and their ancestors.
// It counts those whether or not they stay anyway, which depends on young claims, on which nodes may differ.
func (m *Marking) keepResolved(ctx context.Context, claims Claims, all []farResolve) (err error) {
	order := claims.Order(&err)
	slices.SortFunc(all, func(a, b farResolve) int {
		if a.At == b.At {
			return order(&b.Claim, &a.Claim)
		}
		return cmp.Compare(b.At, a.At)
	})
	if err != nil {
		return err
	}
	byFinding := map[uint64][]uint64{}
	for i := range all {
		byFinding[all[i].finding] = append(byFinding[all[i].finding], all[i].Seq)
	}
	var counted seqset.Set
	for i := range all {
		room, resolves := min(m.far.Resolved-int(counted.Len()), mostOfAResolved), byFinding[all[i].finding]
		if resolves[0] != all[i].Seq || len(resolves) > room {
			continue
		}
		more, err := withAncestors(claims, resolves, &counted, room)
		if err == nil && len(more) <= room {
			for _, seq := range more {
				counted.Add(seq)
			}
			err = m.keepIfClosed(claims, &all[i])
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return m.finishWork(ctx, claims)
}

// keepIfClosed passes over a regression, which would read as resolved if its resolve stayed and its later witnesses went.
func (m *Marking) keepIfClosed(claims Claims, resolve *farResolve) error {
	open := false
	judge := func(r *counting.Evaluation, facts counting.Facts) { open = open || len(r.SeenSince(facts.Order)) > 0 }
	members, _, err := claims.Joined(resolve.finding)
	if err == nil && members != nil {
		err = claims.EvaluateJoined(members, judge)
	} else if err == nil {
		err = claims.Evaluate(resolve.finding, judge)
	}
	if err != nil || open {
		return err
	}
	return m.Keep(claims, resolve.Seq)
}

// withAncestors returns some claims and their ancestors, but for those in a set. It stops once it has over so many.
func withAncestors(claims Claims, seqs []uint64, except *seqset.Set, most int) (found []uint64, err error) {
	for stack := slices.Clone(seqs); len(stack) > 0 && len(found) <= most && err == nil; {
		if seq := pop(&stack); !except.Contains(seq) && !slices.Contains(found, seq) {
			found = append(found, seq)
			stack, err = claims.Parents(stack, seq)
		}
	}
	return found, err
}
