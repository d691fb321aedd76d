package migrate

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"reflect"
	"slices"
	"syscall"
	"testing"

	json "github.com/go-json-experiment/json/v1"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/manifest"
)

const self = 7

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func equal(t *testing.T, what string, got, want any) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("%s: got %+v, want %+v", what, got, want)
	}
}

func (r *receipt) encode() []byte {
	b, _ := binary.Append(nil, binary.BigEndian, r) // its size is fixed
	return binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b))
}

func (s *state) encode() []byte {
	line, _ := json.Marshal(s) // it has nothing that JSON cannot hold
	return append(line, checksumLine(line)...)
}

// asReleased returns a receipt as a release wrote it, with so many bytes of fields.
func asReleased(r receipt, size int) []byte {
	r.Counted = 1
	fields := r.encode()[:size]
	return binary.BigEndian.AppendUint32(fields, crc32.ChecksumIEEE(fields))
}

// releasedSize is that of 0.3.0's receipt.
const releasedSize = 126

// runReleased leaves the files as 0.3.0 does when it stops at an epoch, with ten claims for each.
func runReleased(t *testing.T, fs *disktest.FS, epoch uint64) {
	s := state{Version: 1, Node: self, Trusted: true, Epochs: map[uint64]uint64{self: epoch}, Position: 10 * epoch, Reclaiming: []string{"n1"}}
	must(t, fs.MkdirAll("node/data"))
	for path, content := range map[string][]byte{
		"node/flushed":    asReleased(receipt{Claims: 10 * epoch, Dropped: 3}, releasedSize),
		"node/mesh.state": s.encode(), "node/data/mesh.state": s.encode(), "node/data/left-out": nil, "node/data/upgrading": nil,
		"node/corrections": []byte(`[{"By":5,"From":6,"To":7}]`),
	} {
		must(t, disk.WriteAtomic(fs, path, content))
	}
}

func open(t *testing.T, fs disk.FS) (*manifest.Manifest, *Folder) {
	f := New(fs, "node", "node/data")
	m, err := manifest.Open(fs, "node/data", manifest.Options{Dir: "node", Start: manifest.Start{Key: self}, Former: f})
	must(t, err)
	return m, f
}

// begin judges a store that has all that it had.
func begin(m *manifest.Manifest) error {
	if found := m.Found().Outer.Flushed; found != nil {
		_ = m.Note(func(f *manifest.Flushed) { *f = *found })
	}
	return m.Begin(manifest.Store{Claims: 1})
}

func raise(m *manifest.Manifest, epoch uint64) error {
	_ = m.Note(func(f *manifest.Flushed) { f.Log.Claims = 10 * epoch })
	return m.Update(func(r *manifest.Record) { r.Node.Epochs = map[uint64]uint64{self: epoch} })
}

// wantWhole requires that a start finds all that runReleased left, at one of some epochs.
func wantWhole(t *testing.T, fs *disktest.FS, epochs ...uint64) {
	t.Helper()
	m, _ := open(t, fs)
	_ = begin(m) // the disk may be full
	r, log := m.Record(), m.Found().Outer.Flushed.Log
	equal(t, "the record", []any{m.Doubt(), r.Node.Trusted, r.Lost, r.LeftOut, r.Node.Reclaiming, r.Corrections, log.Dropped},
		[]any{nil, true, false, true, []string{"n1"}, []manifest.Correction{{By: 5, From: 6, To: 7}}, uint64(3)})
	if !slices.Contains(epochs, r.Node.Epochs[self]) || !slices.Contains(epochs, log.Claims/10) {
		t.Fatalf("epoch %d and %d claims, for epochs %v", r.Node.Epochs[self], log.Claims, epochs)
	}
}

func TestThePowerIsCutAtEachStepOfAnUpgrade(t *testing.T) {
	fs, rng := disktest.New(), rand.New(rand.NewPCG(1, 2))
	runReleased(t, fs, 1)
	epochs := []uint64{1, 2}
	check := func(op disktest.Op) error {
		for i := 0; i < 8 && op.Mutates(); i++ {
			cut := fs.Crash(rng)
			for _, path := range []string{"node/manifest", "node/data/manifest"} {
				_ = cut.FlipBit(path, 8*4096*rng.Int64N(2)+rng.Int64N(400)) // it may not exist yet
			}
			wantWhole(t, cut, epochs...)
			wantWhole(t, cut.Crash(rng), epochs...)
		}
		return nil
	}
	fs.SetHook(check)
	m, f := open(t, fs)
	must(t, errors.Join(f.SetLevel(2), begin(m), raise(m, 2)))
	must(t, m.Flush())
	epochs = epochs[1:]
	must(t, f.SetLevel(manifestLevel))
	m.Close()
	equal(t, "the files", fs.Crash(nil).Files("node"), []string{"node/data/manifest", "node/data/pending/00000000.log", "node/manifest"})
	wantWhole(t, fs.Crash(nil), 2)
}

