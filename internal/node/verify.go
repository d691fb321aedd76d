package node

import (
	"context"
	"errors"
	"log/slog"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/mesh"
	"tallowreach.example/echomem/internal/store"
)

// Verify rechecks the records and the store of a stopped node. The node is
// sound if there is no error and the report lists no problems.
func Verify(ctx context.Context, dir string, log *slog.Logger, progress func(done, total uint64)) (report store.Report, err error) {
	f, err := openFolder(dir)
	if err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, f.close()) }()
	if err := f.registry.Verify(); err != nil {
		return report, err
	}
	options := f.storeOptions(disk.OS, log)
	level, unmarked := store.LevelOf(disk.OS, options.Dir)
	if err := checkLevel(level); err != nil {
		return report, err
	}
	report, err = store.Verify(ctx, options, progress)
	if problem := mesh.VerifyState(disk.OS, options.Dir); problem != nil {
		report.Problems = append(report.Problems, problem.Error())
	}
	if unmarked != nil {
		report.Problems = append(report.Problems, unmarked.Error()+"; the next start writes it again")
	}
	return report, err
}
