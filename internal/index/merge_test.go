package index

import (
	"bytes"
	"encoding/binary"
	"errors"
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
			db.Table("text").Put(randomBytes(rng, 40), make([]byte, 400))
		}
		must(t, db.Freeze(nil)())
		db.merges.Wait()
		if used := fs.Used(); used > 5_000_000 && peak.Load() > used+used/8 {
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

func TestASieveAndADroppedPrefixGiveTheirRoomBackAndKeepTheRest(t *testing.T) {
	checkRoomGivenBack(t, 40, parityBytes) // it doubles files as small as these
	checkRoomGivenBack(t, 400, func(*DB) int64 { return 0 })
}

// parityBytes counts what is in the files and in the manifest. No merge may be running.
func parityBytes(db *DB) (n int64) {
	for _, f := range db.files {
		w := f.written.Load()
		n += w.sizeOnDisk() - w.Size + int64(len(w.Parity))
	}
	return n
}

func checkRoomGivenBack(t *testing.T, size uint64, uncounted func(*DB) int64) {
	fs, rng := disktest.New(), rand.New(rand.NewPCG(4, 4))
	db := openTest(t, fs)
	const claims, dropped = 3000, 2700
	dead := func(n uint64) bool { return n < dropped && n%50 != 0 }
	rows := randomBytes(rng, int(claims*size))
	for n := range uint64(claims) {
		db.Table("rising").Put(binary.BigEndian.AppendUint64(nil, n), rows[n*size:][:size])
		db.Column("rows").Append(rows[n*size:][:size])
		if n%100 == 99 {
			must(t, db.Freeze(nil)())
		}
	}
	db.merges.Wait()
	before, old := fs.Used()-uncounted(db), db.Snapshot()
	for n := uint64(0); n < dropped; n += 50 {
		db.Column("rows").Carry(rows[n*size:][:size], n*size, n)
	}
	db.Column("rows").DropBefore(dropped * size)
	must(t, db.Freeze(nil)())
	must(t, db.Sieve(t.Context(), "rising", Unless(func(key, _ []byte) bool { return dead(binary.BigEndian.Uint64(key)) })))
	must(t, compareColumn(rng, old.Column("rows"), rows))
	old.Release()
	must(t, db.Close())
	left := fs.Used() - uncounted(db)
	if left > before/5 {
		t.Errorf("%d bytes are left of %d", left, before)
	}
	db = openTest(t, fs.Crash(nil))
	for n := range uint64(claims) {
		row := make([]byte, size-3)
		err := db.Column("rows").ReadAt(row, n*size+3)
		value, _, getErr := db.Table("rising").Get(binary.BigEndian.AppendUint64(nil, n), nil)
		if want := rows[n*size:][:size]; dead(n) != errors.Is(err, ErrCorrupt) || !dead(n) && (!bytes.Equal(row, want[3:]) || !bytes.Equal(value, want)) {
			t.Fatalf("%d: %v, %v", n, err, getErr)
		}
	}
	must(t, db.Close())
}

// The oldest run fits only once the next has shrunk.
func TestASieveGoesOnAfterARunThatFindsNoRoom(t *testing.T) {
	fs, rng := disktest.New(), rand.New(rand.NewPCG(5, 5))
	db, err := Open(fs, testDir, testTables, testColumns)
	must(t, err)
	const each, size = 2000, 400
	for n := range uint64(2 * each) {
		db.Table("rising").Put(binary.BigEndian.AppendUint64(nil, n), randomBytes(rng, size))
		if n%each == each-1 {
			must(t, db.Freeze(nil)())
		}
	}
	db.merges.Wait()
	before := fs.Used()
	fs.SetCapacity(before + each*size*8/10)
	sift := Unless(func(key, _ []byte) bool {
		n := binary.BigEndian.Uint64(key)
		return n%2 == 1 || n >= each && n%4 == 2
	})
	if err := db.Sieve(t.Context(), "rising", sift); err == nil || ignoreFull(err) != nil {
		t.Fatalf("the first try gave %v", err)
	}
	must(t, db.Sieve(t.Context(), "rising", sift))
	if left := fs.Used(); left > before/2 {
		t.Errorf("%d bytes are left of %d", left, before)
	}
	must(t, db.Close())
}
