package blocklog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/pack"
	"tallowreach.example/echomem/internal/pack/packtest"
	"tallowreach.example/echomem/test/lengthy"
)

var (
	atOnce         = Pace{Idle: true, Workers: func() int { return 2 }, Widen: func() {}}
	peerDictionary = sync.OnceValue(func() *pack.Dictionary { return pack.Train(packtest.Blocks(99, 500)) })
)

func packAll(t testing.TB, l *Log) {
	for found := true; found; {
		var err error
		found, err = l.Pack(t.Context(), atOnce)
		must(t, err)
	}
}

// writeClaims appends claims a few at a time. With a dictionary most come in a peer's frames, of which some are left out.
func writeClaims(t testing.TB, l *Log, seed uint64, n int, d *pack.Dictionary) (all []Record) {
	packer, rng := pack.NewPacker(d, pack.Light), rand.New(rand.NewPCG(seed, 2))
	for blocks := range slices.Chunk(packtest.Blocks(seed, n), 30) {
		var records []Record
		for i, code := range pack.CodesOf(packer.Pack(blocks), blocks) {
			if draw := rng.IntN(20); draw == 0 {
				records = append(records, Record{Block: blocks[i]})
			} else if draw > 1 {
				records = append(records, Record{Block: blocks[i], Code: &code})
			}
		}
		must(t, l.Append(records))
		all = append(all, records...)
	}
	must(t, l.Sync())
	return all
}

// mixedLog has a kept file and segments from before it packed, and then plain records and a peer's frames from two openings.
func mixedLog(t *testing.T) (*disktest.FS, *Log, []Record) {
	fs := disktest.New()
	l := open(t, fs)
	records := dropMost(t, l, writeClaims(t, l, 1, 300, nil))
	records = append(records, writeClaims(t, l, 2, 500, nil)...)
	l.StartPacking()
	records = append(records, writeClaims(t, l, 3, 700, nil)...)
	l = open(t, fs)
	return fs, l, append(records, writeClaims(t, l, 4, 300, peerDictionary())...)
}

func TestAPeersCodesAreStoredAsTheyCameAndNoOthers(t *testing.T) {
	fs := disktest.New()
	l := open(t, fs)
	l.StartPacking()
	blocks := packtest.Blocks(1, 100)
	codes := pack.CodesOf(pack.NewPacker(peerDictionary(), pack.Light).Pack(blocks), blocks)
	var records []Record
	for i := range 90 {
		records = append(records, Record{Block: blocks[i], Code: &codes[i]})
	}
	must(t, errors.Join(l.Append(records), l.Sync()))
	wantRecords(t, open(t, fs.Crash(nil)), records)
	stored, err := disk.ReadFile(fs, firstSegment)
	must(t, err)
	for i := range codes {
		if bytes.Contains(stored, codes[i].Bytes()) != (i < len(records)) {
			t.Errorf("code %d is wrongly there, or not there", i)
		}
	}
}

func TestPackingKeepsPositionsAndStampsWhileOthersRead(t *testing.T) {
	fs, l, records := mixedLog(t)
	var others sync.WaitGroup
	others.Go(func() { packAll(t, l) })
	for range 5 {
		wantRecords(t, l, records)
	}
	others.Wait()
	if l.Bytes() > l.PlainBytes()/2 || l.Loose() > leastTailGain {
		t.Errorf("%d bytes of %d are left in %v", l.Bytes(), l.PlainBytes(), fs.Files("log"))
	}
	l = open(t, fs.Crash(nil))
	wantRecords(t, l, append(records, writeClaims(t, l, 5, 30, nil)...))
}

func TestAnAppendDoesNotWaitForTheNextDictionaryToBeSaved(t *testing.T) {
	fs := disktest.New()
	l := open(t, fs)
	l.StartPacking()
	records, meanwhile := writeClaims(t, l, 1, 30, peerDictionary()), []Record(nil)
	fs.SetHook(func(op disktest.Op) error {
		if meanwhile == nil && strings.Contains(op.Path, dictionarySuffixes[0]) {
			meanwhile = writeClaims(t, l, 2, 30, peerDictionary())
		}
		return nil
	})
	must(t, l.PutDictionary(pack.Train(packtest.Blocks(3, 100))))
	if meanwhile == nil {
		t.Fatal("it was not saved")
	}
	wantRecords(t, open(t, fs.Crash(nil)), append(records, meanwhile...))
}

