package store

import (
	"cmp"
	"context"
	"errors"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/manifest"
)

// Salvage calls fn with each claim of a store that nobody has open: the accepted ones, parents first, and then the pending ones.
// A block is valid during its call only. The report's Problems say what damage has taken. Like Verify, it changes nothing.
func Salvage(ctx context.Context, o Options, fn func(claim.ID, claim.Block) error) (report Report, err error) {
	overlay := disk.NewOverlay(cmp.Or(o.FS, disk.OS))
	defer func() { err = errors.Join(err, overlay.Close()) }()
	o.FS, o.Abort = overlay, ctx.Done()
	s, err := recoverStore(o, func(problem string) { report.Problems = append(report.Problems, problem) })
	if err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, s.closeFiles()) }()
	overlay.Settle()
	if s.atOpen.LacksInner || s.atOpen.LacksOuter {
		report.Problems = append(report.Problems, manifest.ErrLogLost.Error())
	}
	if err := s.ExportCounted(ctx, func(claims uint64) { report.Claims = claims }, fn); err != nil {
		return report, err
	}
	return report, s.EachPending(func(id claim.ID, b claim.Block) error {
		report.Pending++
		return fn(id, b)
	})
}
