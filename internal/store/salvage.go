package store

import (
	"cmp"
	"context"
	"errors"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/manifest"
)

// salvagePool is more than any pool holds. A salvage must keep every descendant of a damaged record, since the lab may have that one.
const salvagePool = 1 << 60

// Salvage calls fn with each claim of a store that nobody has open: the accepted ones, parents first, and then the pending ones.
// A block is valid during its call only. The report's Problems say what damage has taken. Like Verify, it changes nothing.
// If the lab has a far horizon, it leaves out the lapsedFindings, and counts their claims as Lapsed.
//
// Only a replay of the log gets past damage. So it first reads everything by the index, and does without that if it meets any.
func Salvage(ctx context.Context, o Options, far FarHorizon, fn func(claim.ID, claim.Block) error) (Report, error) {
	o.HasPeers = func() bool { return true } // which passes over a bad sector
	o.PendingBytes, o.PendingBytesPerAgent = salvagePool, salvagePool
	_, damage := salvage(ctx, o, false, FarHorizon{far.Clock, func(claim.FindingID) bool { return true }}, func(claim.ID, claim.Block) error { return nil })
	if damage != nil && !needsRebuild(damage) {
		return Report{}, damage
	}
	return salvage(ctx, o, damage != nil, far, fn)
}

// salvage is one reading of the store. With rebuild, it makes the index again from the log.
func salvage(ctx context.Context, o Options, rebuild bool, far FarHorizon, fn func(claim.ID, claim.Block) error) (report Report, err error) {
	overlay := disk.NewOverlay(cmp.Or(o.FS, disk.OS))
	defer func() { err = errors.Join(err, overlay.Close()) }()
	o.FS, o.Abort = overlay, ctx.Done()
	if rebuild {
		if err := removeIndex(o); err != nil {
			return report, err
		}
	}
	s, err := recoverStore(o, func(problem string) { report.Problems = append(report.Problems, problem) })
	if err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, s.closeFiles()) }()
	overlay.Settle()
	if s.atOpen.LacksInner || s.atOpen.LacksOuter {
		report.Problems = append(report.Problems, manifest.ErrLogLost.Error())
	}
	lapsed, err := s.lapsedBefore(ctx, far)
	if err != nil {
		return report, err
	}
	report.Lapsed = lapsed.Len()
	unlessLapsed := func(id claim.ID, b claim.Block) error {
		if id.Clock() < far.Clock {
			if among, err := s.isAmong(lapsed, &id); among || err != nil {
				return err
			}
		}
		return fn(id, b)
	}
	if err := s.ExportCounted(ctx, func(claims uint64) { report.Claims = claims }, unlessLapsed); err != nil {
		return report, err
	}
	return report, s.EachPending(func(id claim.ID, b claim.Block) error {
		report.Pending++
		return fn(id, b)
	})
}
