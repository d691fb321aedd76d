package index

import (
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
)

// commitRounds writes and commits, and returns once merges have ended.
func (m *model) commitRounds(t testing.TB, rng *rand.Rand, db *DB, rounds, writes int) {
	t.Helper()
	for range rounds {
		m.write(rng, db, writes)
		_, commit := m.freeze(rng, db)
		must(t, commit())
		db.merges.Wait()
	}
}

// expectState checks that the index on fs is in one of the states.
func expectState(t *testing.T, rng *rand.Rand, fs disk.FS, states ...*model) {
	t.Helper()
	db := openTest(t, fs)
	must(t, stateOf(t, db, states).compare(rng, db))
	must(t, db.Close())
}

func TestMergeDoesNotLaunderDamage(t *testing.T) {
	fs, live, rng := disktest.New(), newModel(), rand.New(rand.NewPCG(1, 1))
	db := openTest(t, fs)
	live.commitRounds(t, rng, db, 1, 30)
	f := db.version().tables[0].runs[0].file
	must(t, errors.Join(fs.FlipBit(f.path, 80), fs.FlipBit(f.path, 8*f.written.Load().sizeOnDisk()-1))) // and its parity
	var err error
	for i := 0; i < 20 && err == nil; i++ {
		live.write(rng, db, 30)
		err = db.Freeze(nil)()
		db.merges.Wait()
	}
	if !errors.Is(err, ErrCorrupt) {
		t.Errorf("commits after a merge of a damaged run gave %v, want ErrCorrupt", err)
	}
	must(t, db.Close())
}

func TestLostOrCutFileIsCorrupt(t *testing.T) {
	fs, live, rng := disktest.New(), newModel(), rand.New(rand.NewPCG(2, 2))
	db := openTest(t, fs)
	live.commitRounds(t, rng, db, 6, 100)
	must(t, db.Close())
	for _, path := range fs.Files(testDir) {
		cut, lost := fs.Kill(), fs.Kill()
		content, err := disk.ReadFile(cut, path)
		must(t, err)
		must(t, disk.WriteAtomic(cut, path, content[:len(content)-1]))
		if _, err := Open(cut, testDir, testTables, testColumns); !errors.Is(err, ErrCorrupt) {
			t.Errorf("with %s cut short, Open gave %v", path, err)
		}
		must(t, lost.Remove(path))
		if strings.HasSuffix(path, manifestName) {
			expectState(t, rng, lost, newModel())
		} else if _, err := Open(lost, testDir, testTables, testColumns); !errors.Is(err, ErrCorrupt) {
			t.Errorf("without %s, Open gave %v", path, err)
		}
	}
}

func TestOtherFormatIsRefusedByName(t *testing.T) {
	fs := disktest.New()
	db := openTest(t, fs)
	must(t, errors.Join(db.Freeze(nil)(), db.Close()))
	if _, err := Open(fs, testDir, testTables[1:], testColumns); !errors.Is(err, ErrCorrupt) {
		t.Errorf("with other tables, Open gave %v", err)
	}
	must(t, disk.WriteAtomic(fs, testDir+"/"+manifestName, []byte("echomem index 7\n...")))
	_, err := Open(fs, testDir, testTables, testColumns)
	if !errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), "echomem index 7") {
		t.Errorf("Open gave %v", err)
	}
}

func TestFullDiskKeepsReadsAndRecovers(t *testing.T) {
	forSeeds(t, 6, func(t *testing.T, rng *rand.Rand) {
		fs, live := disktest.New(), newModel()
		fs.SetCapacity(0)
		expectState(t, rng, fs, live)
		db := openTest(t, fs)
		states, refused := []*model{newModel()}, 0
		for range 25 {
			fs.SetCapacity(fs.Used() + rng.Int64N(1<<rng.IntN(18)))
			live.write(rng, db, 100)
			frozen, commit := live.freeze(rng, db)
			states = append(states, frozen)
			if err := commit(); err == nil {
				states = []*model{frozen}
			} else {
				refused++
				if !disk.IsFull(err) {
					t.Fatal(err)
				}
			}
			must(t, live.compare(rng, db))
			crashed := fs.Crash(rng)
			crashed.SetCapacity(0)
			expectState(t, rng, crashed, states...)
		}
		if refused == 0 {
			t.Error("the disk never filled")
		}
		fs.SetCapacity(1 << 30)
		live.commitRounds(t, rng, db, 1, 0)
		must(t, db.Close())
		expectState(t, rng, fs.Crash(nil), live)
	})
}

// Any operation may fail, an fsync among them. A commit that then succeeds must
// be durable all the same.
func TestFailedOperationsLoseNoCommit(t *testing.T) {
	forSeeds(t, 6, func(t *testing.T, rng *rand.Rand) {
		fs, live := disktest.New(), newModel()
		db := openTest(t, fs)
		var countdown atomic.Int32
		fs.SetHook(func(op disktest.Op) error {
			if op.Mutates() && countdown.Add(-1) == 0 {
				return syscall.EIO
			}
			return nil
		})
		states, failed := []*model{newModel()}, 0
		for range 40 {
			countdown.Store(rng.Int32N(40))
			live.write(rng, db, 60)
			frozen, commit := live.freeze(rng, db)
			states = append(states, frozen)
			if err := commit(); err == nil {
				states = []*model{frozen}
			} else {
				failed++
				if !errors.Is(err, syscall.EIO) {
					t.Fatal(err)
				}
			}
			db.merges.Wait()
			expectState(t, rng, fs.Crash(rng), states...)
		}
		if failed == 0 {
			t.Error("no commit failed")
		}
		must(t, live.compare(rng, db))
		must(t, db.Close())
	})
}

func TestReadsBesideCommitsAndMerges(t *testing.T) {
	db, err := open(disk.OS, t.TempDir()+"/index", testTables, testColumns, tinyGeometry)
	must(t, err)
	live, rng := newModel(), rand.New(rand.NewPCG(3, 3))
	var readers sync.WaitGroup
	for round := range uint64(40) {
		live.write(rng, db, 100)
		_, commit := live.freeze(rng, db)
		for reader := range uint64(3) {
			readers.Go(func() {
				if err := live.compare(rand.New(rand.NewPCG(round, reader)), db); err != nil {
					t.Error(err)
				}
			})
		}
		must(t, commit())
		readers.Wait()
	}
	must(t, db.Close())
}

func TestMergesLeaveTheRoomThatIsKeptFree(t *testing.T) {
	fs, live, rng := disktest.New(), newModel(), rand.New(rand.NewPCG(1, 1))
	fs.SetCapacity(1 << 30)
	db := openTest(t, fs)
	runsAfter := func(commits int, keepFree int64) (most int) {
		db.KeepFree = func() int64 { return keepFree }
		live.commitRounds(t, rng, db, commits, 20)
		db.mu.Lock()
		defer db.mu.Unlock()
		for _, table := range db.version().tables {
			most = max(most, len(table.runs))
		}
		return most
	}
	if without, with := runsAfter(10, 1<<30), runsAfter(1, 0); without != 10 || with >= 10 {
		t.Errorf("a table has %d runs with no room to spare, and then %d with room", without, with)
	}
	must(t, db.Close())
}
