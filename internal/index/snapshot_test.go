package index

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"golang.org/x/sync/errgroup"

	"tallowreach.example/echomem/internal/disk/disktest"
)

// A snapshot is read with no lock, while writes, commits and merges go on.
func TestASnapshotHoldsWhatWasPublished(t *testing.T) {
	db := openTest(t, disktest.New())
	m, rng := newModel(), rand.New(rand.NewPCG(4, 4))
	var readers errgroup.Group
	for round := range uint64(12) {
		m.write(rng, db, 300)
		_, commit := m.freeze(rng, db)
		for range 4 {
			m.write(rng, db, 150)
			published, snapshot := m.clone(), db.Snapshot()
			readers.Go(func() error {
				defer snapshot.Release()
				return published.compareContent(rand.New(rand.NewPCG(round, 5)), snapshot)
			})
		}
		must(t, commit())
	}
	must(t, readers.Wait())
	must(t, m.compare(rng, db))
	must(t, db.Close())
}

func TestAColumnHasNoLastOffset(t *testing.T) {
	const start = 1<<41 - 5000
	fs, want := disktest.New(), randomBytes(rand.New(rand.NewPCG(1, 1)), 40_000)
	db := openTest(t, fs)
	db.Column("rows").StartAt(start)
	for i := 0; i < len(want); i += 400 {
		db.Column("rows").Append(want[i : i+400])
		must(t, db.Freeze(nil)())
		must(t, db.Close())
		db = openTest(t, fs)
		got := make([]byte, i+400)
		must(t, db.Column("rows").ReadAt(got, start))
		if !bytes.Equal(got, want[:len(got)]) {
			t.Fatalf("the first %d bytes differ", len(got))
		}
	}
	must(t, db.Close())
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
