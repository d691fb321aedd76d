package identity

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"

	"tallowreach.example/echomem/internal/disk"
)

// keptFile is a copy of the BundledFile with which the node last started. A rekey writes over that file, and after the loss
// of a lab the new one may lack enrolments on which the node's claims rest.
const keptFile = "kept"

// readKept returns the content of both files. A copy that cannot be read is taken as missing, since the manifest shows any loss of records.
func (f recordFolder) readKept() (kept, bundled []byte, err error) {
	kept, _ = disk.ReadFile(f.fs, filepath.Join(f.dir, keptFile))
	bundled, err = disk.ReadFile(f.fs, filepath.Join(f.dir, BundledFile))
	return kept, bundled, err
}

// formerBundle returns the records of keptFile that have no other home yet.
func (f recordFolder) formerBundle() []*record {
	kept, bundled, _ := f.readKept() // without the bundle, the copy differs from it
	if bytes.Equal(kept, bundled) {
		return nil
	}
	authority, records, err := decodeRecordFile(kept)
	if err != nil || authority != f.authority {
		return nil
	}
	return slices.DeleteFunc(records, func(r *record) bool { return f.homes[r.id] != inRecent })
}

// keepBundle renews keptFile. If that alone has some of a view's records, it saves the view first.
func (f recordFolder) keepBundle(view *View, alone bool) error {
	kept, bundled, err := f.readKept()
	if err != nil || bytes.Equal(kept, bundled) {
		return err
	}
	if alone {
		if err := f.save(view); err != nil {
			return err
		}
	}
	return disk.WriteAtomic(f.fs, filepath.Join(f.dir, keptFile), bundled)
}

// KeepBundle makes the records of a registry that came from Open outlast a change of its BundledFile.
func (r *Registry) KeepBundle() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.keepBundle(r.View())
}

// KeepFirstBundle is KeepBundle for a folder of records that is not open. It adds to an earlier copy, and takes nothing from that.
func KeepFirstBundle(fsys disk.FS, dir string) error {
	kept, bundled, _ := recordFolder{fs: fsys, dir: dir}.readKept() // with no bundle there is nothing to keep
	both, err := joinRecordFiles(bundled, kept)
	if err == nil && !bytes.Equal(both, kept) {
		err = disk.WriteAtomic(fsys, filepath.Join(dir, keptFile), both)
	}
	if err != nil {
		return fmt.Errorf("keeping a copy of the bundle's records: %w", err)
	}
	return nil
}

// joinRecordFiles returns the content of a file with the records of both. That is kept itself unless the bundle is sound, of the same lab, and has more.
func joinRecordFiles(bundled, kept []byte) ([]byte, error) {
	authority, records, bundleDamage := decodeRecordFile(bundled)
	theirs, earlier, keptDamage := decodeRecordFile(kept)
	all := union(records, earlier)
	switch {
	case len(kept) == 0, keptDamage != nil && bundleDamage == nil:
		return bundled, nil
	case bundleDamage != nil || theirs != authority || len(all) == len(earlier):
		return kept, nil
	}
	encoded := make([][]byte, len(all))
	for i, r := range all {
		encoded[i] = r.encoded
	}
	return encodeRecordFile(authority, encoded)
}
