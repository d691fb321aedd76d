package index

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"golang.org/x/sync/errgroup"

	"tallowreach.example/echomem/internal/disk/disktest"
)

// A snapshot is read with no lock, while writes, commits and merges go on.
func TestASnapshotHoldsWhatWasFrozen(t *testing.T) {
	g := tinyGeometry
	g.keptPages = 2
	db, err := open(disktest.New(), testDir, testTables, testColumns, g)
	must(t, err)
	m, rng := newModel(), rand.New(rand.NewPCG(4, 4))
	var readers errgroup.Group
	for round := range uint64(12) {
		m.write(rng, db, 300)
		frozen, commit := m.freeze(rng, db)
		m.write(rng, db, 50)
		snapshot := db.Snapshot()
		readers.Go(func() error {
			defer snapshot.Release()
			return frozen.compareContent(rand.New(rand.NewPCG(round, 5)), snapshot)
		})
		must(t, commit())
	}
	must(t, readers.Wait())
	must(t, m.compare(rng, db))
	must(t, db.Close())
}

func TestChangedCoversEveryPutSinceASnapshot(t *testing.T) {
	for putAfter := range 4 { // so many freezes
		db := openTest(t, disktest.New())
		table, key := db.Table("rewritten"), []byte("key")
		snapshot := db.Snapshot()
		for freezes := range 5 {
			if freezes == putAfter {
				table.Put(key, nil)
			}
			// It may err towards "changed", but not within one freeze, or surveys would be in vain.
			if changed, put := table.Changed(key, snapshot.Epoch()), freezes >= putAfter; changed != put && (put || freezes <= 1) {
				t.Errorf("put after %d freezes: Changed is %v after %d", putAfter, changed, freezes)
			}
			db.Freeze(nil)
		}
		snapshot.Release()
		must(t, db.Close())
	}
}

func TestAShortScanReadsNoLaterRun(t *testing.T) {
	fs := disktest.New()
	db, err := Open(fs, testDir, testTables, testColumns)
	must(t, err)
	table := db.Table("rising")
	for run := range byte(3) { // too few to be merged
		table.Put([]byte{run, 1}, nil)
		table.Put([]byte{run, 2}, nil)
		must(t, db.Freeze(nil)())
	}
	reads := 0
	fs.SetHook(func(disktest.Op) error { reads++; return nil })
	for range 10 {
		must(t, table.Scan(nil, nil, func(key, _ []byte) bool { return !bytes.Equal(key, []byte{0, 2}) }))
	}
	if reads != 2 {
		t.Errorf("%d reads, where the first run's fences and its one block would do", reads)
	}
	must(t, db.Close())
}
