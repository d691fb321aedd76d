package index

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/test/lengthy"
)

func forSeeds(t *testing.T, n uint64, test func(t *testing.T, rng *rand.Rand)) {
	for seed := range n {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			test(t, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

func TestIndexEqualsMaps(t *testing.T) {
	lengthy.Test(t)
	forSeeds(t, 16, func(t *testing.T, rng *rand.Rand) {
		fs := disktest.New()
		db, live, durable := openTest(t, fs), newModel(), newModel()
		for range 60 {
			live.write(rng, db, 1<<rng.IntN(10))
			switch rng.IntN(10) {
			case 0:
				must(t, db.Close())
				db, live = openTest(t, fs), durable.clone()
			case 1:
				live.freeze(rng, db) // never committed
			default:
				frozen, commit := live.freeze(rng, db)
				live.write(rng, db, rng.IntN(20))
				must(t, commit())
				durable = frozen
			}
			if string(db.Meta()) != durable.meta {
				t.Fatalf("Meta = %q, want %q", db.Meta(), durable.meta)
			}
			if rng.IntN(3) == 0 {
				must(t, live.compare(rng, db))
				must(t, live.compareContent(rng, db))
			}
		}
		must(t, db.Close())
	})
}

// crash is a disk after a power loss or a kill, with the states that it may hold.
type crash struct {
	op     disktest.Op
	fs     *disktest.FS
	states []*model
}

// crashRecorder cuts the power and kills the process, in copies, before
// every operation on a disk.
type crashRecorder struct {
	mu      sync.Mutex
	states  []*model
	crashes []crash
}

func recordCrashes(fs *disktest.FS, seed uint64, states ...*model) *crashRecorder {
	r, rng := &crashRecorder{states: states}, rand.New(rand.NewPCG(seed, 1))
	fs.SetHook(func(op disktest.Op) error {
		if op.Mutates() {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.crashes = append(r.crashes, crash{op, fs.Crash(rng), r.states}, crash{op, fs.Kill(), r.states})
		}
		return nil
	})
	return r
}

func (r *crashRecorder) allow(states ...*model) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.states = states
}

// stateOf returns the state that db's meta names.
func stateOf(t *testing.T, db *DB, states []*model) *model {
	t.Helper()
	i := slices.IndexFunc(states, func(m *model) bool { return m.meta == string(db.Meta()) })
	if i < 0 {
		t.Fatalf("meta %q is neither the last successful commit's nor a later one's", db.Meta())
	}
	return states[i]
}

// recover opens the crashed disk, checks it and commits to it again. With
// depth left, it does the same for a crash at every operation of that.
func (c crash) recover(t *testing.T, rng *rand.Rand, depth int) {
	recorder := &crashRecorder{}
	if depth > 0 {
		recorder = recordCrashes(c.fs, rng.Uint64(), c.states...)
	}
	db := openTest(t, c.fs)
	live := stateOf(t, db, c.states).clone()
	live.write(rng, db, 20)
	frozen, commit := live.freeze(rng, db)
	recorder.allow(append(c.states[:len(c.states):len(c.states)], frozen)...)
	must(t, commit())
	recorder.allow(frozen)
	if err := live.compare(rng, db); err != nil {
		t.Fatalf("crash before %v: %v", c.op, err)
	}
	must(t, db.Close())
	for _, again := range recorder.crashes {
		again.recover(t, rng, depth-1)
	}
}

func TestCrashAtEveryOperation(t *testing.T) {
	lengthy.Test(t)
	forSeeds(t, 2, func(t *testing.T, rng *rand.Rand) {
		fs, live, durable := disktest.New(), newModel(), newModel()
		recorder := recordCrashes(fs, rng.Uint64(), durable)
		db := openTest(t, fs)
		for range 12 {
			live.write(rng, db, 80)
			frozen, commit := live.freeze(rng, db)
			recorder.allow(durable, frozen)
			must(t, commit())
			durable = frozen
			recorder.allow(durable)
			if rng.IntN(2) == 0 {
				db.merges.Wait()
			}
		}
		must(t, db.Close())
		for i, c := range recorder.crashes {
			c.recover(t, rng, 1-min(i%7, 1))
		}
	})
}
