package proof

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/store"
)

// scratch is a temporary store.
type scratch struct {
	*query.Queries
	store *store.Store
}

// withScratch lends an empty store. Its files have no names, so no claim is left behind however the process ends.
func withScratch(signers store.Signers, use func(scratch) error) (err error) {
	dir, err := os.MkdirTemp("", "echomem-proof-")
	if err != nil {
		return err
	}
	overlay := disk.NewOverlay(disk.ReadOnly)
	defer func() { err = errors.Join(err, overlay.Close(), os.RemoveAll(dir)) }()
	opened, err := store.Open(store.Options{FS: overlay, Dir: dir, Signers: signers})
	if err != nil {
		return err
	}
	return errors.Join(use(scratch{query.New(opened), opened}), opened.Close())
}

// accept checks and takes blocks, parents first, as a node would a peer's.
func (s scratch) accept(ctx context.Context, blocks []claim.Block) error {
	for batch := range slices.Chunk(blocks, 4096) {
		results, err := s.store.Ingest(batch, store.IngestOptions{Copy: true, RefuseMissing: true})
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		for _, r := range results {
			if r.Status == store.Refused {
				return fmt.Errorf("claim %s: %w", r.ID, r.Err)
			}
		}
	}
	return nil
}
