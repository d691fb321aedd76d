package node

import (
	"context"
	"errors"
	"log/slog"

	"tallowreach.example/echomem/internal/disk"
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
	return store.Verify(ctx, f.storeOptions(disk.OS, log), progress)
}
