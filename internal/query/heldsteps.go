package query

import (
	"cmp"
	"sync"

	"tallowreach.example/echomem/internal/cache"
	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/store/tally"
)

// A head counts dropped claims until the index is rebuilt, so a thinned finding may be Large on one node and not on another.
// That may decide how an answer is worked out. Where it would decide what the answer is, a reader counts the steps that are held.

// heldSteps remembers how many steps some thinned findings hold. It keeps the first count of each as well as the latest,
// since a reader can go on only from one that its snapshot has reached.
type heldSteps struct {
	mu   sync.Mutex
	kept cache.Map[thinnedFinding, stepCounts]
}

type thinnedFinding struct{ finding, dropped uint64 }

type stepCounts struct{ first, latest stepCount }

// stepCount is how many steps are below a seq.
type stepCount struct {
	steps int
	below uint64
}

// heldStepsOf returns how many steps a finding holds at a stage.
func (v *View) heldStepsOf(s *Stage) (int, error) {
	const mostKept = 4096
	if !s.Head.Thinned() {
		return int(s.Steps), nil
	}
	key, c := thinnedFinding{s.Number, v.Dropped}, &v.heldSteps
	c.mu.Lock()
	counts := c.kept[key]
	c.mu.Unlock()
	var known stepCount
	for _, count := range []stepCount{counts.first, counts.latest} {
		if count.below <= v.Head.Claims {
			known = count
		}
	}
	between := 0
	err := v.Index.EachInFinding(s.Number, min(known.below, s.End), func(r *tally.Row) bool {
		within := r.Seq < max(known.below, s.End)
		between += Bit(within && r.Role != counting.Bystander)
		return within
	})
	if err != nil || s.End <= known.below {
		return known.steps - between, err
	}
	count := stepCount{known.steps + between, s.End}
	if count.below > counts.latest.below {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.kept.Put(key, stepCounts{cmp.Or(counts.first, count), count}, mostKept)
	}
	return count.steps, nil
}

// anyHoldsMany reports whether any of some findings would be large in an index that was rebuilt.
func (v *View) anyHoldsMany(parts []*Stage) (bool, error) {
	for _, s := range parts {
		if !v.Index.Large(&s.Head) {
			continue
		}
		if steps, err := v.heldStepsOf(s); err != nil || steps > v.Index.LargeAfter() {
			return err == nil, err
		}
	}
	return false, nil
}
