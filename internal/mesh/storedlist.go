package mesh

import (
	"encoding/binary"
	"hash/crc32"
	"path/filepath"
	"slices"
	"sync"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/manifest"
)

// storedName is the file beside the store's folder that lists the latest claims which were called stored, and so outlasts a wipe.
// Claims spread in no fixed order, so the last one, which the manifest has, can survive a loss of those before it.
// It is a ring of mostListed entries, whose numbers are little-endian:
//
//	how many were listed before it u64 | the lab's time u64 | id | CRC-32 of all that u32
const (
	storedName  = "stored"
	mostListed  = 4096
	storedBytes = 16 + claim.IDSize + crc32.Size
)

// storedList is that file. It waits for no flush, and passes over errors and damage, since a shorter list only proves less.
type storedList struct {
	fs disk.FS
	// path is empty if the node has no folder.
	path string

	mu     sync.Mutex
	listed uint64
}

// openStoredList returns the file and its claims. Unless it is to be kept, it begins anew.
func openStoredList(fsys disk.FS, dir string, keep bool) (l *storedList, stored []manifest.Loss) {
	l = &storedList{fs: fsys}
	if dir == "" {
		return l, nil
	}
	if l.path = filepath.Join(dir, storedName); !keep {
		_ = fsys.Remove(l.path)
		return l, nil
	}
	l.each(func(number uint64, loss manifest.Loss) {
		stored, l.listed = append(stored, loss), max(l.listed, number+1)
	})
	return l, stored
}

// each calls fn with the sound entries.
func (l *storedList) each(fn func(number uint64, loss manifest.Loss)) {
	content, _ := disk.ReadFile(l.fs, l.path)
	for i := range min(len(content)/storedBytes, mostListed) {
		entry := content[i*storedBytes:][:storedBytes]
		number, loss := binary.LittleEndian.Uint64(entry), manifest.Loss{At: binary.LittleEndian.Uint64(entry[8:]), ID: claim.ID(entry[16:])}
		if slices.Equal(entry, appendStored(nil, number, loss)) {
			fn(number, loss)
		}
	}
}

// erase takes out the claims that are no longer to be looked for.
func (l *storedList) erase(over func(manifest.Loss) bool) {
	if l.path == "" {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	file, err := l.fs.OpenFile(l.path, false)
	if err != nil {
		return
	}
	defer func() { _ = file.Close() }()
	l.each(func(number uint64, loss manifest.Loss) {
		if over(loss) {
			_, _ = file.WriteAt(make([]byte, storedBytes), int64(number%mostListed*storedBytes))
		}
	})
}

func appendStored(b []byte, number uint64, loss manifest.Loss) []byte {
	start := len(b)
	b = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(b, number), loss.At)
	b = append(b, loss.ID[:]...)
	return binary.LittleEndian.AppendUint32(b, crc32.ChecksumIEEE(b[start:]))
}

// add lists some claims that are called stored at a time of the lab's.
func (l *storedList) add(ids []claim.ID, at uint64) {
	if l.path == "" || len(ids) == 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	file, err := l.fs.OpenFile(l.path, true)
	if err != nil {
		return
	}
	defer func() { _ = file.Close() }()
	for len(ids) > 0 {
		place := int(l.listed % mostListed)
		fit := min(len(ids), mostListed-place)
		entries := make([]byte, 0, fit*storedBytes)
		for _, id := range ids[:fit] {
			entries = appendStored(entries, l.listed, manifest.Loss{ID: id, At: at})
			l.listed++
		}
		_, _ = file.WriteAt(entries, int64(place*storedBytes))
		ids = ids[fit:]
	}
}
