package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tallowreach.example/echomem/internal/disk"
)

// Replace moves a whole, flushed export to a path. It destroys neither file unless the new one Covers the old.
//
// The first time that a file is in doubt it stays, for whoever restores, and Replace fails with the export beside it.
// The next time it is moved aside, so that backups go on, and note is told.
func Replace(ctx context.Context, next, path string, note func(string)) error {
	last, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return move(next, path)
	} else if err != nil {
		return err
	} else if itself, err := os.Stat(next); !last.Mode().IsRegular() || err == nil && os.SameFile(itself, last) {
		return fmt.Errorf("%s is not a plain file, or is the new export itself", path)
	}
	doubt := Covers(ctx, next, path)
	if doubt == nil {
		return move(next, path)
	} else if errors.Is(doubt, errUnsound) || ctx.Err() != nil {
		return doubt
	}
	stamp := last.ModTime().UTC().Format("20060102T150405.000000Z")
	beside, aside := path+".after-"+stamp, path+".kept-"+stamp
	if !exists(beside) {
		return errors.Join(move(next, beside), fmt.Errorf("%w.\nIt is left as it was, and the new export is %s. If claims were lost, restore the old one. "+
			"If the next export is in doubt too, it takes the place and keeps the old one under another name", doubt, beside))
	}
	for exists(aside) {
		aside += "+"
	}
	if err := move(path, aside); err != nil {
		return err
	}
	note(fmt.Sprintf("%v.\nIt is kept as %s.", doubt, aside))
	return move(next, path)
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

func move(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return disk.OS.SyncDir(filepath.Dir(to))
}
