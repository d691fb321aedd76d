package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/store"
)

// Stopped is the folder of a node that does not run, and cannot start until Close. None of its files is opened for writing.
type Stopped struct {
	folder  *folder
	overlay *disk.Overlay // for the records that agents' keys bring
	options store.Options
}

// OpenStopped opens one. Data is as in Options.
func OpenStopped(dir, data string, log *slog.Logger) (*Stopped, error) {
	s := &Stopped{overlay: disk.NewOverlay(disk.ReadOnly)}
	var err error
	if s.folder, err = openFolder(dir, data, s.overlay); err != nil {
		return nil, errors.Join(err, s.overlay.Close())
	}
	former := s.folder.former(disk.ReadOnly)
	s.options = s.folder.storeOptions(disk.ReadOnly, former, false, log)
	level, _ := former.Level() // a damaged mark hides no claim
	if _, err := os.Stat(s.options.Dir); err != nil {
		return nil, errors.Join(fmt.Errorf("the node has no store: %w", err), s.Close())
	} else if err := checkLevel(level); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// Name returns the node's.
func (s *Stopped) Name() string { return s.folder.key.Name() }

// Records returns all that the node holds.
func (s *Stopped) Records() [][]byte { return s.folder.registry.View().Records() }

// Salvage is that of package store.
func (s *Stopped) Salvage(ctx context.Context, far store.FarHorizon, fn func(claim.ID, claim.Block) error) (store.Report, error) {
	return store.Salvage(ctx, s.options, far, fn)
}

// Close lets the node start again.
func (s *Stopped) Close() error { return errors.Join(s.folder.close(), s.overlay.Close()) }
