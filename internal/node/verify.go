package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/store"
)

// Verify rechecks the records, the keys and the store of a stopped node, and opens none of their files for writing.
// The node is sound if there is no error and the report lists no problems.
func Verify(ctx context.Context, dir string, log *slog.Logger, progress func(done, total uint64)) (store.Report, error) {
	return VerifyApart(ctx, dir, "", log, progress)
}

// VerifyApart is Verify for a node that runs with Options.Data.
func VerifyApart(ctx context.Context, dir, data string, log *slog.Logger, progress func(done, total uint64)) (report store.Report, err error) {
	overlay := disk.NewOverlay(disk.ReadOnly) // for the records that agents' keys bring
	defer func() { err = errors.Join(err, overlay.Close()) }()
	f, err := openFolder(dir, data, overlay)
	if err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, f.close()) }()
	if err := f.registry.Verify(); err != nil {
		return report, err
	}
	former := f.former(disk.ReadOnly)
	options := f.storeOptions(disk.ReadOnly, former, false, log)
	if _, err := os.Stat(options.Dir); err != nil {
		return report, fmt.Errorf("the node has no store: %w", err)
	}
	level, unmarked := former.Level()
	if err := checkLevel(level); err != nil {
		return report, err
	}
	problems := []error{identity.OpenKeyring(filepath.Join(f.bundle, AgentsDir), f.registry, f.key.Name()).Reload()}
	if unmarked != nil {
		problems = append(problems, fmt.Errorf("%w; the next start writes it again", unmarked))
	}
	f.registry.View().MakeTables(tablesBudget())
	report, err = store.Verify(ctx, options, progress)
	for _, problem := range problems {
		if problem != nil {
			report.Problems = append(report.Problems, problem.Error())
		}
	}
	return report, err
}
