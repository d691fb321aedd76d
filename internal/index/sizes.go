package index

import "tallowreach.example/echomem/internal/disk"

// Sizes returns the bytes of each table and column of the index in dir, as of its last commit.
// The rest of the folder is the manifest, parity, and runs that have been merged but share a file with others.
func Sizes(fs disk.FS, dir string) (map[string]int64, error) {
	m, _, err := readManifest(fs, dir)
	if m == nil {
		return nil, err
	}
	sizes := map[string]int64{}
	for _, t := range m.Tables {
		for _, r := range t.Runs {
			sizes[t.Name] += r.Size
		}
	}
	for _, c := range m.Columns {
		for _, number := range c.Files {
			sizes[c.Name] += m.Files[number].Written.Size
		}
	}
	return sizes, nil
}