// With each amount of room, some files are written and others are not.
func TestADoubtOutlastsAnUpgradeOnAFullDisk(t *testing.T) {
	for room := int64(0); room < 42_000; room += 20 {
		fs := disktest.New()
		runReleased(t, fs, 1)
		fs.SetCapacity(fs.Used() + room)
		sound := fs.Crash(nil)
		wantWhole(t, sound, 1)
		wantWhole(t, sound.Crash(nil), 1)

		m, _ := open(t, fs)
		err := m.Begin(manifest.Store{LacksOuter: true})
		cut := fs.Crash(nil)
		m, _ = open(t, cut)
		_ = m.Begin(manifest.Store{LacksOuter: err != nil && m.Found().Outer.Flushed.Log.Claims == 10})
		equal(t, "trusted and lost", []bool{m.Record().Node.Trusted, m.Record().Lost}, []bool{false, true})
	}
}

func TestWhatAReleaseHadFoundIsKept(t *testing.T) {
	for name, c := range map[string]struct {
		path          string
		content       []byte
		trusted, lost bool
	}{
		"a shorter receipt":       {"node/flushed", asReleased(receipt{Claims: 10}, 53), true, false},
		"a doubt":                 {"node/flushed", asReleased(receipt{Doubted: true}, releasedSize), false, false},
		"a count of lost claims":  {"node/flushed", asReleased(receipt{Lost: 20, LostBefore: 99}, releasedSize), true, true},
		"a damaged receipt":       {"node/flushed", []byte("some noise"), false, true},
		"a damaged state":         {"node/data/mesh.state", []byte("some noise"), true, false},
		"a damaged copy of state": {"node/mesh.state", []byte("some noise"), true, false},
	} {
		fs := disktest.New()
		for epoch := range uint64(2) { // with no manifest, and then after going back
			runReleased(t, fs, epoch+1)
			changed := fs.Crash(nil)
			must(t, disk.WriteAtomic(changed, c.path, c.content))
			m, _ := open(t, changed)
			must(t, begin(m))
			equal(t, name, []bool{m.Record().Node.Trusted, m.Record().Lost}, []bool{c.trusted, c.lost})
			wantWhole(t, fs, epoch+1)
		}
	}
}

func FuzzImport(f *testing.F) {
	f.Add(asReleased(receipt{Claims: 1}, releasedSize), []byte(`{"version":1,"node":7,"epochs":{"7":1}}`))
	f.Fuzz(func(t *testing.T, fields, line []byte) {
		fs := disktest.New()
		runReleased(t, fs, 1)
		must(t, disk.WriteAtomic(fs, "node/flushed", binary.BigEndian.AppendUint32(slices.Clone(fields), crc32.ChecksumIEEE(fields))))
		must(t, disk.WriteAtomic(fs, "node/data/mesh.state", append(slices.Clone(line), checksumLine(line)...)))
		m, _ := open(t, fs)
		must(t, begin(m))
		again, _ := open(t, fs)
		equal(t, "damaged, and trusted", []bool{again.Found().Inner.Damaged, again.Record().Node.Trusted}, []bool{false, m.Record().Node.Trusted})
	})
}

func TestAFileThatCannotBeOpenedIsNotTakenForMissing(t *testing.T) {
	fs := disktest.New()
	runReleased(t, fs, 1)
	for _, path := range []string{"node/flushed", "node/mesh.state", "node/corrections", "node/data/mesh.state", "node/data/left-out"} {
		fs.SetHook(func(op disktest.Op) error {
			if op.Path == path {
				return syscall.EMFILE
			}
			return nil
		})
		_, err := manifest.Open(fs, "node/data", manifest.Options{Dir: "node", Former: New(fs, "node", "node/data")})
		equal(t, "whether the error of "+path+" stops the start", errors.Is(err, syscall.EMFILE), true)
	}
}
