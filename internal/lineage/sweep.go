package lineage

import (
	"container/heap"
	"iter"
	"maps"
	"math/bits"
	"slices"
)

// Comparison says what a claim b adds to a claim a.
type Comparison struct {
	Shared, OnlyA, OnlyB int // roots
	NewOrigins           int // origins that count in b and not in a
}

// Relation names the comparison: echo, same_origin, independent or overlapping.
func (c Comparison) Relation() string {
	switch {
	case c.OnlyB == 0:
		return "echo"
	case c.NewOrigins == 0:
		return "same_origin"
	case c.Shared == 0:
		return "independent"
	}
	return "overlapping"
}

// Sweep finds the roots beneath two anchors. It opens anchors newest first, so
// each is opened once, when it is known which sides reach it. It runs in steps,
// so that the caller can give up or let writers in.
type Sweep struct {
	graph    *Graph
	frontier frontier
	roots    map[uint64]*rootPage
	buffer   []byte
}

const (
	sideA    = 1
	sideB    = 2
	sideBits = 2

	rootsInPage = 512
)

// rootPage marks, for a run of root numbers, which each side has reached.
type rootPage struct{ a, b [rootsInPage / 64]uint64 }

// Sweep starts a sweep. For one claim's roots, pass its anchor twice.
func (g *Graph) Sweep(a, b Anchor) *Sweep {
	s := &Sweep{graph: g, roots: make(map[uint64]*rootPage)}
	s.reach(uint64(a), sideA)
	s.reach(uint64(b), sideB)
	return s
}

func (s *Sweep) reach(anchor, sides uint64) {
	if !isInline(anchor) {
		s.frontier = append(s.frontier, anchor<<sideBits|sides)
		heap.Fix(&s.frontier, len(s.frontier)-1)
		return
	}
	root := anchor >> 1
	page := s.roots[root/rootsInPage]
	if page == nil {
		page = new(rootPage)
		s.roots[root/rootsInPage] = page
	}
	word, bit := root%rootsInPage/64, uint64(1)<<(root%64)
	if sides&sideA != 0 {
		page.a[word] |= bit
	}
	if sides&sideB != 0 {
		page.b[word] |= bit
	}
}

// Step follows about that many edges, and reports whether the sweep is complete.
func (s *Sweep) Step(edges int) (done bool, err error) {
	for edges > 0 && len(s.frontier) > 0 {
		anchor, sides := s.frontier[0]>>sideBits, uint64(0)
		for len(s.frontier) > 0 && s.frontier[0]>>sideBits == anchor {
			sides |= s.frontier[0] & (sideA | sideB)
			heap.Pop(&s.frontier)
		}
		record, err := s.graph.read(anchor, &s.buffer)
		if err != nil {
			return false, err
		}
		err = eachAscending(record, func(parent uint64) {
			s.reach(parent, sides)
			edges--
		})
		if err != nil {
			return false, err
		}
	}
	return len(s.frontier) == 0, nil
}

// Compare counts the roots of a complete sweep. It leaves NewOrigins 0.
func (s *Sweep) Compare() (c Comparison) {
	for _, page := range s.roots {
		for i := range page.a {
			c.Shared += bits.OnesCount64(page.a[i] & page.b[i])
			c.OnlyA += bits.OnesCount64(page.a[i] &^ page.b[i])
			c.OnlyB += bits.OnesCount64(page.b[i] &^ page.a[i])
		}
	}
	return c
}

// Roots yields, in ascending order, the roots that a complete sweep found beneath a.
func (s *Sweep) Roots() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for _, n := range slices.Sorted(maps.Keys(s.roots)) {
			for root := range Set(s.roots[n].a[:]).All() {
				if !yield(n*rootsInPage + uint64(root)) {
					return
				}
			}
		}
	}
}

// frontier is a max-heap of anchors, each with the sides that reached it in its low bits.
type frontier []uint64

func (f frontier) Len() int           { return len(f) }
func (f frontier) Less(i, j int) bool { return f[i] > f[j] }
func (f frontier) Swap(i, j int)      { f[i], f[j] = f[j], f[i] }
func (f *frontier) Push(x any)        { *f = append(*f, x.(uint64)) }

// Pop returns nothing, since boxing the value would allocate: read the top first.
func (f *frontier) Pop() any {
	*f = (*f)[:len(*f)-1]
	return nil
}
