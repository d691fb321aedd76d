package identity

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math"
	"path/filepath"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
	"tallowreach.example/echomem/internal/disk"
)

// A registry's folder has files of one format. BundledFile holds what was
// known when the node was enrolled; no node changes it, so the nodes of one
// machine can share it. learnedFile holds the rest, and is replaced whole: a
// crash cannot tear it, so a wrong checksum always means damage. Once it is large, the
// newest records gather in recentFile, so that a change writes little.
//
// A store knows withdrawals by their order of arrival, and a rekey brings a bundle with another. So learnedFile has the bundle's too.
const (
	BundledFile = "bundled"
	learnedFile = "learned"
	recentFile  = "recent"
)

// recordFile is stored as CBOR, followed by a big-endian CRC-32C of that.
type recordFile struct {
	Version   uint          `cbor:"0,keyasint"`
	Authority sig.PublicKey `cbor:"1,keyasint"`
	Records   [][]byte      `cbor:"2,keyasint"`
}

// fileDecoding lifts the decoder's default limit of 131,072 items, which a lab's records can outgrow.
var fileDecoding, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32}.DecMode() // the options are valid

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Bundled returns the content of a BundledFile that holds the present records.
func (r *Registry) Bundled() ([]byte, error) {
	return encodeRecordFile(r.authority.Public(), r.View().Records())
}

// Open loads the registry kept in dir, which must hold a BundledFile or a RefoundedFile.
func Open(fsys disk.FS, dir string) (*Registry, error) {
	authority, records, err := readBundle(fsys, dir)
	if err != nil {
		return nil, err
	}
	folder := recordFolder{fsys, dir, authority, map[claim.EnrolmentID]home{}}
	folder.place(records, inBundle)
	former := folder.formerBundle()
	folder.place(former, inFormerBundle)
	records = append(records, former...)
	var arrived []*record
	ordered := false
	for _, name := range []string{learnedFile, recentFile} {
		path := filepath.Join(dir, name)
		theirs, more, err := readRecordFile(fsys, path)
		switch {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			return nil, err
		case theirs != authority:
			return nil, fmt.Errorf("%s belongs to another lab than the file beside it", path)
		}
		for _, r := range more {
			if r.withdraws() && folder.homes[r.id] != inLearned {
				arrived, ordered = append(arrived, r), ordered || folder.homes[r.id] == inBundle
			}
		}
		more = slices.DeleteFunc(more, func(r *record) bool { return folder.homes[r.id] != inRecent })
		records = append(records, more...)
		if name == learnedFile {
			folder.place(more, inLearned)
		}
	}
	folder.place(former, inRecent)
	// A killed process may have renamed a file and not yet made that durable.
	if err := fsys.SyncDir(dir); err != nil {
		return nil, err
	}
	if ordered {
		orderWithdrawals(records, arrived)
	}
	registry := newRegistry(authority, records)
	registry.save = folder.save
	registry.keepBundle = func(view *View) error { return folder.keepBundle(view, len(former) > 0) }
	return registry, nil
}

// withdraws reports whether a record can have a position among View.Withdrawals.
func (r *record) withdraws() bool {
	return r.Kind == nodeRevocation || r.Kind == agentRevocation || r.Kind == void || r.Kind == namedVoid || r.Kind == featureLevel && r.Level >= CountingLevel
}

// orderWithdrawals puts those among some records in the order in which they arrived, and any others last. No other record moves.
func orderWithdrawals(records, arrived []*record) {
	ranks := make(map[claim.EnrolmentID]int, len(arrived))
	for i, r := range slices.Backward(arrived) {
		ranks[r.id] = i - len(arrived)
	}
	sorted := slices.DeleteFunc(slices.Clone(records), func(r *record) bool { return !r.withdraws() })
	slices.SortStableFunc(sorted, func(a, b *record) int { return ranks[a.id] - ranks[b.id] })
	for i, r := range records {
		if r.withdraws() {
			records[i], sorted = sorted[0], sorted[1:]
		}
	}
}

// home says which file keeps a record.
type home uint8

const (
	inRecent home = iota
	inBundle
	inLearned
	inFormerBundle
)

type recordFolder struct {
	fs        disk.FS
	dir       string
	authority sig.PublicKey
	homes     map[claim.EnrolmentID]home
}

func (f recordFolder) place(records []*record, h home) {
	for _, r := range records {
		f.homes[r.id] = h
	}
}

// save never keeps a feature level in recentFile, where a release that must stop at it would not look.
func (f recordFolder) save(view *View) error {
	const mostRecent = 2048
	var recent []*record
	learned, raised := 0, false
	for _, r := range view.records {
		if h := f.homes[r.id]; h == inLearned {
			learned++
		} else if h == inRecent {
			recent, raised = append(recent, r), raised || r.Kind == featureLevel
		}
	}
	if learned > mostRecent && len(recent) <= mostRecent && !raised {
		return f.write(recentFile, view, func(r *record) bool { return f.homes[r.id] == inRecent })
	}
	err := f.write(learnedFile, view, func(r *record) bool { return f.homes[r.id] != inBundle || r.withdraws() })
	if err == nil {
		f.place(recent, inLearned)
		_ = f.fs.Remove(filepath.Join(f.dir, recentFile)) // one that stays adds nothing
	}
	return err
}

func (f recordFolder) write(name string, view *View, keep func(*record) bool) error {
	content, err := encodeRecordFile(f.authority, encodedWhere(view.records, keep))
	if err != nil {
		return err
	}
	return disk.WriteAtomic(f.fs, filepath.Join(f.dir, name), content)
}

func encodeRecordFile(authority sig.PublicKey, records [][]byte) ([]byte, error) {
	content, err := encoding.Marshal(recordFile{Version: formatVersion, Authority: authority, Records: records})
	return withChecksum(content), err
}

func withChecksum(content []byte) []byte {
	return binary.BigEndian.AppendUint32(content, crc32.Checksum(content, castagnoli))
}

func readRecordFile(fsys disk.FS, path string) (sig.PublicKey, []*record, error) {
	content, err := disk.ReadFile(fsys, path)
	if err != nil {
		return sig.PublicKey{}, nil, err
	}
	authority, records, err := decodeRecordFile(content)
	if err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return authority, records, err
}

// decodeRecordFile trusts the checksum, and checks no signature: each was
// checked before the record was written, and 7,000 would take half a second.
func decodeRecordFile(content []byte) (sig.PublicKey, []*record, error) {
	end := len(content) - crc32.Size
	if end < 0 || crc32.Checksum(content[:end], castagnoli) != binary.BigEndian.Uint32(content[end:]) {
		return sig.PublicKey{}, nil, errors.New("the file is damaged; replace its folder with a copy of the same folder from another node")
	}
	var file recordFile
	err := fileDecoding.Unmarshal(content[:end], &file)
	if file.Version != formatVersion {
		err = fmt.Errorf("record file version %d is unknown", file.Version)
	}
	if err != nil {
		return file.Authority, nil, err
	}
	records, err := decodeRecords(file.Records)
	return file.Authority, records, err
}
