package ranges

import (
	"cmp"
	"context"
	"encoding/binary"

	"tallowreach.example/echomem/internal/reconcile"
	"tallowreach.example/echomem/internal/store/seqset"
)

// Fork is the tree that a store will have once some claims are dropped. It is for one goroutine, and a Keeper has one at a time.
//
// Invariant: its nodes, over the displaced, over the table, are a whole tree, however the table has changed.
type Fork struct {
	keeper *Keeper
	doomed *seqset.Set
	folded folded
	// displaced is what the table had, under the keys that Save has written since the fork last looked. It needs the keeper's mu.
	displaced nodes
}

// Fork builds the tree of all but some held claims. The set may shrink between calls, as long as Spare is told.
func (k *Keeper) Fork(ctx context.Context, doomed *seqset.Set) (*Fork, error) {
	f := &Fork{keeper: k, doomed: doomed, displaced: nodes{}}
	err := k.with(func(*source) error { k.fork = f; return nil }, func(s *source) error {
		s.folded, s.doomed, s.ctx = folded{claims: s.claims, nodes: merged(s.rebuilt, s.nodes)}, doomed, ctx
		clocks, err := s.findDoomed()
		f.folded = s.folded
		if err != nil {
			return err
		}
		return reconcile.NewTree(s).Recount(clocks)
	})
	if err != nil {
		f.Abandon()
		return nil, err
	}
	return f, nil
}

// gapIDs is how many doomed ids make a gap. A scan passes over that many in about the time of a few seeks.
const gapIDs = 1024

// findDoomed returns a window that has the clocks of all the doomed, and notes the gaps that they leave.
func (s *source) findDoomed() (clocks reconcile.Window, err error) {
	left, gapFrom, inGap := s.doomed.Len(), uint64(0), 0
	err = s.ledger.Scan(nil, nil, func(id []byte, seq uint64) bool {
		clock := binary.BigEndian.Uint64(id)
		if !s.doomed.Contains(seq) {
			gapFrom, inGap = clock+1, 0
			return left > 0
		}
		if left == s.doomed.Len() {
			clocks.From = clock
		}
		if clocks.To, left, inGap = clock+1, left-1, inGap+1; inGap >= gapIDs && clock > gapFrom {
			s.gaps, gapFrom, inGap = append(s.gaps, reconcile.Window{From: gapFrom, To: clock}), clock, 0
		}
		return left > 0 && (left%gapIDs != 0 || s.ctx.Err() == nil)
	})
	return clocks, cmp.Or(err, s.ctx.Err())
}

// spareFork shows the fork what a Save of a tree is about to overwrite. It needs mu.
func (k *Keeper) spareFork(s *source) (err error) {
	if k.fork == nil {
		return nil
	}
	// The fork has its own copy of any that were rebuilt.
	for key := range s.nodes {
		if _, known := k.fork.displaced[key]; !known {
			node, _, err := s.table.Get([]byte(key), nil)
			if err != nil {
				return err
			}
			k.fork.displaced[key] = node
		}
	}
	return nil
}

// takeDisplaced needs the keeper's mu.
func (f *Fork) takeDisplaced() {
	for key, node := range f.displaced {
		if _, own := f.folded.nodes[key]; !own {
			f.folded.nodes[key] = node
		}
	}
	clear(f.displaced)
}

// Spare notes claims that are no longer doomed.
func (f *Fork) Spare(seqs []uint64) { f.folded.spared = append(f.folded.spared, seqs...) }

// CatchUp folds in the claims that have come or been spared, so that few are left for after the Switch.
func (f *Fork) CatchUp(ctx context.Context) error {
	return f.keeper.with(func(*source) error { f.takeDisplaced(); return nil }, func(s *source) error {
		s.folded, s.doomed, s.ctx = f.folded, f.doomed, ctx
		err := s.fold()
		f.folded = s.folded
		return err
	})
}

// Switch calls drop while nobody can take the tree. If that reports that readers now lack the doomed, the fork becomes the tree.
func (f *Fork) Switch(drop func() (dropped bool)) {
	k := f.keeper
	k.mu.Lock()
	defer k.mu.Unlock()
	if drop() {
		f.takeDisplaced()
		f.folded.rebuilt, f.folded.nodes = f.folded.nodes, nil
		k.folded, k.fork, f.folded = f.folded, nil, folded{}
	}
}

// Abandon ends a fork. It does nothing after a Switch to it.
func (f *Fork) Abandon() {
	f.keeper.mu.Lock()
	defer f.keeper.mu.Unlock()
	if f.keeper.fork == f {
		f.keeper.fork = nil
	}
}
