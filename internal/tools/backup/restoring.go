package backup

import (
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"

	"tallowreach.example/echomem/internal/disk"
)

// A restore of a folder is named after all the snapshots that it reads. So its hold ends once some restore has read each of those,
// and until then an empty file of that name keeps them from being forgotten.

const restoringPrefix = "restoring-"

// nameOf returns that of a restore of some snapshots. It is a sum, so that they can be found again among others.
func nameOf(files []string) string {
	var sum uint64
	for _, file := range files {
		sum += termOf(file)
	}
	return fmt.Sprintf("%016x", sum)
}

func termOf(file string) uint64 {
	term, _ := strconv.ParseUint(seriesOf(file), 16, 64) // list has checked it
	return term
}

// readBy returns the snapshots that a named restore reads, or nil unless all are among some files.
func readBy(name string, files []string) []string {
	wanted, err := strconv.ParseUint(name, 16, 64)
	sum, sumsBefore := uint64(0), map[uint64]int{}
	for i, file := range files {
		sumsBefore[sum] = i
		sum += termOf(file)
		if first, found := sumsBefore[sum-wanted]; found && err == nil {
			return files[first : i+1]
		}
	}
	return nil
}

// noteRestoring reports whether it has made the file. It passes over an error, since a folder that cannot be written may still be restored.
func (f *Folder) noteRestoring(name string) bool {
	file, err := os.OpenFile(f.path(restoringPrefix+name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err == nil {
		_, _ = file.Close(), disk.OS.SyncDir(f.dir)
	}
	return err == nil
}

// noteRestored takes the names of restores that have ended. A file that stays is named by each forget.
func (f *Folder) noteRestored(ended func(name string) bool) {
	for _, name := range f.unfinishedRestores() {
		if ended(name) {
			_ = os.Remove(f.path(restoringPrefix + name))
		}
	}
}

func (f *Folder) unfinishedRestores() []string {
	names, _ := fs.Glob(os.DirFS(f.dir), restoringPrefix+"*") // the pattern is valid
	for i := range names {
		names[i] = strings.TrimPrefix(names[i], restoringPrefix)
	}
	return names
}

// withoutRestoring leaves out the old snapshots that an unfinished restore reads, and returns the files of those restores.
func (f *Folder) withoutRestoring(old, all []string) (rest, restores []string) {
	rest = old
	for _, name := range f.unfinishedRestores() {
		if read := readBy(name, all); slices.ContainsFunc(read, func(file string) bool { return slices.Contains(old, file) }) {
			rest, restores = without(rest, read), append(restores, f.path(restoringPrefix+name))
		}
	}
	return rest, restores
}
