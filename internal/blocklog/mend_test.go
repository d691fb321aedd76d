package blocklog

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/test/lengthy"
)

// badSector is a disk that refuses to read one sector of the file that first has a path.
type badSector struct {
	disk.FS
	path string
	at   int64
}

type badSectorFile struct {
	disk.File
	at int64
}

func (b badSector) OpenFile(path string, create bool) (disk.File, error) {
	file, err := b.FS.OpenFile(path, create)
	if err == nil && path == b.path {
		file = badSectorFile{file, b.at}
	}
	return file, err
}

func (b badSectorFile) ReadAt(p []byte, offset int64) (int, error) {
	if offset < b.at+sectorBytes && offset+int64(len(p)) > b.at {
		return 0, syscall.EIO
	}
	return b.File.ReadAt(p, offset)
}

// eachKindOfFile gives test logs of plain, kept, compressed and packed files.
func eachKindOfFile(t *testing.T, test func(t *testing.T, fs *disktest.FS, l *Log, records []Record)) {
	for _, kind := range []string{"plain", "kept", "compressed", "packed"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			fs := disktest.New()
			l := open(t, fs)
			records := writeText(t, l, 3)
			switch kind {
			case "kept":
				records = dropMost(t, l, records)
			case "compressed":
				fs, l = compressed(t, fs)
			case "packed":
				fs, l, records = mixedLog(t)
				packAll(t, l)
			}
			l.Seal()
			records = append(records, write(t, l, 100)...)
			must(t, l.Sync())
			test(t, fs, l, records)
		})
	}
}

// mendAll patches what is lost, and mends the first file and any other that needs it.
func mendAll(t *testing.T, fs disk.FS, records []Record) (*Log, error) {
	l, err := OpenToMend(fs, "log", DefaultSegmentSize)
	must(t, err)
	must(t, l.Recover(records[len(records)-1].End(), 0))
	must(t, l.MendHeaders(func(string, Position) {}))
	for first := true; len(records) > 0 && err == nil; first = false {
		file, reader, lost := l.FileAt(records[0].Position), l.UnaidedReader(), false
		var positions []Position
		for ; len(records) > 0 && file.has(records[0].Position); records = records[1:] {
			r := records[0]
			positions = append(positions, r.Position)
			if _, err := reader.Read(r.Position); err != nil {
				l.Patch(Record{Position: r.Position, Stamp: r.Stamp, Block: r.Block})
				lost = true
			}
		}
		if first || lost {
			err = l.Mend(t.Context(), file, positions, func(Record) bool { return true })
			l.Unpatch(file.Span)
		}
	}
	return l, err
}

func TestAnyPageOfAnyKindOfFileIsMendedWhereverThePowerIsCut(t *testing.T) {
	lengthy.Test(t)
	eachKindOfFile(t, func(t *testing.T, sound *disktest.FS, l *Log, records []Record) {
		first, rng := l.segmentAt(records[0].Position), rand.New(rand.NewPCG(1, 2))
		path, size := l.path(first), first.storedSize()
		for _, harm := range []string{"zeros", "refused", "cut", "removed"} {
			for _, at := range []int64{0, size / 2, size - 1} {
				if harm == "removed" && at > 0 {
					continue
				}
				t.Run(fmt.Sprint(harm, at), func(t *testing.T) {
					fs, at := sound.Kill(), at-at%sectorBytes
					file, err := fs.OpenFile(path, false)
					must(t, err)
					var harmed disk.FS = fs
					switch harm {
					case "zeros":
						_, err = file.WriteAt(make([]byte, min(sectorBytes, size-at)), at)
					case "refused":
						harmed = badSector{fs, path, at}
					case "cut":
						err = file.Truncate(at)
					default:
						err = fs.Remove(path)
					}
					must(t, errors.Join(err, file.Sync(), file.Close()))
					var cuts []*disktest.FS
					fs.SetHook(func(op disktest.Op) error {
						if op.Mutates() && (op.Kind != disktest.Write || rng.IntN(4) == 0) {
							cuts = append(cuts, fs.Crash(rng))
						}
						return nil
					})
					mended, err := mendAll(t, harmed, records)
					must(t, err)
					wantRecords(t, mended, records)
					wantRecords(t, open(t, fs.Crash(nil)), records)
					for _, cut := range cuts {
						again, err := mendAll(t, cut, records)
						must(t, err)
						wantRecords(t, again, records)
					}
				})
			}
		}
	})
}

func TestAFileStaysUnlessItsMendedOneIsWhole(t *testing.T) {
	fs := disktest.New()
	l := open(t, fs)
	records := writeText(t, l, 2)
	file, sound := l.FileAt(records[0].Position), func(Record) bool { return true }
	must(t, fs.FlipBit(firstSegment, 8*records[1].Position.offset()))
	known := []Position{records[0].Position, records[1].Position}
	if err := l.Mend(t.Context(), file, known, sound); !errors.Is(err, ErrDamaged) || l.FileAt(file.From) != file {
		t.Fatalf("with no patch: %v", err)
	}
	l.Patch(records[1])
	must(t, l.Mend(t.Context(), file, known, sound))
	l.Unpatch(file.Span)
	wantRecords(t, l, records) // those that it was not told of too
	if err := l.Mend(t.Context(), file, known, sound); !errors.Is(err, ErrReplaced) {
		t.Fatalf("a second time: %v", err)
	}
}

type suspects []Position

func (s *suspects) Suspect(at Position) { *s = append(*s, at) }
func (*suspects) Await(Position) error  { return nil }

func TestPackingAndReclaimingTellTheMenderOfDamage(t *testing.T) {
	for _, packs := range []bool{false, true} {
		fs, told := disktest.New(), new(suspects)
		l := open(t, fs)
		records := writeText(t, l, 3)
		l.SetMender(told)
		must(t, fs.FlipBit(firstSegment, 8*records[3].Position.offset()))
		if packs {
			l.StartPacking()
			packAll(t, l)
		} else {
			dropMost(t, l, records)
		}
		if !slices.Contains(*told, records[3].Position.FileStart()) {
			t.Errorf("packing %v: it was told of %v", packs, *told)
		}
	}
}
