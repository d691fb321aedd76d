package retention

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/seqset"
)

// backupRun saw the claims below a head, and ended at a time of the lab's.
type backupRun struct{ head, at uint64 }

// BackedUp notes such a run.
func (c *Collector) BackedUp(head, at uint64) { c.served.Store(&backupRun{head, at}) }

// eachUnsaved calls fn for doomed claims that the last run has not seen. The node that served it knows them all, and any other its own.
func (c *Collector) eachUnsaved(ctx context.Context, doomed *seqset.Set, backedUpAt uint64, fn func(claim.ID)) error {
	run := c.served.Load()
	if run == nil || run.at < backedUpAt {
		return c.store.EachPublishedAfter(ctx, backedUpAt, doomed, fn)
	}
	return c.survey(func(v survey) error {
		for seq := range doomed.From(run.head) {
			brief, err := v.Ledger.Reader().Brief(seq)
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			fn(brief.ID)
		}
		return nil
	})
}

// awaitBackup has all nodes spare the old claims that the last run of a backup has not seen. It names whole steps
// of the policy, since the spans travel in each heartbeat. No claim is published into a step once it is sealed, so the next run frees it.
func (c *Collector) awaitBackup(ctx context.Context, p *pending, task Task) error {
	if task.BackedUpAt == 0 || task.Strict { // in which case the lab has dropped them
		return nil
	}
	step, steps := uint64(task.Policy.Step.Microseconds()), map[uint64]bool{}
	err := c.eachUnsaved(ctx, p.marking.Doomed, task.BackedUpAt, func(id claim.ID) { steps[id.Clock()/step] = true })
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
