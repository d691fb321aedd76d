package store

import (
	"tallowreach.example/echomem/internal/reconcile"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/tally"
)

// WithRanges calls fn with the range tree of the accepted ids, which holds still meanwhile.
func (s *Store) WithRanges(fn func(*reconcile.Tree) error) error { return s.ranges.With(fn) }

// WithIDs is WithRanges with a tree that has only the ids, and so costs no fold. In a heal the same leaves change again
// and again, so the fewer folds the less hashing.
func (s *Store) WithIDs(fn func(*reconcile.Tree) error) error {
	return s.Read(func(p tally.Pinned) error { return fn(reconcile.NewTree(idSource{p.Ledger})) })
}

type idSource struct{ ledger.State }

func (idSource) Node([]byte) ([]byte, bool, error) { return nil, false, reconcile.ErrNoNodes }

// PutNode is never called, since no id is added to such a tree.
func (idSource) PutNode(_, _ []byte) {}
