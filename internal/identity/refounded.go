package identity

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
	"tallowreach.example/echomem/internal/disk"
)

// RefoundedFile is what the bundle of a lab that was founded again has in place of BundledFile. It lacks the former lab's
// records, and so must not write over them if it is copied onto a folder of that lab.
const RefoundedFile = "refounded"

// readBundle returns the records of whichever of the two files dir has.
func readBundle(fsys disk.FS, dir string) (sig.PublicKey, []*record, error) {
	authority, records, err := readRecordFile(fsys, filepath.Join(dir, BundledFile))
	theirs, more, moreErr := readRecordFile(fsys, filepath.Join(dir, RefoundedFile))
	switch {
	case errors.Is(moreErr, fs.ErrNotExist):
		return authority, records, err
	case moreErr != nil || err != nil || theirs != authority:
		return theirs, more, moreErr
	}
	return authority, union(more, records), nil
}

// union returns some records, and then those of others that are not among them.
func union(records, others []*record) []*record {
	held := map[claim.EnrolmentID]bool{}
	for _, r := range records {
		held[r.id] = true
	}
	return append(records, slices.DeleteFunc(slices.Clone(others), func(r *record) bool { return held[r.id] })...)
}

// SettleBundle makes the RefoundedFile of dir, if it has one, its BundledFile.
func SettleBundle(fsys disk.FS, dir string) error {
	if names, _ := fsys.List(dir); !slices.Contains(names, RefoundedFile) { // Open says what is wrong with the folder
		return nil
	}
	if err := KeepFirstBundle(fsys, dir); err != nil {
		return err
	}
	return fsys.Rename(filepath.Join(dir, RefoundedFile), filepath.Join(dir, BundledFile))
}
