package retention

import (
	"cmp"
	"context"
	"encoding/binary"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/retention/marking"
	"tallowreach.example/echomem/internal/store"
	"tallowreach.example/echomem/internal/store/seqset"
	"tallowreach.example/echomem/internal/store/tally"
)

// survey is one moment of a store, as marking.Claims.
type survey struct {
	*query.Survey
	tally.Pinned
}

func (c *Collector) surveyOf(p tally.Pinned) survey { return survey{c.queries.Survey(p), p} }

func (c *Collector) survey(fn func(survey) error) error {
	return c.store.Read(func(p tally.Pinned) error { return fn(c.surveyOf(p)) })
}

// scan calls fn for the claims whose clocks are in [from, to).
func (v survey) scan(ctx context.Context, from, to uint64, fn func(id []byte, seq uint64)) error {
	err := v.Ledger.Scan(binary.BigEndian.AppendUint64(nil, from), binary.BigEndian.AppendUint64(nil, to), func(id []byte, seq uint64) bool {
		fn(id, seq)
		return seq%1024 != 0 || ctx.Err() == nil
	})
	return cmp.Or(err, ctx.Err())
}

// within calls fn for the claims that some spans cover.
func (v survey) within(ctx context.Context, spans Awaited, fn func(seq uint64)) (err error) {
	for i := 0; i < len(spans) && err == nil; i++ {
		err = cmp.Or(ctx.Err(), v.Ledger.Scan(spans[i].From[:], nil, func(id []byte, seq uint64) bool {
			if comparePrefixes(store.Prefix(id), spans[i].To) > 0 {
				return false
			}
			fn(seq)
			return true
		}))
	}
	return err
}

// before returns the seqs of the claims whose clocks are below one.
func (v survey) before(ctx context.Context, clock uint64) (*seqset.Set, error) {
	set := new(seqset.Set)
	return set, v.scan(ctx, 0, clock, func(_ []byte, seq uint64) { set.Add(seq) })
}

func (v survey) Steps(finding uint64, among *seqset.Set) (steps []marking.Step, err error) {
	listErr := v.EachInFinding(finding, 0, func(r *tally.Row) bool {
		if r.Role != counting.Bystander && among.Contains(r.Seq) {
			var step tally.Step
			step, err = v.StepOf(r)
			steps = append(steps, marking.Step{Claim: step.Claim, HasRun: step.Text != 0, Keyed: step.KeyRef != 0, Root: r.Kind == claim.Observe})
		}
		return err == nil
	})
	return steps, cmp.Or(err, listErr)
}
