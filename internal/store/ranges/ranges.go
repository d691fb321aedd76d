// Package ranges keeps the range tree of a store's accepted ids. The writer spends nothing
// on it: whoever needs the tree folds in the claims that have come since.
package ranges

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"sync"

	"tallowreach.example/echomem/internal/index"
	"tallowreach.example/echomem/internal/reconcile"
	"tallowreach.example/echomem/internal/store/tally"
)

// Table holds the tree's nodes.
var Table = index.TableSpec{Name: "ranges", Lookups: true, Deletes: true}

// nodesInTurn keeps a turn of the writer to about a millisecond.
const nodesInTurn = 1024

// Keeper has the tree. It is safe for concurrent use.
type Keeper struct {
	read func(func(tally.Pinned) error) error

	mu     sync.Mutex // held for a fold
	folded folded     // its parts are shared with readers, and so are replaced and not changed
	fork   *Fork
}

// NewKeeper returns the keeper of a table that was saved with so many claims.
func NewKeeper(read func(func(tally.Pinned) error) error, claims uint64) *Keeper {
	return &Keeper{read: read, folded: folded{claims: claims}}
}

// With calls fn with the tree, which holds still meanwhile.
func (k *Keeper) With(fn func(*reconcile.Tree) error) error { return k.WithThrough(math.MaxUint64, fn) }

// WithThrough is With, but makes no fold if the tree's nodes already count the claims below a seq.
func (k *Keeper) WithThrough(seq uint64, fn func(*reconcile.Tree) error) error {
	return k.withThrough(seq, func(*source) error { return nil }, func(s *source) error { return fn(reconcile.NewTree(s)) })
}

// with brings the tree up to date, and calls locked under mu and then fn without it.
func (k *Keeper) with(locked, fn func(*source) error) error {
	return k.withThrough(math.MaxUint64, locked, fn)
}

func (k *Keeper) withThrough(seq uint64, locked, fn func(*source) error) error {
	k.mu.Lock()
	unlock := sync.OnceFunc(k.mu.Unlock)
	defer unlock()
	return k.read(func(p tally.Pinned) error {
		s := newSource(p, k.folded)
		if s.behind() && (s.claims < seq || len(s.spared) > 0) {
			s.nodes = merged(s.nodes)
			if err := s.fold(); err != nil {
				return err
			}
			k.folded = s.folded
		}
		if err := locked(s); err != nil {
			return err
		}
		unlock()
		return fn(s)
	})
}

// Save puts the tree in the table, and returns how many claims it covers. It takes several turns of the
// writer, each of which must be published. No commit, Save or Switch may run beside it.
func (k *Keeper) Save(turn func(func(*index.DB)) error) (claims uint64, err error) {
	var f folded
	err = k.with(k.spareFork, func(s *source) error { f = s.folded; return nil })
	all := merged(f.rebuilt, f.nodes)
	for keys := range slices.Chunk(slices.Sorted(maps.Keys(all)), nodesInTurn) {
		if err == nil {
			err = turn(func(db *index.DB) {
				for _, key := range keys {
					db.Table(Table.Name).Put([]byte(key), all[key])
				}
			})
		}
	}
	if err != nil {
		return 0, err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	unsaved := nodes{}
	for key, node := range k.folded.nodes {
		if saved, ok := all[key]; !ok || !bytes.Equal(node, saved) {
			unsaved[key] = node
		}
	}
	k.folded.rebuilt, k.folded.nodes = nil, unsaved
	return f.claims, nil
}
