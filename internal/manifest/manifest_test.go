package manifest

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"reflect"
	"syscall"
	"testing"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, fs disk.FS) *Manifest {
	m, err := Open(fs, "node/data", Options{Dir: "node", Start: Start{Key: self}})
	must(t, err)
	return m
}

// atEpoch makes a record that takes several sectors, each of which changes with the epoch.
func atEpoch(epoch uint64, nodes int) func(*Record) {
	return func(r *Record) {
		r.Node.Trusted, r.Node.Epochs = true, map[uint64]uint64{self: epoch}
		for key := range uint64(nodes) {
			r.Node.Epochs[math.MaxUint64-key] = epoch
		}
	}
}

// running returns a node that has been admitted at epoch 1.
func running(t testing.TB) (*Manifest, *disktest.FS) {
	fs := disktest.New()
	must(t, fs.MkdirAll("node/data"))
	m := open(t, fs)
	must(t, m.Note(func(f *Flushed) { f.Log.Claims = 1 }))
	must(t, errors.Join(m.Begin(Store{}), m.Update(atEpoch(1, 200))))
	return m, fs
}

// eachCut calls check with what some power cuts would leave, before each write of run.
func eachCut(fs *disktest.FS, rng *rand.Rand, check func(*disktest.FS), run func()) {
	fs.SetHook(func(op disktest.Op) error {
		if op.Mutates() {
			check(fs.Kill())
			check(fs.Crash(rng))
			check(fs.Crash(rng))
		}
		return nil
	})
	run()
	fs.SetHook(nil)
	check(fs.Crash(nil))
}

// The start after each cut is itself cut at every step.
func TestAPowerCutLeavesTheOldRecordOrTheNew(t *testing.T) {
	for _, full := range []bool{false, true} {
		_, fs := running(t)
		if full {
			fs.SetCapacity(fs.Used())
		}
		rng, cuts := rand.New(rand.NewPCG(1, 2)), 0
		var startAndSave func(fs *disktest.FS, depth int)
		startAndSave = func(fs *disktest.FS, depth int) {
			m := open(t, fs)
			next := m.Record().Node.Epochs[self] + 1
			least := open(t, fs.Crash(nil)).Record().Node.Epochs[self]
			eachCut(fs, rng, func(cut *disktest.FS) {
				cuts++
				found := open(t, cut).Found()
				r, doubt := Judge(*found, Start{Key: self}, Store{})
				epoch := r.Node.Epochs[self]
				if found.Inner.Damaged || doubt != nil || !r.Node.Trusted || epoch < least || epoch > next {
					t.Fatalf("full %v: epoch %d, not from %d to %d; damaged %v, doubt %v", full, epoch, least, next, found.Inner.Damaged, doubt)
				}
				if depth > 0 && cuts%3 == 0 {
					startAndSave(cut, depth-1)
				}
			}, func() {
				must(t, errors.Join(m.Begin(Store{}), m.Update(atEpoch(next, 200))))
				least = next
			})
		}
		startAndSave(fs, 1)
	}
}

func TestNoOneBitMatters(t *testing.T) {
	m, fs := running(t)
	must(t, m.Update(atEpoch(2, 3)))
	want := open(t, fs).Found()
	for _, path := range []string{"node/manifest", "node/data/manifest"} {
		for _, start := range []int64{0, noteSize, pageSize / 2, pageSize, pageSize + leastSlot} {
			for bit := 8 * start; bit < 8*(start+128); bit++ {
				must(t, fs.FlipBit(path, bit))
				if got := open(t, fs).Found(); !reflect.DeepEqual(got, want) {
					t.Fatalf("bit %d of %s: got %+v, want %+v", bit, path, got, want)
				}
				if Check(fs, path) == nil {
					t.Fatalf("bit %d of %s passed the check", bit, path)
				}
				must(t, fs.FlipBit(path, bit))
			}
		}
	}
}

func TestARecordOutgrowsItsSlot(t *testing.T) {
	m, fs := running(t)
	fs.SetCapacity(fs.Used())
	if err := m.Update(atEpoch(2, 5000)); !disk.IsFull(err) || m.Record().Node.Epochs[self] != 1 {
		t.Fatalf("got %v, and epoch %d", err, m.Record().Node.Epochs[self])
	}
	must(t, m.Update(atEpoch(3, 700))) // nearly the whole slot
	fs.SetCapacity(1 << 30)
	must(t, m.Update(atEpoch(4, 5000)))
	fs.SetCapacity(fs.Used())
	must(t, m.Update(atEpoch(5, 9000)))
	if found := open(t, fs.Crash(nil)).Found(); len(found.Inner.Node.Epochs) != 9001 || len(found.Outer.Node.Epochs) != 9001 {
		t.Errorf("the copies have %d and %d epochs", len(found.Inner.Node.Epochs), len(found.Outer.Node.Epochs))
	}
}

