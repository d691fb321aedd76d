package lineage

import (
	"container/heap"
	"context"
	"iter"
	"maps"
	"math/bits"
	"slices"
)

// Comparison says what a claim b adds to a claim a.
type Comparison struct {
	Shared, OnlyA, OnlyB int // roots
	NewOrigins           int // origins that count in b and not in a
	Copied               int // of OnlyB, those whose run a root of a has too
}

// RunsCompared reports whether Copied is worked out. That reads every root, which the other numbers do not.
func (c Comparison) RunsCompared() bool { return c.Shared+c.OnlyA+c.OnlyB <= 10_000 }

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

// Sweep is the roots beneath two anchors.
type Sweep struct {
	pages map[uint64]*rootPage
	// The page that was last marked. A record lists its roots in order.
	last       *rootPage
	lastNumber uint64

	frontier frontier
	sides    map[uint64]uint8 // that have reached each anchor of the frontier
}

const (
	sideA = 1
	sideB = 2

	rootsInPage = 512
)

// rootPage marks, for a run of root numbers, which each side has reached.
type rootPage struct{ a, b [rootsInPage / 64]uint64 }

// Sweep finds the roots beneath two anchors. For one claim's roots, pass its
// anchor twice. It opens anchors newest first, so each is opened once, when it is
// known which sides reach it. Its memory grows with the roots and the anchors
// that wait, and not with the edges.
func (g *Graph) Sweep(ctx context.Context, a, b Anchor) (*Sweep, error) {
	const anchorsBetweenChecks = 64
	s := &Sweep{pages: map[uint64]*rootPage{}, sides: map[uint64]uint8{}}
	s.reach(uint64(a), sideA)
	s.reach(uint64(b), sideB)
	var buffer []byte
	for opened := 0; len(s.frontier) > 0; opened++ {
		if opened%anchorsBetweenChecks == 0 && ctx.Err() != nil {
			return nil, ctx.Err()
		}
		anchor := s.frontier[0]
		sides := s.sides[anchor]
		heap.Pop(&s.frontier)
		delete(s.sides, anchor)
		if err := g.eachBeneath(Anchor(anchor), &buffer, func(parent uint64) { s.reach(parent, sides) }); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (s *Sweep) reach(anchor uint64, sides uint8) {
	if isInline(anchor) {
		s.mark(anchor>>1, sides)
		return
	}
	before := s.sides[anchor]
	if before|sides != before {
		s.sides[anchor] = before | sides
	}
	if before == 0 {
		s.frontier = append(s.frontier, anchor)
		heap.Fix(&s.frontier, len(s.frontier)-1)
	}
}

func (s *Sweep) mark(root uint64, sides uint8) {
	if number := root / rootsInPage; s.last == nil || s.lastNumber != number {
		if s.last, s.lastNumber = s.pages[number], number; s.last == nil {
			s.last = new(rootPage)
			s.pages[number] = s.last
		}
	}
	word, bit := root%rootsInPage/64, uint64(1)<<(root%64)
	if sides&sideA != 0 {
		s.last.a[word] |= bit
	}
	if sides&sideB != 0 {
		s.last.b[word] |= bit
	}
}

// Compare counts the roots. It leaves NewOrigins and Copied 0.
func (s *Sweep) Compare() (c Comparison) {
	for _, page := range s.pages {
		for i := range page.a {
			c.Shared += bits.OnesCount64(page.a[i] & page.b[i])
			c.OnlyA += bits.OnesCount64(page.a[i] &^ page.b[i])
			c.OnlyB += bits.OnesCount64(page.b[i] &^ page.a[i])
		}
	}
	return c
}

// Roots yields the roots beneath a, in ascending order.
func (s *Sweep) Roots() iter.Seq[uint64] {
	return s.roots(func(a, _ uint64) uint64 { return a })
}

// OnlyB yields the roots beneath b and not a, in ascending order.
func (s *Sweep) OnlyB() iter.Seq[uint64] {
	return s.roots(func(a, b uint64) uint64 { return b &^ a })
}

func (s *Sweep) roots(pick func(a, b uint64) uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		var words [rootsInPage / 64]uint64
		for _, n := range slices.Sorted(maps.Keys(s.pages)) {
			page := s.pages[n]
			for i := range words {
				words[i] = pick(page.a[i], page.b[i])
			}
			for root := range Set(words[:]).All() {
				if !yield(n*rootsInPage + uint64(root)) {
					return
				}
			}
		}
	}
}

// frontier is a max-heap of anchors.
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
