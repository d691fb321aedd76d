package mesh

import (
	"path/filepath"
	"slices"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/manifest"
	"tallowreach.example/echomem/internal/mesh/holds"
)

// restoredName is the file in the store's folder that has the settled holds again. A lab that goes back a release drops them from
// its manifests, and a node that had missed the end of one would then stop all reads. That is all that its loss can cost, so errors are passed over.
const restoredName = "restored"

func holdsOf(c *Config) holds.Config {
	path, held := filepath.Join(c.DataDir, restoredName), c.Store.Manifest().Record().Holds
	content, _ := disk.ReadFile(c.FS, path)
	written := manifest.DecodeHolds(content)
	if len(held) == 0 {
		held = written
	}
	return holds.Config{Held: held, Save: func(known []manifest.Hold) error {
		err := c.Store.Remember(func(r *manifest.Record) { r.Holds = known })
		settled := slices.DeleteFunc(slices.Clone(known), func(h manifest.Hold) bool { return !h.Settled })
		if err == nil && !slices.Equal(settled, written) && disk.WriteAtomic(c.FS, path, manifest.EncodeHolds(settled)) == nil {
			written = settled
		}
		return err
	}}
}
