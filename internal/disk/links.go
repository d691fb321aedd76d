package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// FollowLinks returns the path of the file that opening a path would reach or create. Rename onto that, or the link itself is replaced.
func FollowLinks(path string) (string, error) {
	resolved, err := filepath.EvalSymlinks(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return resolved, err
	}
	target, notLink := os.Readlink(path)
	if notLink != nil {
		return path, nil
	}
	if !filepath.IsAbs(target) {
		dir, _ := filepath.Split(path)
		target = dir + target // Join would take ".." for the parent of a link's name, and not of its folder
	}
	return FollowLinks(target)
}