func TestAScanOutlastsThePackingOfItsFile(t *testing.T) {
	_, l, records := mixedLog(t)
	n := 0
	must(t, scanAll(l, func(Record, bool) error {
		n++
		if n == 150 {
			packAll(t, l)
		}
		return nil
	}))
	if n != len(records) {
		t.Errorf("it found %d records of %d", n, len(records))
	}
}

func TestACrashAnywhereInPackingLosesNothing(t *testing.T) {
	t.Parallel()
	fs, l, records := mixedLog(t)
	l.useDictionary(nil) // so that it makes and saves its own
	var crashes []*disktest.FS
	rng := rand.New(rand.NewPCG(3, 4))
	fs.SetHook(func(op disktest.Op) error {
		if op.Mutates() {
			crashes = append(crashes, fs.Crash(rng), fs.Kill())
		}
		return nil
	})
	packAll(t, l)
	for _, crashed := range crashes {
		l := open(t, crashed)
		must(t, l.MendHeaders(func(problem string, _ Position) { t.Error(problem) }))
		l = open(t, crashed.Crash(rng))
		must(t, l.MendDictionaries(func(problem string) { t.Error(problem) }))
		wantRecords(t, l, records)
	}
}

func TestACrashWhileFramesAreAppendedLosesNothingFlushed(t *testing.T) {
	fs, rng := disktest.New(), rand.New(rand.NewPCG(5, 6))
	l := openSmall(t, fs)
	l.StartPacking()
	var flushed []Record
	fs.SetHook(func(op disktest.Op) error {
		again := openSmall(t, fs.Crash(rng))
		again.StartPacking()
		more := write(t, again, 10)
		found := scan(t, again)
		if !slices.IsSorted(found) || found[len(found)-1] != more[0].Position ||
			!slices.EqualFunc(found[:len(flushed)], flushed, func(at Position, r Record) bool { return at == r.Position }) {
			t.Fatalf("a crash before %v leaves the wrong records", op)
		}
		return nil
	})
	for seed := range uint64(8) {
		records := writeClaims(t, l, seed, 60, peerDictionary())
		flushed = append(flushed, records...)
	}
}

func TestADiskThatFillsAnywhereInPackingLosesNothing(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	sound, _, records := mixedLog(t)
	for limit, done := 0, false; !done; limit++ {
		fs, steps := sound.Crash(nil), 0
		l := open(t, fs)
		l.useDictionary(nil)
		fs.SetHook(func(op disktest.Op) error {
			if op.Mutates() && op.Kind != disktest.Remove {
				steps++
				if steps > limit {
					return syscall.ENOSPC
				}
			}
			return nil
		})
		for found, err := true, error(nil); found && err == nil; {
			found, err = l.Pack(t.Context(), atOnce)
		}
		done = steps <= limit
		wantRecords(t, l, records)
		wantRecords(t, open(t, fs.Crash(nil)), records)
	}
}

func TestAFileStaysUnlessItsPackedOneReadsBackTheSame(t *testing.T) {
	fs, l, records := mixedLog(t)
	fs.SetHook(func(op disktest.Op) error {
		if op.Kind == disktest.Sync && strings.HasSuffix(op.Path, keptTemp) {
			return fs.FlipBit(op.Path, 5000)
		}
		return nil
	})
	if _, err := l.Pack(t.Context(), atOnce); !errors.Is(err, errMiswritten) {
		t.Errorf("Pack gives %v", err)
	}
	wantRecords(t, open(t, fs.Crash(nil)), records)
}

func TestADamagedFileIsNotPackedSoARebuildStillSeesTheGap(t *testing.T) {
	fs, l, _ := mixedLog(t)
	must(t, fs.FlipBit("log/"+l.segments()[1].name, 80_000))
	packAll(t, l)
	gaps := 0
	must(t, scanAll(l, func(_ Record, afterDamage bool) error {
		if afterDamage {
			gaps++
		}
		return nil
	}))
	if gaps == 0 || l.segments()[0].packed == nil {
		t.Errorf("%d records follow damage in %v", gaps, fs.Files("log"))
	}
}

