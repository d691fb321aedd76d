package blocklog

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"tallowreach.example/echomem/claim"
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

func compressAll(t *testing.T, l *Log) {
	for found := true; found; {
		var err error
		found, err = l.Compress(t.Context())
		must(t, err)
	}
}

func wantRecords(t *testing.T, l *Log, want []Record) {
	t.Helper()
	var positions []Position
	reader := l.Reader()
	for _, r := range slices.Backward(want) {
		if got, err := reader.Read(r.Position); err != nil || !bytes.Equal(got.Payload, r.Payload) {
			t.Fatalf("%v: %v", r.Position, err)
		}
	}
	must(t, l.Scan(0, func(r Record, _ bool) error { positions = append(positions, r.Position); return nil }))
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
	}, []byte("note"))
	must(t, errors.Join(err, l.Adopt(), l.Reclaim(t.Context(), func(Record) bool { return true })))
	return kept
}

func TestACompressedLogIsSmallerAndCanBeReadAndThinnedThroughout(t *testing.T) {
	fs := disktest.New()
	l := open(t, fs)
	records := writeText(t, l, 3)
	for range 3 {
		var plain int64
		for _, file := range l.Files() {
			plain += file.Bytes
		}
		var reading sync.WaitGroup
		reading.Go(func() {
			for _, r := range records {
				if _, err := l.Reader().Read(r.Position); err != nil {
					t.Error(err)
				}
			}
		})
		compressAll(t, l)
		reading.Wait()
		if l.Bytes() > plain/2 {
			t.Fatalf("%d bytes of %d are left", l.Bytes(), plain)
		}
		wantRecords(t, l, records)
		fs = fs.Crash(nil)
		l = open(t, fs)
		wantRecords(t, l, records)
		records = dropMost(t, l, records)
		wantRecords(t, l, records)
	}
}

func TestACrashAnywhereInCompressingLosesNothing(t *testing.T) {
	fs := disktest.New()
	l := open(t, fs)
	records := dropMost(t, l, writeText(t, l, 1))
	records = append(records, writeText(t, l, len(l.segments()))...)
	var crashes []*disktest.FS
	rng := rand.New(rand.NewPCG(3, 4))
	fs.SetHook(func(op disktest.Op) error {
		if op.Mutates() {
			crashes = append(crashes, fs.Crash(rng))
		}
		return nil
	})
	compressAll(t, l)
	for _, crashed := range crashes {
		l := open(t, crashed)
		wantRecords(t, l, records)
		if files := crashed.Files("log"); len(files) != len(l.segments())+1 {
			t.Fatalf("%v are left", files)
		}
	}
}

// The disk has room for neither the survivors of one file, nor those of all once they are plain.
func TestAFullDiskGetsRoomBackFromCompressedFilesWhereverItCrashes(t *testing.T) {
	fs := disktest.New()
	l := open(t, fs)
	records := writeText(t, l, 2)
	compressAll(t, l)
	for _, room := range []int64{400 << 10, 300 << 10} { // the second time they are kept files
		before, serial := fs.Used(), l.Serial()
		fs.SetCapacity(before + room)
		var crashes []*disktest.FS
		rng := rand.New(rand.NewPCG(7, 8))
		fs.SetHook(func(op disktest.Op) error {
			if op.Mutates() && l.Serial() != serial {
				crashes = append(crashes, fs.Crash(rng))
			}
			return nil
		})
		records = dropMost(t, l, records)
		fs.SetHook(nil)
		if fs.Used() > before/2 {
			t.Fatalf("%d bytes of %d are left", fs.Used(), before)
		}
		wantRecords(t, l, records)
		for _, crashed := range crashes {
			if again := open(t, crashed); again.Serial() != serial {
				must(t, again.MendHeaders(func(string, Position) {}))
				must(t, again.Reclaim(t.Context(), trusted))
				if found := scan(t, open(t, crashed.Crash(nil))); !slices.EqualFunc(found, records, func(p Position, r Record) bool { return p == r.Position }) {
					t.Fatalf("a crash leaves %d records of %d", len(found), len(records))
				}
			}
		}
	}
}

func TestAFlippedBitInACompressedFileCostsAFrameAtMost(t *testing.T) {
	sound := disktest.New()
	l := open(t, sound)
	records := writeText(t, l, 1)
	compressAll(t, l)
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
