package retention

import (
	"context"
	"encoding/binary"
	"math"

	"tallowreach.example/echomem/claim"
)

// awaitBackup has all nodes spare the old claims that this one has published since the last run of a backup. It names whole steps
// of the policy, since the spans travel in each heartbeat. No claim is published into a step once it is sealed, so the next run frees it.
func (c *Collector) awaitBackup(ctx context.Context, p *pending, task Task) error {
	if task.BackedUpAt == 0 || task.Strict { // in which case the lab has dropped them
		return nil
	}
	step, steps := uint64(task.Policy.Step.Microseconds()), map[uint64]bool{}
	err := c.store.EachPublishedAfter(ctx, task.BackedUpAt, p.marking.Doomed, func(id claim.ID) { steps[id.Clock()/step] = true })
	var spans Awaited
	for first := range steps {
		if steps[first-1] {
			continue
		}
		end := first
		for steps[end] {
			end++
		}
		spans, p.awaitsBackup = append(spans, spanOf(first*step, end*step-1)), task.BackedUpAt
	}
	p.awaited = p.awaited.Merge(spans)
	return err
}

// spanOf returns the ids from one clock to another.
func spanOf(first, last uint64) (s Span) {
	for i := range s.To {
		s.To[i] = math.MaxUint8
	}
	binary.BigEndian.PutUint64(s.From[:], first)
	binary.BigEndian.PutUint64(s.To[:], last)
	return s
}

// backlog is the claims that a cut has spared for the run of a backup that comes after one.
type backlog struct{ after, claims uint64 }

// freed returns how many of them another round would take.
func (b backlog) freed(look Task) uint64 {
	if b.after == 0 || b.after == look.BackedUpAt {
		return 0
	}
	return b.claims
}
