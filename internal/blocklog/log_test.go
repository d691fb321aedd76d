package blocklog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"strings"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
)

const firstSegment = "log/00000001.log"

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, fs disk.FS) *Log {
	l, err := Open(fs, "log", 1<<20)
	must(t, err)
	must(t, l.Recover(0, 0))
	return l
}

func write(t testing.TB, l *Log, sizes ...int) []Record {
	records := make([]Record, len(sizes))
	for i, size := range sizes {
		records[i].Payload = bytes.Repeat([]byte{byte(i + 1)}, size)
	}
	must(t, l.Append(records))
	must(t, l.Sync())
	return records
}

func scan(t testing.TB, l *Log) (positions []Position) {
	must(t, scanAll(l, func(r Record, _ bool) error {
		if again, err := l.Reader().Read(r.Position); err != nil || !bytes.Equal(again.Payload, r.Payload) {
			t.Fatalf("Scan and Read disagree at %v: %v", r.Position, err)
		}
		positions = append(positions, r.Position)
		return nil
	}))
	return positions
}

func TestRecordsOfAnySizeComeBackAcrossSegments(t *testing.T) {
	fs := disktest.New()
	l := open(t, fs)
	var all []Record
	for range 4 {
		all = append(all, write(t, l, 1, 900, 1100, claim.MaxPayload, 70_000, 3)...)
	}
	l = open(t, fs.Crash(nil))
	reader := l.Reader()
	for _, want := range all {
		if got, err := reader.Read(want.Position); err != nil || got.Stamp != want.Stamp || !bytes.Equal(got.Payload, want.Payload) {
			t.Fatalf("%v: %v", want.Position, err)
		}
	}
	if len(scan(t, l)) != len(all) || len(l.segments()) != 2 {
		t.Fatalf("%d records in %d segments", len(scan(t, l)), len(l.segments()))
	}
}

func TestEachFlippedBitCostsOnlyItsRecord(t *testing.T) {
	sound := disktest.New()
	records := write(t, open(t, sound), 5, 6, 7)
	for bit := range 8 * records[2].End().offset() {
		fs := sound.Kill()
		must(t, fs.FlipBit(firstSegment, bit))
		l, intact := open(t, fs), 0
		for _, r := range records {
			hit := bit/8 >= r.Position.offset() && bit/8 < r.End().offset()
			if _, err := l.Reader().Read(r.Position); errors.Is(err, ErrDamaged) != hit {
				t.Fatalf("bit %d, record %v: %v", bit, r.Position, err)
			} else if !hit {
				intact++
			}
		}
		if got := len(scan(t, l)); got != intact {
			t.Fatalf("bit %d: Scan finds %d records, not %d", bit, got, intact)
		}
	}
}

func TestADamagedHeaderIsReportedAndMended(t *testing.T) {
	for bit := range int64(8 * segmentHeaderSize) {
		fs := disktest.New()
		write(t, open(t, fs), 5)
		must(t, fs.FlipBit(firstSegment, bit))
		for _, want := range []int{1, 0} {
			reports := 0
			must(t, open(t, fs).MendHeaders(func(string, Position) { reports++ }))
			fs = fs.Crash(nil)
			if reports != want {
				t.Fatalf("bit %d: %d reports, not %d", bit, reports, want)
			}
		}
	}
}

func TestAnUnknownVersionIsRefusedByName(t *testing.T) {
	fs := disktest.New()
	header := binary.LittleEndian.AppendUint32([]byte(magic), 9)
	must(t, fs.MkdirAll("log"))
	must(t, disk.WriteAtomic(fs, firstSegment, binary.LittleEndian.AppendUint32(header, crc32.Checksum(header, castagnoli))))
	if _, err := Open(fs, "log", 1<<20); err == nil || !strings.Contains(err.Error(), "version 9") {
		t.Fatal(err)
	}
}

// Whatever follows a header, the log opens, and a new record is the last that it finds.
func FuzzRecover(f *testing.F) {
	fs := disktest.New()
	write(f, open(f, fs), 5, 6)
	segment, err := disk.ReadFile(fs, firstSegment)
	must(f, err)
	f.Add(segment[segmentHeaderSize:])
	f.Add(segment[segmentHeaderSize : len(segment)-1])
	f.Fuzz(func(t *testing.T, content []byte) {
		fs := disktest.New()
		must(t, fs.MkdirAll("log"))
		must(t, disk.WriteAtomic(fs, firstSegment, append(segmentHeader(), content...)))
		added := write(t, open(t, fs), 9)[0]
		if found := scan(t, open(t, fs.Crash(nil))); len(found) == 0 || found[len(found)-1] != added.Position {
			t.Fatalf("found %v, not ending in %v", found, added.Position)
		}
	})
}

func scanAll(l *Log, fn func(r Record, afterDamage bool) error) error {
	return l.Scan(everywhere, fn, func(Gap) error { return nil })
}