func TestABadPageCostsOnlyTheFramesOnItAndTheErrorSaysWhich(t *testing.T) {
	t.Parallel()
	sound, l, records := mixedLog(t)
	packAll(t, l)
	records = append(records, writeClaims(t, l, 5, 60, peerDictionary())...)
	must(t, l.leaveTail(l.tail))
	for _, path := range sound.Files("log") {
		content, err := disk.ReadFile(sound, path)
		must(t, err)
		for page := 0; page < len(content); page += 4096 {
			fs, spoilt := sound.Crash(nil), slices.Clone(content)
			clear(spoilt[page:min(page+4096, len(spoilt))])
			must(t, disk.WriteAtomic(fs, path, spoilt))
			l, reports := open(t, fs), 0
			must(t, errors.Join(l.MendHeaders(func(string, Position) { reports++ }), l.MendDictionaries(func(string) { reports++ }), l.MendDropped(func(string) { reports++ })))
			var lost []Span
			reader := l.ReusingReader()
			for _, r := range records {
				_, err := reader.Read(r.Position)
				if damage, ok := errors.AsType[*DamageError](err); ok && !slices.ContainsFunc(lost, func(s Span) bool { return s.has(r.Position) }) {
					lost = append(lost, damage.Span)
				}
			}
			rest := slices.DeleteFunc(slices.Clone(records), func(r Record) bool {
				return slices.ContainsFunc(lost, func(s Span) bool { return s.has(r.Position) })
			})
			wantRecords(t, open(t, fs.Crash(nil)), rest)
			costs, isLog := len(records)-len(rest), strings.HasSuffix(path, packedSuffix)
			if costs > 3*40 || costs > 0 && !isLog || costs+reports == 0 {
				t.Errorf("byte %d of %s costs %d records, with %d reports", page, path, costs, reports)
			}
			must(t, open(t, fs.Crash(nil)).MendDictionaries(func(problem string) { t.Error("once mended, ", problem) }))
		}
	}
}

func TestDamageToADictionaryThatNoFrameNeedsYetIsFoundAndMended(t *testing.T) {
	for damaged := range len(dictionarySuffixes) + 1 {
		fs := disktest.New()
		must(t, open(t, fs).PutDictionary(peerDictionary()))
		for _, path := range fs.Files("log")[:damaged] {
			must(t, fs.FlipBit(path, 4000))
		}
		if damaged == 0 { // a crash may come between the two
			must(t, fs.Remove(fs.Files("log")[1]))
		}
		l, reports := open(t, fs), 0
		must(t, l.MendDictionaries(func(string) { reports++ }))
		if reports != damaged {
			t.Errorf("%d reports of %d damaged files", reports, damaged)
		}
		must(t, l.MendDictionaries(func(problem string) { t.Error("once mended, ", problem) }))
		l.StartPacking()
		records := writeClaims(t, l, 1, 30, peerDictionary())
		wantRecords(t, open(t, fs.Crash(nil)), records)
	}
}

func TestDroppedTextLeavesTheFramesAndTheDictionaries(t *testing.T) {
	const secret = "the password of the build farm is in the drawer"
	fs := disktest.New()
	l := open(t, fs)
	l.StartPacking()
	var doomed []Span
	var kept []Record
	for i, block := range packtest.Blocks(1, 3000) {
		if i%4 > 0 {
			block = claim.Block{Payload: fmt.Append(block.Payload, secret)}
		}
		r := []Record{{Block: block}}
		must(t, l.Append(r))
		if i%4 > 0 {
			doomed = append(doomed, Span{r[0].Position, r[0].End()})
		} else {
			kept = append(kept, r[0])
		}
	}
	packAll(t, l)
	before := l.neededDictionaries()
	must(t, errors.Join(drop(l, doomed), l.Reclaim(t.Context(), trusted)))
	wantRecords(t, open(t, fs.Crash(nil)), kept)
	if after := l.neededDictionaries(); !slices.Equal(after, before) {
		t.Errorf("the reclaim packed the survivors again, with %v for %v", after, before)
	}
	_, err := l.Propose(func(func(Span)) error { return nil }, nil, uint64(len(doomed))) // the tally, which drop leaves out
	now := time.Now()
	must(t, errors.Join(err, l.Adopt(), l.RetireAfterDrop(now, time.Hour, false), l.RetireAfterDrop(now.Add(time.Hour), time.Hour, false)))
	packAll(t, l)
	wantRecords(t, open(t, fs.Crash(nil)), kept)
	files, plain := fmt.Sprint(fs.Files("log")), 0
	for _, r := range kept {
		plain += r.Size()
	}
	if len(before) == 0 || slices.ContainsFunc(before, func(id pack.DictionaryID) bool { return strings.Contains(files, id.String()) }) || l.PlainBytes() != int64(plain) {
		t.Errorf("the dictionaries were %v, and %s are left, with %d bytes of records for %d", before, files, l.PlainBytes(), plain)
	}
	if d := l.PackingDictionary(); d == nil || packedShare(d, []claim.Block{{Payload: []byte(secret)}}) < 1 {
		t.Error("there is no new dictionary, or it knows the dropped text")
	}
}

