package sig

import (
	"slices"
	"sync"
)

const (
	// A wide table costs about five signatures to make, and saves a quarter of each.
	leastUses = 20
	// mostFrequent keys take 64 MiB.
	mostFrequent = 5460
	// So many cost what one does. Fewer are built once they have as many uses between them.
	builtTogether = 8
)

// Frequent is the keys that have signed much of a backlog, and have wide tables until Forget.
// The zero value has none. It is safe for concurrent use.
type Frequent struct {
	mu    sync.Mutex
	keys  []*Verifier
	built int // of the keys
	asked int // for those that wait, since the last were built
}

// count notes the uses of a batch's keys, and makes the tables that are due.
func (f *Frequent) count(b *Batch) {
	for _, v := range b.verifiers {
		if v.wide.Load() != nil || v.uses.Add(1)%leastUses != 0 {
			continue
		}
		due := f.add(v)
		var keys [][32]byte
		for _, v := range due {
			keys = append(keys, v.key)
		}
		tables := b.workspace.NewWideTables(keys)
		for i := range tables {
			due[i].wide.Store(tables[i])
		}
	}
}

// add lists a key, and returns any whose tables the caller must make.
func (f *Frequent) add(v *Verifier) (due []*Verifier) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.keys) < mostFrequent && !slices.Contains(f.keys[f.built:], v) {
		f.keys = append(f.keys, v)
	}
	f.asked++
	if f.asked == builtTogether {
		due, f.built, f.asked = f.keys[f.built:], len(f.keys), 0
	}
	return due
}

// Forget lets go of the wide tables.
func (f *Frequent) Forget() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, v := range f.keys {
		v.Narrow()
	}
	f.keys, f.built, f.asked = nil, 0, 0
}
