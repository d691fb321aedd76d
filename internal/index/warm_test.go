package index

import (
	"encoding/binary"
	"sync/atomic"
	"testing"

	"tallowreach.example/echomem/internal/disk"
)

type meteredFS struct {
	disk.FS
	read *atomic.Int64
}

type meteredFile struct {
	disk.File
	read *atomic.Int64
}

func (m meteredFS) OpenFile(path string, create bool) (disk.File, error) {
	f, err := m.FS.OpenFile(path, create)
	return meteredFile{f, m.read}, err
}

func (m meteredFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := m.File.ReadAt(p, offset)
	m.read.Add(int64(n))
	return n, err
}

func TestWarmReadsItsShare(t *testing.T) {
	fs, dir := meteredFS{disk.OS, new(atomic.Int64)}, t.TempDir()
	open := func() *DB {
		db, err := Open(fs, dir, []TableSpec{{Name: "t", Lookups: true}}, []ColumnSpec{{Name: "c"}})
		if err != nil {
			t.Fatal(err)
		}
		return db
	}
	db := open()
	for i := range uint64(30_000) {
		db.Table("t").Put(binary.BigEndian.AppendUint64(nil, i), make([]byte, 30))
		db.Column("c").Append(make([]byte, 50))
		if i%10_000 == 9_999 {
			if err := db.Freeze(nil)(); err != nil {
				t.Fatal(err)
			}
		}
	}
	if err := db.Close(); err != nil {
		t.Fatal(err)
	}
	db = open()
	defer func() { _ = db.Close() }()
	s := db.Snapshot()
	defer s.Release()
	fs.read.Store(0)
	s.Warm(t.Context(), 0.5)
	if share := float64(fs.read.Load()) / float64(db.DiskBytes()); share < 0.48 || share > 0.52 {
		t.Fatalf("it read %.2f of the index", share)
	}
}
