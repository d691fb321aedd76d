package ranges

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sort"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/index"
	"tallowreach.example/echomem/internal/reconcile"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/seqset"
	"tallowreach.example/echomem/internal/store/tally"
)

// nodes is some of a tree's, by key. An empty one stands for none.
type nodes map[string][]byte

// merged returns a new map, in which the later layers win.
func merged(layers ...nodes) nodes {
	all := make(nodes, len(layers[0]))
	for _, layer := range layers {
		maps.Copy(all, layer)
	}
	return all
}

// folded is a tree, as the nodes that differ from the table's.
type folded struct {
	// It has the claims below a seq, but for the spared, which it had taken for doomed.
	claims uint64
	spared []uint64
	// The nodes lie over those that the last drop has rebuilt, which are too many to copy at each fold.
	nodes, rebuilt nodes
	// gaps are ascending stretches of clocks with no held id and many dropped ones. Those stay
	// in the table of ids until their room is taken back, and a scan could meet millions in a row.
	gaps []reconcile.Window
}

// source implements reconcile.Source for one snapshot of a store.
type source struct {
	folded
	ledger ledger.State
	table  *index.Table
	// A fork's source leaves out the doomed, and stops when ctx ends.
	doomed *seqset.Set
	ctx    context.Context
}

func newSource(p tally.Pinned, f folded) *source {
	return &source{f, p.Ledger, p.Index.Table(Table.Name), new(seqset.Set), context.Background()}
}

func (s *source) behind() bool { return s.claims < s.ledger.Head.Claims || len(s.spared) > 0 }

// foldedAtOnce bounds a fold's memory.
const foldedAtOnce = 1 << 18

// fold takes in the spared claims and the new. It writes to nodes, and may be repeated after an error.
func (s *source) fold() error {
	reader := s.ledger.Reader()
	for s.behind() {
		seqs, next := slices.Clip(s.spared), s.ledger.Next(s.claims)
		for ; next < s.ledger.Head.Claims && len(seqs) < len(s.spared)+foldedAtOnce; next = s.ledger.Next(next + 1) {
			seqs = append(seqs, next)
		}
		tree := reconcile.NewTree(s)
		tree.Expect(len(seqs))
		for _, seq := range seqs {
			brief, err := reader.Brief(seq)
			if err != nil {
				return err
			}
			tree.Add(brief.ID)
			if i := s.gapAfter(brief.ID.Clock()); i < len(s.gaps) && s.gaps[i].From <= brief.ID.Clock() {
				s.gaps = slices.Concat(s.gaps[:i], s.gaps[i+1:])
			}
		}
		if err := tree.Refresh(); err != nil {
			return err
		}
		s.claims, s.spared = next, nil
	}
	return nil
}

// gapAfter returns the first gap that ends above a clock.
func (s *source) gapAfter(clock uint64) int {
	return sort.Search(len(s.gaps), func(i int) bool { return s.gaps[i].To > clock })
}

func clockKey(clock uint64) []byte { return binary.BigEndian.AppendUint64(nil, clock) }

func (s *source) ScanIDs(first claim.ID, fn func(claim.ID) bool) error {
	from, more := first[:], true
	visit := func(id []byte, seq uint64) bool {
		more = s.doomed.Contains(seq) || fn(claim.ID(id))
		return more
	}
	if err := s.ctx.Err(); err != nil {
		return err
	}
	for _, gap := range s.gaps[s.gapAfter(first.Clock()):] {
		if binary.BigEndian.Uint64(from) < gap.From {
			if err := s.ledger.Scan(from, clockKey(gap.From), visit); err != nil || !more {
				return err
			}
		}
		from = clockKey(gap.To)
	}
	return s.ledger.Scan(from, nil, visit)
}

func (s *source) Node(key []byte) ([]byte, bool, error) {
	for _, layer := range [...]nodes{s.nodes, s.rebuilt} {
		if node, ok := layer[string(key)]; ok {
			return node, true, nil
		}
	}
	return s.table.Get(key, nil)
}

func (s *source) PutNode(key, value []byte) { s.nodes[string(key)] = slices.Clone(value) }
