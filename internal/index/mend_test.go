package index

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/test/lengthy"
)

func contentOf(t *testing.T, fs disk.FS, path string) []byte {
	t.Helper()
	content, err := disk.ReadFile(fs, path)
	must(t, err)
	return content
}

// overwrite never lengthens the file.
func overwrite(t *testing.T, fs disk.FS, path string, b []byte, at int) {
	t.Helper()
	f, err := fs.OpenFile(path, false)
	must(t, err)
	size, err := f.Size()
	must(t, err)
	_, err = f.WriteAt(b[:min(len(b), int(size)-at)], int64(at))
	must(t, errors.Join(err, f.Close()))
}

func countMends(db *DB) *atomic.Int32 {
	n := new(atomic.Int32)
	db.OnMend(func(string) { n.Add(1) })
	return n
}

// In each sector of each file in turn, a bit flips, and then all is zeroed. The reads come before Check.
func TestABadSectorAnywhereIsMendedAndReported(t *testing.T) {
	forSeeds(t, 1, func(t *testing.T, rng *rand.Rand) {
		sound, live := disktest.New(), newModel()
		db := openTest(t, sound)
		writes := 200
		if testing.Short() {
			writes = 30
		}
		live.commitRounds(t, rng, db, 7, writes)
		must(t, db.Close())
		for _, path := range sound.Files(testDir) {
			content := contentOf(t, sound, path)
			for at := 0; at < len(content); at += sectorSize {
				sector := sectorAt(content, at)
				for try := range 2 {
					fs, bad := sound.Kill(), make([]byte, len(sector))
					if try > 0 || bytes.Equal(bad, sector) {
						copy(bad, sector)
						bad[rng.IntN(len(bad))] ^= 1 << rng.IntN(8)
					}
					overwrite(t, fs, path, bad, at)
					db := openTest(t, fs)
					mends := countMends(db)
					must(t, errors.Join(live.compare(rng, db), db.Close()))
					db = openTest(t, fs)
					again := countMends(db)
					must(t, errors.Join(db.Check(t.Context()), db.Close()))
					if mends.Load() != 1 || again.Load() != 0 {
						t.Fatalf("damage to %s at %d was reported %d times, and then %d", path, at, mends.Load(), again.Load())
					}
				}
			}
		}
	})
}

// The scrubber calls only Check, and must find what no query reads.
func TestCheckAloneMendsAFlippedBit(t *testing.T) {
	lengthy.Test(t)
	forSeeds(t, 2, func(t *testing.T, rng *rand.Rand) {
		sound, live := disktest.New(), newModel()
		db := openTest(t, sound)
		live.commitRounds(t, rng, db, 6, 60)
		must(t, db.Close())
		for _, path := range sound.Files(testDir) {
			size := len(contentOf(t, sound, path))
			for at := rng.IntN(7); at < size; at += 1 + rng.IntN(size/150+1) {
				fs, bit := sound.Kill(), int64(8*at+rng.IntN(8))
				must(t, fs.FlipBit(path, bit))
				db := openTest(t, fs)
				mends := countMends(db)
				must(t, errors.Join(db.Check(t.Context()), db.Close()))
				if mends.Load() != 1 {
					t.Fatalf("bit %d of %s was reported %d times", bit, path, mends.Load())
				}
			}
		}
	})
}

func TestDamagePastMendingIsFoundAndNeverServed(t *testing.T) {
	sound, live, rng := disktest.New(), newModel(), rand.New(rand.NewPCG(1, 2))
	db := openTest(t, sound)
	live.commitRounds(t, rng, db, 6, 60)
	must(t, db.Close())
	refused := 0
	for _, path := range sound.Files(testDir) {
		for range 100 {
			fs := sound.Kill()
			for range 2 + rng.IntN(4) {
				must(t, fs.FlipBit(path, rng.Int64N(8*int64(len(contentOf(t, fs, path))))))
			}
			db, err := open(fs, testDir, testTables, testColumns, tinyGeometry)
			if err == nil {
				err = live.compareContent(rng, db)
				if err != nil && db.Check(t.Context()) == nil {
					t.Fatalf("Check missed this: %v", err)
				}
				must(t, db.Close())
			}
			onlyCorrupt(t, err)
			if err != nil {
				refused++
			}
		}
	}
	if refused == 0 {
		t.Error("all could be mended")
	}
}

// scratchedFS cannot read some sectors of one file, until they are written.
type scratchedFS struct {
	disk.FS
	path     string
	from, to int64
	written  map[int64]bool
}

type scratchedFile struct {
	disk.File
	*scratchedFS
}

func (s *scratchedFS) OpenFile(path string, create bool) (disk.File, error) {
	f, err := s.FS.OpenFile(path, create)
	if path != s.path {
		return f, err
	}
	return scratchedFile{f, s}, err
}

