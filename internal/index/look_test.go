package index

import (
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
)

// A hint tells what its snapshot held, and gives the writer the present value however many commits have followed.
func TestAHintNeverGivesAStaleValue(t *testing.T) {
	db := openTest(t, disktest.New())
	m, rng := newModel(), rand.New(rand.NewPCG(8, 8))
	type hinted struct {
		key  []byte
		hint Hint
	}
	all := map[string][]hinted{}
	for range 30 {
		m.write(rng, db, 200)
		if rng.IntN(2) == 0 {
			_, commit := m.freeze(rng, db)
			if rng.IntN(4) > 0 {
				must(t, commit())
			}
		}
		for _, name := range []string{"rising", "rewritten"} {
			want, fresh := m.tables[name], make([]hinted, 100)
			for i := range fresh {
				fresh[i].key = m.randomKey(rng, name)
			}
			for key := range want {
				if fresh = append(fresh, hinted{key: []byte(key)}); len(fresh) == 200 {
					break
				}
			}
			snapshot := db.Snapshot()
			must(t, snapshot.Table(name).Look(len(fresh), func(i int) ([]byte, *Hint) { return fresh[i].key, &fresh[i].hint }))
			snapshot.Release()
			for _, h := range fresh {
				value, held := want[string(h.key)]
				got, found, known := h.hint.Value()
				if known != (len(value) <= len(h.hint.value)) || known && (found != held || string(got) != value) {
					t.Fatalf("%s: the hint of %x is %x, %v, %v; want %x, %v", name, h.key, got, found, known, value, held)
				}
			}
			all[name] = append(all[name], fresh...)
			for _, h := range all[name] {
				got, found, err := db.Table(name).GetHinted(h.key, &h.hint, nil)
				if value, held := want[string(h.key)]; err != nil || found != held || string(got) != value {
					t.Fatalf("%s: GetHinted(%x) = %x, %v, %v; want %x, %v", name, h.key, got, found, err, value, held)
				}
				if rng.IntN(100) == 0 {
					want[string(h.key)] = string(randomValue(rng))
					db.Table(name).PutHinted(h.key, []byte(want[string(h.key)]), &h.hint)
				}
			}
		}
	}
	db.Publish(nil)
	must(t, m.compare(rng, db))
	must(t, db.Close())
}

// Through memory maps the answers are the same, and damage is ErrCorrupt and never a crash.
func TestMappedReadsAreCheckedToo(t *testing.T) {
	for name, damage := range map[string]func(path string) error{
		"none":      nil,
		"cut short": func(path string) error { return os.Truncate(path, 0) },
		"overwritten": func(path string) error {
			content, err := os.ReadFile(path)
			for i := 0; i < len(content); i += 50 {
				content[i] ^= 1
			}
			return errors.Join(err, os.WriteFile(path, content, 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir, m, rng := t.TempDir(), newModel(), rand.New(rand.NewPCG(9, 9))
			db, err := open(disk.OS, dir, testTables, testColumns, tinyGeometry)
			must(t, err)
			defer func() { must(t, db.Close()) }()
			read := func(check func(*Snapshot) error) error {
				snapshot := db.Snapshot()
				defer snapshot.Release()
				return snapshot.Mapped(new(Snapshot), check)
			}
			for range 8 { // the columns' files outgrow their maps
				m.write(rng, db, 1500)
				_, commit := m.freeze(rng, db)
				must(t, commit())
				must(t, read(func(s *Snapshot) error { return m.compareContent(rng, s) }))
			}
			db.merges.Wait()
			if damage == nil {
				return
			}
			for _, f := range db.files {
				must(t, damage(f.path))
			}
			oldest := []byte(slices.Min(slices.Collect(maps.Keys(m.tables["rising"]))))
			for _, check := range []func(*Snapshot) error{
				func(s *Snapshot) error { return s.Column("rows").ReadAt(make([]byte, 9), 0) },
				func(s *Snapshot) error {
					return s.Table("rising").Look(1, func(int) ([]byte, *Hint) { return oldest, new(Hint) })
				},
			} {
				if err := read(check); !errors.Is(err, ErrCorrupt) {
					t.Errorf("got %v", err)
				}
			}
		})
	}
}
