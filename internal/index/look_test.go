package index

import (
	"math/rand/v2"
	"testing"

	"tallowreach.example/echomem/internal/disk/disktest"
)

// A hint tells what its snapshot held, and gives the writer the present value however many commits have followed.
func TestAHintNeverGivesAStaleValue(t *testing.T) {
	g := tinyGeometry
	g.olderCommits = 1
	db, err := open(disktest.New(), testDir, testTables, testColumns, g)
	must(t, err)
	m, rng := newModel(), rand.New(rand.NewPCG(8, 8))
	type hinted struct {
		key  []byte
		hint Hint
	}
	all := map[string][]hinted{}
	for range 30 {
		m.write(rng, db, 200)
		if rng.IntN(2) == 0 {
			if _, commit := m.freeze(rng, db); rng.IntN(4) > 0 {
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
