package store

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"sync"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/index"
	"tallowreach.example/echomem/internal/reconcile"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/tally"
)

var rangesTable = index.TableSpec{Name: "ranges", Lookups: true, Deletes: true}

// ranges keeps the range tree of the accepted ids. The writer spends nothing on
// it: whoever needs the tree folds in the claims that have come since.
type ranges struct {
	read func(func(tally.Pinned) error) error

	mu     sync.Mutex
	folded folded
}

// folded is the tree of so many claims, as the nodes that differ from the index's. It never changes.
type folded struct {
	claims uint64
	drop   *ledger.Doomed // the last that it reflects
	nodes  map[string][]byte
}

// WithRanges calls fn with the range tree of the accepted ids, which holds still meanwhile.
func (s *Store) WithRanges(fn func(*reconcile.Tree) error) error {
	return s.ranges.with(func(source *treeSource) error { return fn(reconcile.NewTree(source)) })
}

// WithIDs is WithRanges with a tree that has only the ids, and so costs no fold. In a heal the same leaves change again
// and again, so the fewer folds the less hashing.
func (s *Store) WithIDs(fn func(*reconcile.Tree) error) error {
	return s.Read(func(p tally.Pinned) error { return fn(reconcile.NewTree(idSource{p.Ledger})) })
}

type idSource struct{ ledger.State }

func (idSource) Node([]byte) ([]byte, bool, error) { return nil, false, reconcile.ErrNoNodes }

// PutNode is never called, since no id is added to such a tree.
func (idSource) PutNode(_, _ []byte) {}

func (r *ranges) with(fn func(*treeSource) error) error {
	r.mu.Lock()
	unlock := sync.OnceFunc(r.mu.Unlock)
	defer unlock()
	return r.read(func(p tally.Pinned) error {
		source := &treeSource{p.Ledger, p.Index.Table(rangesTable.Name), r.folded}
		if err := source.fold(); err != nil {
			return err
		}
		r.folded = source.folded
		unlock()
		return fn(source)
	})
}

// refresh returns the nodes that the index lacks.
func (r *ranges) refresh() (f folded, err error) {
	err = r.with(func(source *treeSource) error { f = source.folded; return nil })
	return f, err
}

// stored forgets nodes that the writer has put in the index and published.
func (r *ranges) stored(f folded) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.folded.nodes = maps.Clone(r.folded.nodes)
	maps.DeleteFunc(r.folded.nodes, func(key string, node []byte) bool {
		stored, ok := f.nodes[key]
		return ok && bytes.Equal(node, stored)
	})
}

// treeSource implements reconcile.Source.
type treeSource struct {
	ledger.State
	table *index.Table
	folded
}

func (s *treeSource) fold() error {
	if s.claims == s.Head.Claims && s.drop == s.LastDrop() {
		return nil
	}
	shared := s.nodes
	s.nodes = make(map[string][]byte, len(shared))
	maps.Copy(s.nodes, shared)
	tree, reader := reconcile.NewTree(s), s.Reader()
	tree.Expect(int(min(s.Head.Claims-s.claims, s.Held())))
	for s.claims = s.Next(s.claims); s.claims < s.Head.Claims; s.claims = s.Next(s.claims + 1) {
		brief, err := reader.Brief(s.claims)
		if err != nil {
			return err
		}
		tree.Add(brief.ID)
	}
	if err := tree.Refresh(); err != nil || s.drop == s.LastDrop() {
		return err
	}
	s.drop = s.LastDrop()
	var err error
	n := 0
	scanErr := s.EachDoomed(s.drop, func(id claim.ID) bool {
		tree.Add(id)
		if n++; n%(1<<16) == 0 {
			err = tree.Refresh()
		}
		return err == nil
	})
	return errors.Join(scanErr, err, tree.Refresh())
}

func (s *treeSource) Node(key []byte) ([]byte, bool, error) {
	if node, ok := s.nodes[string(key)]; ok {
		return node, true, nil
	}
	return s.table.Get(key, nil)
}

func (s *treeSource) PutNode(key, value []byte) { s.nodes[string(key)] = slices.Clone(value) }
