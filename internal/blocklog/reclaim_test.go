package blocklog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/test/lengthy"
)

// content is the payloads that a log must hold.
type content map[Position][]byte

func openSmall(t testing.TB, fs disk.FS) *Log {
	l, err := Open(fs, "log", 40<<10)
	must(t, err)
	must(t, l.Recover(0, 0))
	return l
}

func (c content) grow(t testing.TB, l *Log, rng *rand.Rand, n int) {
	for range n / 4 {
		for _, r := range write(t, l, 1+rng.IntN(900), 1+rng.IntN(90), 1+rng.IntN(900), 1+rng.IntN(90)) {
			c[r.Position] = r.Payload
		}
	}
}

// doom takes a share of the older records out of c.
func (c content) doom(rng *rand.Rand, share float64) (spans []Span) {
	all := slices.Sorted(maps.Keys(c))
	for _, at := range all[:rng.IntN(len(all)+1)] {
		if rng.Float64() < share {
			spans = append(spans, Span{at, at + Position(recordHeaderSize+len(c[at]))})
			delete(c, at)
		}
	}
	return spans
}

func (c content) isIn(t testing.TB, l *Log) bool {
	found := scan(t, l)
	for _, at := range found {
		if r, err := l.Reader().Read(at); err != nil || c[at] != nil && !bytes.Equal(r.Payload, c[at]) {
			t.Fatalf("%v: %v", at, err)
		}
	}
	return slices.Equal(found, slices.Sorted(maps.Keys(c)))
}

func (c content) bytes() (n int64) {
	for _, payload := range c {
		n += int64(recordHeaderSize + len(payload))
	}
	return n
}

func trusted(Record) bool { return true }

func TestACrashAnywhereInACollectionDropsAllOrNothing(t *testing.T) {
	lengthy.Test(t)
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			fs, rng, held := disktest.New(), rand.New(rand.NewPCG(seed, 1)), content{}
			l := openSmall(t, fs)
			for round := range 8 {
				held.grow(t, l, rng, 300)
				before, serial := maps.Clone(held), l.Serial()
				spans := held.doom(rng, []float64{0.3, 0.9, 1}[rng.IntN(3)])
				var crashes []*disktest.FS
				fs.SetHook(func(op disktest.Op) error {
					if op.Mutates() {
						crashes = append(crashes, fs.Crash(rng), fs.Kill())
					}
					return nil
				})
				if round == int(seed%2) {
					fs.SetCapacity(fs.Used() + 6000 + int64(round)*20_000) // a kept file is rewritten whole
				}
				must(t, drop(l, spans))
				must(t, l.Reclaim(t.Context(), trusted))
				fs.SetHook(nil)
				fs.SetCapacity(1 << 40)
				if !held.isIn(t, l) || l.Bytes() > held.bytes()*12/10+2000 || l.Bytes() > fs.Used() {
					t.Fatalf("round %d: the log has %d bytes for %d, or the wrong records", round, l.Bytes(), held.bytes())
				}
				for _, crashed := range crashes {
					crashed.SetCapacity(1 << 40)
					again, want := openSmall(t, crashed), held
					if again.Serial() == serial {
						want = before
					}
					must(t, again.Reclaim(t.Context(), trusted))
					if !want.isIn(t, again) {
						t.Fatalf("round %d: a crash left the wrong records in %v", round, crashed.Files("log"))
					}
				}
				if rng.IntN(2) == 0 {
					fs = fs.Crash(nil)
					l = openSmall(t, fs)
				}
			}
		})
	}
}

func TestKeptFilesStayFew(t *testing.T) {
	fs, rng, held := disktest.New(), rand.New(rand.NewPCG(1, 1)), content{}
	l := openSmall(t, fs)
	for range 100 {
		fresh := content{}
		fresh.grow(t, l, rng, 120)
		var spans []Span
		for len(fresh) > 1 {
			spans = append(spans, fresh.doom(rng, 0.1)...)
		}
		maps.Copy(held, fresh)
		must(t, errors.Join(drop(l, spans), l.Reclaim(t.Context(), trusted)))
	}
	if files := fs.Files("log"); !held.isIn(t, l) || len(files) > 15 {
		t.Fatal(files)
	}
}

func TestAFlippedBitInAKeptFileCostsOneRecordAtMost(t *testing.T) {
	sound, rng, held := disktest.New(), rand.New(rand.NewPCG(2, 1)), content{}
	l := openSmall(t, sound)
	held.grow(t, l, rng, 100)
	for len(held) > 35 {
		must(t, drop(l, held.doom(rng, 0.2)))
	}
	must(t, l.Reclaim(t.Context(), trusted))
	files := sound.Files("log")
	path := files[slices.IndexFunc(files, func(name string) bool { return strings.HasSuffix(name, ".kept") })]
	whole, err := disk.ReadFile(sound, path)
	must(t, err)
	for at := len(whole) - 1; at >= 0; at -= 1 + (len(whole)-at)/200 {
		fs := sound.Kill()
		must(t, fs.FlipBit(path, int64(8*at+rng.IntN(8))))
		found := slices.DeleteFunc(scan(t, openSmall(t, fs)), func(p Position) bool { return held[p] == nil })
		if len(found) < len(held)-1 {
			t.Fatalf("byte %d cost %d records", at, len(held)-len(found))
		}
	}
}

func TestNoRecordIsWrittenWhereOneWasDropped(t *testing.T) {
	fs := disktest.New()
	l := openSmall(t, fs)
	records := write(t, l, 50, 50)
	must(t, drop(l, []Span{{records[1].Position, records[1].End()}}))
	must(t, fs.FlipBit(firstSegment, 8*(records[1].End().offset()-1))) // so it looks like a torn tail
	l = openSmall(t, fs)
	if next := write(t, l, 50); !slices.Equal(scan(t, l), []Position{records[0].Position, next[0].Position}) {
		t.Fatal(scan(t, l))
	}
}

func drop(l *Log, spans []Span) error {
	_, err := l.Propose(func(add func(Span)) error {
		for _, s := range spans {
			add(s)
		}
		return nil
	}, nil, 0)
	if err != nil {
		return err
	}
	return l.Adopt()
}

func TestVersion1OfTheDroppedRecordsIsRead(t *testing.T) {
	fs := disktest.New()
	l := openSmall(t, fs)
	records := write(t, l, 50, 50, 50)
	must(t, l.Sync())
	b := header(1)
	for _, n := range []uint64{77, 0x0102030405060708, uint64(records[2].End()), uint64(records[1].Position), uint64(records[1].Size())} {
		b = binary.AppendUvarint(b, n)
	}
	must(t, disk.WriteAtomic(fs, "log/dropped", binary.LittleEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))))
	l = openSmall(t, fs)
	if found := scan(t, l); l.Serial() != 77 || !bytes.Equal(l.Note(), []byte{1, 2, 3, 4, 5, 6, 7, 8}) || !slices.Equal(found, []Position{records[0].Position, records[2].Position}) {
		t.Fatal(l.Serial(), l.Note(), found)
	}
}
