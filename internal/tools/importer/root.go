package importer

import (
	"io/fs"
	"os"
	"path/filepath"
	"sync"
)

// FilesBelow returns an Options.HasFile for a project's root, or nil if this machine has no such folder.
// It reads the folders at the first call, since few logs need it. passOver, if given, names files and folders to leave out.
func FilesBelow(root string, passOver func(name string) bool) func(name string) bool {
	if info, err := os.Stat(root); err != nil || !info.IsDir() {
		return nil
	}
	names := sync.OnceValue(func() map[string]bool {
		names := map[string]bool{}
		// A folder that cannot be read shows no files, and its reports are refused.
		top := root + string(filepath.Separator)
		_ = filepath.WalkDir(top, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || path == top {
				return nil
			}
			switch leftOut := passOver != nil && passOver(entry.Name()); {
			case leftOut && entry.IsDir():
				return fs.SkipDir
			case !leftOut && !entry.IsDir():
				names[entry.Name()] = true
			}
			return nil
		})
		return names
	})
	return func(name string) bool { return names()[name] }
}
