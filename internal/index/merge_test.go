package index

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"tallowreach.example/echomem/internal/disk/disktest"
)

// The policy alone, over the 2,000 flushes of 5 MB that fill a table of 10 GB.
func TestMergePolicyBoundsRunsAndRewrites(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	var runs []*run
	var total, rewritten int64
	for range 2000 {
		size := 4<<20 + rng.Int64N(2<<20)
		total += size
		runs = slices.Insert(runs, 0, &run{runRecord: runRecord{Size: size}})
		for {
			chosen := chooseRuns(runs, defaultGeometry.smallRun, 0, max(total/maxMergeShare, defaultGeometry.largeMerge))
			if chosen == nil {
				break
			}
			first, merged := slices.Index(runs, chosen[0]), &run{runRecord: runRecord{Size: totalSize(chosen)}}
			rewritten += merged.Size
			runs = slices.Replace(runs, first, first+len(chosen), merged)
		}
		if len(runs) > 45 {
			t.Fatalf("%d runs at %d bytes", len(runs), total)
		}
	}
	if rewritten > 5*total {
		t.Errorf("merges rewrote %d bytes of %d", rewritten, total)
	}
}

func TestMergesNeedLittleSpareDisk(t *testing.T) {
	fs, rng := disktest.New(), rand.New(rand.NewPCG(2, 2))
	db := openTest(t, fs)
	var peak atomic.Int64
	fs.SetHook(func(disktest.Op) error {
		peak.Store(max(peak.Load(), fs.Used()))
		return nil
	})
	for range 600 {
		for range 50 {
			db.Table("text").Put(randomBytes(rng, 40), nil)
		}
		must(t, db.Freeze(nil)())
		db.merges.Wait()
		if used := fs.Used(); used > 500_000 && peak.Load() > used+used/8 {
			t.Fatalf("an index of %d bytes needed %d", used, peak.Load())
		}
	}
	must(t, db.Close())
}

func TestAbsentKeysRarelyReadTheDisk(t *testing.T) {
	fs, rng := disktest.New(), rand.New(rand.NewPCG(3, 3))
	db, err := Open(fs, testDir, testTables, testColumns)
	must(t, err)
	const keys = 200_000 // more blocks than the cache has slots
	table := db.Table("rewritten")
	for range keys {
		table.Put(binary.BigEndian.AppendUint64(nil, rng.Uint64()), nil)
	}
	must(t, db.Freeze(nil)())
	reads := 0
	fs.SetHook(func(disktest.Op) error { reads++; return nil })
	for range keys {
		if _, ok, err := table.Get(binary.BigEndian.AppendUint64(nil, rng.Uint64()), nil); ok || err != nil {
			t.Fatal(ok, err)
		}
	}
	if reads > keys/50 {
		t.Errorf("%d absent keys took %d reads", keys, reads)
	}
	must(t, db.Close())
}
