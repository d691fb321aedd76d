package backup

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/pack"
	"tallowreach.example/echomem/internal/pack/parcel"
)

// Whatever a folder's files hold under sound checksums, a restore reads it without a panic, and has parents first.
func FuzzReadFolder(f *testing.F) {
	frame := pack.NewPacker(nil, pack.Light).Pack([]claim.Block{{Payload: []byte("one")}, {Payload: []byte("two")}})[0]
	frames := parcel.End(parcel.Item{Bytes: frame.Bytes}.AppendTo(nil))
	whole, parts := []section{{Pack: new(hash)}}, make([]part, parcel.Parts)
	parts[0].Sections, parts[1].Sections = []section{{Pack: new(hash), Gone: bitmap{1}}}, whole
	seed, _ := cbor.Marshal(snapshot{Version: snapshotVersion, Root: part{Parts: parts, Spares: whole}})
	f.Add(seed, frames, []byte{})
	f.Add([]byte("no snapshot"), frames, []byte("and more than a section"))
	f.Fuzz(func(t *testing.T, snapshot, frames, tail []byte) {
		folder := NewFolder(t.TempDir(), func(string, error) {})
		w := packWriter{folder: folder}
		_, _ = w.add([]parcel.Key{{0x10}, {0x01}}, frames)
		for file, content := range map[string][]byte{
			hash{}.file(packs): append(w.content, tail...),
			fmt.Sprintf("snapshots/0000000001-%x", sha256.Sum256(snapshot)): snapshot,
		} {
			if os.MkdirAll(filepath.Dir(folder.path(file)), 0o700) != nil || os.WriteFile(folder.path(file), content, 0o600) != nil {
				t.Fatal("cannot write", file)
			}
		}
		files, _ := folder.list(snapshots)
		s, err := folder.survey(t.Context(), files)
		if err == nil && s.blind {
			err = s.salvage()
		}
		if err != nil || len(files) != 1 {
			t.Fatal(files, err)
		}
		_, _ = folder.merge(s.uses, func(entries []entry) error {
			picked, _, _ := (&folderRestore{survey: s}).pick(entries, 0, nil)
			if len(picked) > 2 || len(picked) == 2 && picked[0].key.Compare(picked[1].key) >= 0 {
				t.Errorf("it picked %v", picked)
			}
			_, _ = inOrder(picked)
			_, err := asStored(picked)
			return err
		})
	})
}

// testdata/version1 is the last of 61 runs, without its copies. Every later release must read it.
func TestARecordedBackupUnpacksToItsClaims(t *testing.T) {
	folder := NewFolder("testdata/version1", func(file string, cause error) { t.Error(file, cause) })
	files, _ := folder.list(snapshots)
	s, err := folder.survey(t.Context(), files)
	if err != nil {
		t.Fatal(err)
	}
	r, seen := &folderRestore{survey: s}, map[claim.ID]bool{}
	_, err = folder.merge(s.uses, func(entries []entry) error {
		picked, _, _ := r.pick(entries, 0, nil)
		for _, e := range picked {
			frame, err := pack.Unpack(e.block().frame.Bytes, e.block().frame.Dictionary)
			if err != nil {
				return err
			}
			c, id, err := claim.Decode(frame.Blocks[e.block().index].Payload)
			if err != nil || parcel.KeyOf(id) != e.key || slices.ContainsFunc(c.Parents, func(parent claim.ID) bool { return !seen[parent] }) {
				t.Errorf("%s is not its key's claim, or comes before a parent: %v", id, err)
			}
			seen[id] = true
		}
		return nil
	})
	others := []int{len(r.readRecords()), len(s.retractions), len(s.filesOf(trees)), len(s.filesOf(dictionaries))}
	if err != nil || len(seen) != 571 || slices.Contains(others, 0) {
		t.Errorf("it has %d claims, and %v records, retractions, trees and dictionaries: %v", len(seen), others, err)
	}
}