func TestTheEvidenceOfALossStaysUntilTheJudgementIsSaved(t *testing.T) {
	_, fs := running(t)
	fs.SetHook(func(op disktest.Op) error {
		if op.Kind == disktest.Sync && op.Path != "node/manifest" {
			return syscall.EIO
		}
		return nil
	})
	m := open(t, fs)
	if m.Begin(Store{LacksOuter: true}) == nil || !m.Record().Lost {
		t.Fatalf("the record is %+v", m.Record())
	}
	must(t, m.Note(func(f *Flushed) { f.Log.Claims = 2 }))
	if claims := open(t, fs.Kill()).Found().Outer.Flushed.Log.Claims; claims != 1 {
		t.Errorf("the note says %d", claims)
	}
	fs.SetHook(nil)
	must(t, m.Flush())
	if found := open(t, fs.Crash(nil)).Found(); !found.Inner.Lost || found.Outer.Flushed.Log.Claims != 2 {
		t.Errorf("once the disk takes writes it has %+v", found)
	}
}

func TestAChangeBeforeTheJudgementHidesNoWipe(t *testing.T) {
	_, fs := running(t)
	must(t, fs.Remove("node/data/manifest"))
	must(t, open(t, fs).Update(func(r *Record) { r.LeftOut = true }))
	m := open(t, fs.Crash(nil))
	must(t, m.Begin(Store{}))
	if r := m.Record(); !r.LeftOut || !r.Lost || r.Node.Trusted {
		t.Errorf("the record is %+v", r)
	}
}

func TestALaterReleasesManifest(t *testing.T) {
	_, fs := running(t)
	withRecord := func(record []byte) (*Manifest, error) {
		content, err := disk.ReadFile(fs, "node/data/manifest")
		copy(content[pageSize:], record)
		must(t, errors.Join(err, disk.WriteAtomic(fs, "node/data/manifest", content)))
		return Open(fs, "node/data", Options{})
	}
	record := frame(map[int]any{7: true, 99: "unknown"})
	if m, err := withRecord(record); err != nil || !m.Record().Crowded {
		t.Errorf("an unknown field gave %v", err)
	}
	record = record[:len(record)-crc32.Size]
	record[len(magic)]++
	if _, err := withRecord(binary.LittleEndian.AppendUint32(record, crc32.Checksum(record, castagnoli))); !errors.Is(err, ErrNewer) {
		t.Errorf("an unknown version gave %v", err)
	}
}

func TestTheLargestNoteFits(t *testing.T) {
	const most = math.MaxInt64
	if size := len(frame(note{Flushed{Position{most, math.MaxUint32, most, most}, Extent{most, most, most}}, most})); size > noteSize {
		t.Errorf("it has %d bytes", size)
	}
}

// The fuzzer gives a frame's body, which gets a true checksum, and the length at which the file is cut.
func FuzzDecode(f *testing.F) {
	sound := frame(restart().Inner.Record)
	f.Add(sound[headerSize:len(sound)-crc32.Size], uint16(math.MaxUint16))
	f.Fuzz(func(t *testing.T, body []byte, length uint16) {
		framed := append(binary.LittleEndian.AppendUint32(append([]byte(magic), version), uint32(len(body))), body...)
		content := append(make([]byte, pageSize), binary.LittleEndian.AppendUint32(framed, crc32.Checksum(framed, castagnoli))...)
		copy(content[:pageSize], content[pageSize:])
		c, err := decode(content[:min(len(content), int(length))], 0)
		must(t, err)
		r, _ := Judge(Found{Inner: c, Outer: c}, Start{Key: self}, Store{})
		_, err = unframe[Record](frame(r))
		must(t, err)
	})
}

func BenchmarkNote(b *testing.B) {
	m, err := Open(disk.OS, b.TempDir(), Options{Dir: b.TempDir()})
	must(b, err)
	defer m.Close()
	must(b, m.Begin(Store{}))
	for b.Loop() {
		_ = m.Note(func(f *Flushed) { f.Log.Claims++ })
	}
}

func TestAStoreInAFolderThatHasNeverRunIsDoubted(t *testing.T) {
	m, fs := running(t)
	m.Close()
	must(t, fs.Remove("node/"+Name))
	m = open(t, fs)
	must(t, m.Begin(Store{Claims: 1}))
	if n := m.Record().Node; n.Trusted || !n.Old || !errors.Is(m.Doubt(), ErrCopied) {
		t.Errorf("trusted: %t, old: %t, with the doubt %v", n.Trusted, n.Old, m.Doubt())
	}
}
