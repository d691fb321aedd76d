package blocklog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"path/filepath"

	"tallowreach.example/echomem/internal/disk"
)

// A gate is a file that names the version of all that lies around a log. It is a bare header under the name of segment
// 0, which no log has. That is the one file whose version the first two releases check before they read anything, so
// they too refuse what they would misread.
const gateName = "00000000.log"

// ReadGate returns the version in the gate of the log in dir. The error matches fs.ErrNotExist or ErrDamaged if it cannot tell.
func ReadGate(fs disk.FS, dir string) (uint32, error) {
	path := filepath.Join(dir, gateName)
	content, err := disk.ReadFile(fs, path)
	if err != nil && !IsUnreadable(err) {
		return 0, err
	}
	if err == nil && len(content) == len(gate(0)) {
		if version := binary.LittleEndian.Uint32(content[len(magic):]); string(content) == string(gate(version)) {
			return version, nil
		}
	}
	return 0, fmt.Errorf("%s: %w", path, ErrDamaged)
}

// WriteGate durably sets that version.
func WriteGate(fs disk.FS, dir string, version uint32) error {
	if err := fs.MkdirAll(dir); err != nil {
		return err
	}
	return disk.WriteAtomic(fs, filepath.Join(dir, gateName), gate(version))
}

func gate(version uint32) []byte {
	b := binary.LittleEndian.AppendUint32([]byte(magic), version)
	return binary.LittleEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))
}
