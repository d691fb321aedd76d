package retention

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/seqset"
)

// Unsaved is the claims that some folder of backups has yet to get: those that this node has accepted from a Head on, and those
// that it has signed Since a time of the lab's. It is zero if no run is expected.
type Unsaved struct{ Head, Since uint64 }

// unsaved expects another run into each folder within AtLeast of its last. A policy that says Now stands for one.
func (m *Machine) unsaved(f *Facts) (all Unsaved) {
	for _, run := range f.BackupRuns {
		lasts := m.policy.AtLeast
		if run.At > f.Clock { // a run that is under an hour ahead stands for the later ones
			lasts = max(lasts, time.Hour)
		}
		if !within(f.Clock, run.At, lasts) {
			continue
		}
		one := Unsaved{run.Head, run.At}
		if m.policy.Now && run.At < m.policy.Issued {
			one = Unsaved{math.MaxUint64, m.policy.Issued}
		}
		all = cmp.Or(all, one)
		all = Unsaved{min(all.Head, one.Head), min(all.Since, one.Since)}
	}
	return all
}

// eachUnsaved calls fn for those that are doomed, perhaps twice.
func (c *Collector) eachUnsaved(ctx context.Context, doomed *seqset.Set, unsaved Unsaved, fn func(claim.ID)) error {
	if err := c.store.EachPublishedAfter(ctx, unsaved.Since, doomed, fn); err != nil || unsaved.Head > doomed.Max() {
		return err
	}
	return c.survey(func(v survey) error {
		for seq := range doomed.From(unsaved.Head) {
			brief, err := v.Ledger.Reader().Brief(seq)
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			fn(brief.ID)
		}
		return nil
	})
}

// awaitBackup has all nodes spare the old claims that are unsaved. It names whole steps
// of the policy, since the spans travel in each heartbeat. No claim is published into a step once it is sealed, so the next run frees it.
func (c *Collector) awaitBackup(ctx context.Context, p *pending, task Task) error {
	if task.Unsaved == (Unsaved{}) || task.Strict { // in which case the lab has dropped them
		return nil
	}
	step, steps := uint64(task.Policy.Step.Microseconds()), map[uint64]bool{}
	err := c.eachUnsaved(ctx, p.marking.Doomed, task.Unsaved, func(id claim.ID) { steps[id.Clock()/step] = true })
	var spans Awaited
	for first := range steps {
		if steps[first-1] {
			continue
		}
		end := first
		for steps[end] {
			end++
		}
		spans, p.awaitsBackup = append(spans, spanOf(first*step, end*step-1)), task.Unsaved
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

// backlog is the claims that a cut has spared while some were unsaved.
type backlog struct {
	unsaved Unsaved
	claims  uint64
}

// freed returns how many of them another round would take.
func (b backlog) freed(look Task) uint64 {
	if b.unsaved == (Unsaved{}) || b.unsaved == look.Unsaved {
		return 0
	}
	return b.claims
}
