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

// Replace moves a whole, flushed export to a path. The file that was there goes only if the new one Covers it, and is
// otherwise kept under a dated name. That is an error unless expiry could explain it, and then note is told instead.
func Replace(ctx context.Context, next, path string, note func(string)) error {
	path, err := disk.FollowLinks(path)
	if err != nil {
		return err
	}
	last, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		if err := Covers(ctx, next, next); err != nil {
			return err
		}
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
	kept := path + ".kept-" + last.ModTime().UTC().Format("20060102T150405.000000Z")
	for exists(kept) {
		kept += "+"
	}
	if err := move(path, kept); err != nil {
		return err
	}
	if err := move(next, path); err != nil {
		return fmt.Errorf("%w; the last export is now %s", err, kept)
	}
	doubt = fmt.Errorf("%w.\nIt is kept as %s, and the new export has taken its place", doubt, kept)
	if short, is := errors.AsType[*shortfall](doubt); is && short.mayHaveExpired {
		note(doubt.Error() + ".")
		return nil
	}
	return doubt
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
