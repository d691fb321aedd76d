package identity

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math"
	"path/filepath"

	"github.com/fxamacker/cbor/v2"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
	"tallowreach.example/echomem/internal/disk"
)

// A registry's folder has two files of one format. BundledFile holds what was
// known when the node was enrolled; it never changes, so the nodes of one
// machine can share it. learnedFile holds the rest, and is replaced whole: a
// crash cannot tear it, so a wrong checksum always means damage.
const (
	BundledFile = "bundled"
	learnedFile = "learned"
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

// Open loads the registry kept in dir, which must hold a BundledFile.
func Open(fsys disk.FS, dir string) (*Registry, error) {
	authority, bundled, err := readRecordFile(fsys, filepath.Join(dir, BundledFile))
	if err != nil {
		return nil, err
	}
	learnedPath := filepath.Join(dir, learnedFile)
	learnedAuthority, learned, err := readRecordFile(fsys, learnedPath)
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return nil, err
	case learnedAuthority != authority:
		return nil, fmt.Errorf("%s belongs to another lab than the file beside it", learnedPath)
	}
	// A killed process may have renamed the file and not yet made that durable.
	if err := fsys.SyncDir(dir); err != nil {
		return nil, err
	}

	inBundle := make(map[claim.EnrolmentID]bool, len(bundled))
	for _, r := range bundled {
		inBundle[r.id] = true
	}
	records := bundled
	for _, r := range learned {
		if !inBundle[r.id] {
			records = append(records, r)
		}
	}
	registry := newRegistry(authority, records)
	registry.save = func(view *View) error {
		content, err := encodeRecordFile(authority, encodedWhere(view.records, func(r *record) bool { return !inBundle[r.id] }))
		if err != nil {
			return err
		}
		return disk.WriteAtomic(fsys, learnedPath, content)
	}
	return registry, nil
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
