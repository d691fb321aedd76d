package blocklog

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
)

// writeText fills some segments with records of many sizes.
func writeText(t *testing.T, l *Log, segments int) (all []Record) {
	rng := rand.New(rand.NewPCG(1, 2))
	for len(l.segments()) <= segments {
		records := make([]Record, 100)
		for i := range records {
			for range 1 + rng.IntN(1+rng.IntN(200)) {
				records[i].Payload = fmt.Appendf(records[i].Payload, "frame %d in a stack ", rng.IntN(1000))
			}
		}
		if len(all) == 100 {
			records[0].Payload = bytes.Repeat([]byte{7}, claim.MaxPayload)
		}
		must(t, l.Append(records))
		all = append(all, records...)
	}
	must(t, l.Sync())
	return all
}

// compressed opens a copy of a log whose finished files have been compressed, as older releases did it.
func compressed(t *testing.T, fs *disktest.FS) (*disktest.FS, *Log) {
	fs = fs.Crash(nil)
	all := open(t, fs).segments()
	encoder, err := zstd.NewWriter(nil, zstd.WithWindowSize(frameBytes))
	must(t, err)
	for _, s := range all[:len(all)-1] {
		plain, err := disk.ReadFile(fs, "log/"+s.name)
		must(t, err)
		c, b := compressedFile{plainSize: int64(len(plain))}, make([]byte, tableOverhead+4*framesOf(int64(len(plain))))
		for piece := range slices.Chunk(plain, frameBytes) {
			c.starts = append(c.starts, uint32(len(b)))
			b = encoder.EncodeAll(piece, b)
		}
		c.starts = append(c.starts, uint32(len(b)))
		must(t, errors.Join(fs.Remove("log/"+s.name), disk.WriteAtomic(fs, "log/"+s.name+compressedSuffix, b)))
		c.File, err = fs.OpenFile("log/"+s.name+compressedSuffix, false)
		must(t, errors.Join(err, c.writeTables(), c.Sync()))
	}
	return fs, open(t, fs)
}

func wantRecords(t *testing.T, l *Log, want []Record) {
	t.Helper()
	var positions []Position
	reader := l.Reader()
	for _, r := range slices.Backward(want) {
		if got, err := reader.Read(r.Position); err != nil || !bytes.Equal(got.Payload, r.Payload) || got.Stamp != r.Stamp || got.Signature != r.Signature {
			t.Fatalf("%v: %v", r.Position, err)
		}
	}
	must(t, scanAll(l, func(r Record, _ bool) error { positions = append(positions, r.Position); return nil }))
	if !slices.EqualFunc(positions, want, func(p Position, r Record) bool { return p == r.Position }) {
		t.Fatalf("Scan finds %d records, not %d", len(positions), len(want))
	}
}

// dropMost drops two records in three, takes back their room, and returns the rest.
func dropMost(t *testing.T, l *Log, records []Record) (kept []Record) {
	_, err := l.Propose(func(add func(Span)) error {
		for i, r := range records {
			if i%3 == 0 {
				kept = append(kept, r)
			} else {
				add(Span{r.Position, r.End()})
			}
		}
		return nil
	}, []byte("note"), 0)
	must(t, errors.Join(err, l.Adopt(), l.Reclaim(t.Context(), func(Record) bool { return true })))
	return kept
}

func TestACompressedLogCanBeReadThinnedAndPacked(t *testing.T) {
	for _, packs := range []bool{false, true} {
		fs := disktest.New()
		l := open(t, fs)
		records := dropMost(t, l, writeText(t, l, 1))
		records = append(records, writeText(t, l, 3)...)
		fs, l = compressed(t, fs)
		wantRecords(t, l, records)
		if packs {
			l.StartPacking()
			packAll(t, l)
			wantRecords(t, l, records)
		} else {
			records = dropMost(t, l, records)
		}
		wantRecords(t, open(t, fs.Crash(nil)), records)
		if files := fs.Files("log"); strings.Contains(fmt.Sprint(files), compressedSuffix) == packs {
			t.Errorf("%v are left", files)
		}
	}
}

// The disk has no room for the survivors of one file.
func TestAFullDiskGetsRoomBackFromCompressedFilesWhereverItCrashes(t *testing.T) {
	fs := disktest.New()
	records := writeText(t, open(t, fs), 2)
	fs, l := compressed(t, fs)
	l.StartPacking()
	must(t, l.renew(t.Context(), l.segments()[0], nil))
	thinOnAFullDisk(t, fs, l, records, 400<<10, 100<<10) // the second time they are packed files
}

// The survivors would take more room plain than all the records do compressed.
func TestADropShrinksACompressedLogOnAFullDisk(t *testing.T) {
	for _, packs := range []bool{false, true} {
		t.Run(fmt.Sprint("packs ", packs), func(t *testing.T) {
			t.Parallel()
			fs := disktest.New()
			records := writeText(t, open(t, fs), 2)
			fs, l := compressed(t, fs)
			l.packing.Store(packs)
			thinOnAFullDisk(t, fs, l, records, 400<<10, 300<<10) // the second time they are kept files
		})
	}
}

func TestAFlippedBitInACompressedFileCostsAFrameAtMost(t *testing.T) {
	sound := disktest.New()
	l := open(t, sound)
	records := writeText(t, l, 1)
	sound, l = compressed(t, sound)
	file, rng := l.segments()[0].compressed, rand.New(rand.NewPCG(5, 6))
	table := int64(file.starts[0])
	for i := range 60 {
		fs, inTable := sound.Kill(), i%3 != 0
		at := []int64{table + rng.Int64N(file.storedSize-2*table), rng.Int64N(table), file.storedSize - 1 - rng.Int64N(table)}[i%3]
		must(t, fs.FlipBit(firstSegment+compressedSuffix, 8*at+rng.Int64N(8)))
		l, reported := open(t, fs), ""
		must(t, l.MendHeaders(func(problem string, _ Position) { reported = problem }))
		var lost []Record
		reader := l.Reader()
		for _, r := range records {
			if got, err := reader.Read(r.Position); errors.Is(err, ErrDamaged) {
				lost = append(lost, r)
			} else if err != nil || !bytes.Equal(got.Payload, r.Payload) {
				t.Fatalf("byte %d, record %v: %v", at, r.Position, err)
			}
		}
		if n := len(lost); n > 0 && (inTable || lost[n-1].Position > lost[0].End()+frameBytes) {
			t.Fatalf("byte %d costs %d records", at, n)
		}
		if inTable != strings.Contains(reported, "damaged") {
			t.Fatalf("byte %d is reported as %q", at, reported)
		}
		must(t, open(t, fs.Crash(nil)).MendHeaders(func(problem string, _ Position) { t.Errorf("after mending byte %d: %s", at, problem) }))
	}
}
