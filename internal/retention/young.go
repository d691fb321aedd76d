package retention

import (
	"cmp"
	"context"
	"slices"

	"tallowreach.example/echomem/internal/manifest"
	"tallowreach.example/echomem/internal/store/tally"
)

// spareYoung has a marking spare the claims that are old only by a slow clock's dates. They count as not judged, so they fill no
// total, and a later round takes them.
func (c *Collector) spareYoung(ctx context.Context, p *pending) error {
	for _, s := range c.dates.Young(p.cut.Horizon) {
		if slices.ContainsFunc(p.young, func(done manifest.Spell) bool { return done.Node == s.Node && done.From <= s.From && s.To <= done.To }) {
			continue
		}
		p.young = append(p.young, s)
		err := c.survey(func(v survey) error {
			return v.datedIn(ctx, s, p.marking.Doomed.Contains, func(seq uint64) { p.needed, p.spared = append(p.needed, seq), p.spared+1 })
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// datedIn calls fn for those of some claims that a spell covers. It goes by their dates, since a parent can make an id later.
func (v survey) datedIn(ctx context.Context, s manifest.Spell, among func(seq uint64) bool, fn func(seq uint64)) (err error) {
	index, signers := tally.Read(v.Pinned), &v.State.SignerTable
	for enrolment := uint32(0); int(enrolment) < signers.Len() && err == nil; enrolment++ {
		if signers.Node(enrolment) != s.Node {
			continue
		}
		listErr := index.EachBy(enrolment, 0, func(seq uint64) bool {
			if among(seq) {
				var r tally.Row
				if r, err = index.Row(seq); err == nil && s.From <= r.At && r.At <= s.To {
					fn(seq)
				}
			}
			return err == nil
		})
		err = cmp.Or(err, listErr, ctx.Err())
	}
	return err
}