func (f scratchedFile) ReadAt(p []byte, offset int64) (int, error) {
	for at := f.from; at < f.to; at += sectorSize {
		if !f.written[at] && offset < at+sectorSize && at < offset+int64(len(p)) {
			return 0, syscall.EIO
		}
	}
	return f.File.ReadAt(p, offset)
}

func (f scratchedFile) WriteAt(p []byte, offset int64) (int, error) {
	if f.written == nil {
		return 0, syscall.EROFS
	}
	f.written[offset] = true
	return f.File.WriteAt(p, offset)
}

// The files have several stripes, and are read through maps where the file system has them.
func TestSixteenBadKiBAreMendedInLargeFiles(t *testing.T) {
	const size = 1000
	dir, rng, g := t.TempDir(), rand.New(rand.NewPCG(3, 4)), defaultGeometry
	g.leastFilePages = 1 << 20
	want := randomBytes(rng, 2*stripeSize/size*size+50*size)
	key := func(at int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(at)) }
	db, err := open(disk.OS, dir, testTables, testColumns, g)
	must(t, err)
	for at := 0; at < len(want); at += size {
		db.Column("rows").Append(want[at:][:size])
		if rng.IntN(1000) == 0 {
			must(t, db.Freeze(nil)())
		}
	}
	for at := 0; at < len(want); at += size {
		db.Table("rising").Put(key(at), want[at:][:size])
	}
	must(t, errors.Join(db.Freeze(nil)(), db.Close()))
	read := func(s *Snapshot) error {
		for at, row := 0, make([]byte, size); at < len(want); at += size {
			value, _, err := s.Table("rising").Get(key(at), nil)
			if err := errors.Join(err, s.Column("rows").ReadAt(row, uint64(at))); err != nil {
				return err
			} else if !bytes.Equal(value, want[at:][:size]) || !bytes.Equal(row, value) {
				return errors.New("a wrong answer")
			}
		}
		return nil
	}
	for _, f := range db.files {
		content := contentOf(t, disk.OS, f.path)
		for _, at := range []int64{0, 77 * sectorSize, stripeSize - parityWidth, stripeOnDisk, 2 * stripeOnDisk} {
			for name, fs := range map[string]disk.FS{
				"zeroed":                   disk.OS,
				"unreadable":               &scratchedFS{disk.OS, f.path, at, at + parityWidth, map[int64]bool{}},
				"unreadable and read-only": &scratchedFS{disk.OS, f.path, at, at + parityWidth, nil},
			} {
				if name == "zeroed" {
					overwrite(t, fs, f.path, make([]byte, parityWidth), int(at))
				}
				db, err := open(fs, dir, testTables, testColumns, g)
				must(t, err)
				mends, s := countMends(db), db.Snapshot()
				err = s.Mapped(new(Snapshot), read)
				s.Release()
				if err := errors.Join(err, db.Close()); err != nil || mends.Load() != paritySectors || !bytes.Equal(contentOf(t, disk.OS, f.path), content) {
					t.Fatalf("%s, %s at %d: %d sectors are mended (%v)", f.path, name, at, mends.Load(), err)
				}
			}
		}
	}
}

func BenchmarkParity(b *testing.B) {
	stripe := randomBytes(rand.New(rand.NewPCG(5, 6)), stripeSize)
	p := parityOf(stripe)
	b.Run("make a stripe's", func(b *testing.B) {
		for b.Loop() {
			parityOf(stripe)
		}
	})
	b.Run("restore a sector", func(b *testing.B) {
		for b.Loop() {
			clear(sectorAt(stripe, 77*sectorSize))
			p.restore(stripe)
		}
	})
}

func TestACommitGetsPastAnUnreadableEndOfAnyFile(t *testing.T) {
	const seed = 1
	fill := func() (*disktest.FS, *model, *rand.Rand) {
		fs, live, rng := disktest.New(), newModel(), rand.New(rand.NewPCG(seed, 0))
		db := openTest(t, fs)
		live.commitRounds(t, rng, db, 3, 100)
		must(t, errors.Join(db.AwaitMerges(t.Context()), db.Close()))
		return fs, live, rng
	}
	for i := 0; ; i++ {
		sound, live, rng := fill()
		if i >= len(sound.Files(testDir)) {
			return
		}
		path := sound.Files(testDir)[i]
		fs, err := sound.WithBadSector(path, int64(len(contentOf(t, sound, path))-1))
		must(t, err)
		db := openTest(t, fs)
		live.commitRounds(t, rng, db, 2, 100)
		must(t, db.Close())
		db = openTest(t, fs)
		must(t, errors.Join(live.compare(rng, db), db.Check(t.Context()), db.Close()))
	}
}