// thinOnAFullDisk drops most records once for each amount of free room.
func thinOnAFullDisk(t *testing.T, fs *disktest.FS, l *Log, records []Record, rooms ...int64) {
	for _, room := range rooms {
		before, serial := l.Bytes(), l.Serial()
		fs.SetCapacity(fs.Used() + room)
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
		if l.Bytes() > before/2 {
			t.Fatalf("%d bytes of %d are left", l.Bytes(), before)
		}
		wantRecords(t, l, records)
		for _, crashed := range crashes {
			if again := open(t, crashed); again.Serial() != serial {
				again.packing.Store(l.packing.Load())
				must(t, again.MendHeaders(func(string, Position) {}))
				must(t, again.Reclaim(t.Context(), trusted))
				wantRecords(t, open(t, crashed.Crash(nil)), records)
			}
		}
	}
}

func TestAFullDiskGetsRoomBackFromPackedFilesWhereverItCrashes(t *testing.T) {
	t.Parallel()
	fs := disktest.New()
	l := open(t, fs)
	l.StartPacking()
	thinOnAFullDisk(t, fs, l, writeClaims(t, l, 1, 3000, peerDictionary()), 30<<10, 20<<10)
}

func FuzzAPackedFileIsReadOrPassedOver(f *testing.F) {
	fs := disktest.New()
	l := open(f, fs)
	l.StartPacking()
	for seed := range uint64(12) {
		writeClaims(f, l, 1+seed, 4, peerDictionary())
	}
	content, err := disk.ReadFile(fs, firstSegment)
	must(f, err)
	for rest := content[segmentHeaderSize:]; entryAt(rest) != nil; rest = rest[len(entryAt(rest)):] {
		f.Add(entryAt(rest))
	}
	f.Fuzz(func(t *testing.T, entries []byte) {
		if size, ok := entrySize(entries); ok && size <= len(entries) {
			entries = slices.Clone(entries[:size])
			binary.LittleEndian.PutUint32(entries, crc32.Checksum(entries[4:], castagnoli))
		}
		fs := fs.Crash(nil)
		must(t, disk.WriteAtomic(fs, firstSegment, append(header(packedVersion), entries...)))
		scan(t, open(t, fs))
	})
}

func TestAFewSurvivorsOfEachDropKeepNoDictionaryOfTheirOwn(t *testing.T) {
	t.Parallel()
	fs := disktest.New()
	l := openSmall(t, fs)
	l.StartPacking()
	var kept, last []Record
	for seed := range uint64(8) {
		var doomed []Span
		for i, r := range last {
			if i%50 == 0 {
				kept = append(kept, r)
			} else {
				doomed = append(doomed, Span{r.Position, r.End()})
			}
		}
		last = writeClaims(t, l, seed, 1000, nil)
		packAll(t, l)
		must(t, errors.Join(drop(l, doomed), l.Reclaim(t.Context(), trusted)))
	}
	packAll(t, l)
	wantRecords(t, open(t, fs.Crash(nil)), append(kept, last...))
	if files := strings.Count(fmt.Sprint(fs.Files("log")), dictionarySuffixes[1]); files > 3 || len(l.dictionaries.cached) > 3 {
		t.Errorf("%d dictionaries are on the disk, and %d in memory", files, len(l.dictionaries.cached))
	}
}
