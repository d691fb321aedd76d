package lineage

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

type memoryColumn []byte

func (c *memoryColumn) Len() uint64 { return uint64(len(*c)) }

func (*memoryColumn) Prefetch(uint64) bool { return true }

func (c *memoryColumn) Append(b []byte) uint64 {
	*c = append(*c, b...)
	return uint64(len(*c) - len(b))
}

func (c *memoryColumn) ReadAt(p []byte, offset uint64) error {
	copy(p, (*c)[offset:offset+uint64(len(p))])
	return nil
}

const origins = 4000

// dag is claims by number, each kept both as its parents and as a summary.
type dag struct {
	column    memoryColumn
	graph     *Graph
	parents   [][]int
	summaries []Summary
}

func signerOf(root int) uint32 { return uint32(root * 7919 % origins) }

// A shape gives the parents of claim n.
var shapes = map[string]func(rng *rand.Rand, n int) []int{
	"mixed": func(rng *rand.Rand, n int) (parents []int) {
		for range min(n, []int{0, 0, 0, 0, 1, 1, 1, 1, 2, 4}[rng.IntN(10)]) {
			parents = append(parents, n-1-rng.IntN(min(n, 2000)))
		}
		return parents
	},
	"rolling summary": func(_ *rand.Rand, n int) []int {
		if n%4 != 3 || n < 4 {
			return nil
		}
		return []int{n - 4, n - 3, n - 2, n - 1}
	},
	"random merges": func(rng *rand.Rand, n int) []int {
		if n < 2 || rng.IntN(5) == 0 {
			return nil
		}
		return []int{rng.IntN(n), n - 1 - rng.IntN(min(n, 50))}
	},
	"diamonds": func(_ *rand.Rand, n int) []int {
		return [][]int{{n - 1, n - 2}, {n - 1}, {n - 2}}[n%3][:min(n, []int{2, 1, 1}[n%3])]
	},
}

func build(t testing.TB, shape string, size int) *dag {
	d, rng := &dag{}, rand.New(rand.NewPCG(1, 2))
	d.graph = NewGraph(&d.column)
	var of []Summary
	for n := range size {
		parents, summary := shapes[shape](rng, n), Root(uint64(n), signerOf(n))
		of = of[:0]
		if len(parents) > 0 {
			for _, p := range parents {
				of = append(of, d.summaries[p])
			}
			var err error
			if summary, err = d.graph.Merge(of, 0); err != nil {
				t.Fatal(err)
			}
		}
		d.parents, d.summaries = append(d.parents, parents), append(d.summaries, summary)
	}
	return d
}

// walk finds a claim's roots and their signers the plain way.
func (d *dag) walk(n int) (roots map[uint64]bool, signers map[uint32]bool) {
	seen := map[int]bool{}
	roots, signers = map[uint64]bool{}, map[uint32]bool{}
	for stack := []int{n}; len(stack) > 0; {
		n, stack = stack[len(stack)-1], stack[:len(stack)-1]
		if seen[n] {
			continue
		}
		seen[n], stack = true, append(stack, d.parents[n]...)
		if len(d.parents[n]) == 0 {
			roots[uint64(n)], signers[signerOf(n)] = true, true
		}
	}
	return roots, signers
}

func (d *dag) sweep(t testing.TB, a, b int) *Sweep {
	s, err := d.graph.Sweep(t.Context(), d.summaries[a].Anchor, d.summaries[b].Anchor)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestSummariesEqualAPlainWalk(t *testing.T) {
	const size = 20_000
	for shape := range shapes {
		d, rng := build(t, shape, size), rand.New(rand.NewPCG(3, 4))
		for range 40 {
			a, b := rng.IntN(size), rng.IntN(size)
			rootsA, signers := d.walk(a)
			rootsB, _ := d.walk(b)
			want := Comparison{OnlyA: len(rootsA)}
			for root := range rootsB {
				want.OnlyB++
				if rootsA[root] {
					want = Comparison{Shared: want.Shared + 1, OnlyA: want.OnlyA - 1, OnlyB: want.OnlyB - 1}
				}
			}
			s := d.sweep(t, a, b)
			members, err := d.graph.Members(d.summaries[a].Origins)
			if err != nil || !slices.Equal(slices.Collect(members.All()), slices.Sorted(maps.Keys(signers))) {
				t.Fatalf("%s: the origins of %d differ (%v)", shape, a, err)
			}
			if s.Compare() != want || !slices.Equal(slices.Collect(s.Roots()), slices.Sorted(maps.Keys(rootsA))) {
				t.Fatalf("%s: %d against %d: got %+v, want %+v", shape, a, b, s.Compare(), want)
			}
		}
	}
}

func TestUnionsEqualThoseOfMaps(t *testing.T) {
	rng := rand.New(rand.NewPCG(5, 6))
	for _, enrolments := range []uint32{3, 70, 4000, 100_000} {
		g, sets, want := NewGraph(new(memoryColumn)), []Origins{{}}, []map[uint32]bool{{}}
		for range 1500 {
			n := rng.Uint32N(enrolments)
			parts, members := []Origins{One(n)}, map[uint32]bool{n: true}
			for range rng.IntN(4) {
				i := len(sets) - 1 - rng.IntN(min(len(sets), 1+rng.IntN(30)))
				parts = append(parts, sets[i])
				maps.Copy(members, want[i])
			}
			union, err := g.Union(parts...)
			got, _ := g.Members(union)
			if err != nil || int(union.Size) != len(members) || !slices.Equal(slices.Collect(got.All()), slices.Sorted(maps.Keys(members))) {
				t.Fatalf("of %d enrolments, a union of %v has %d, not %d (%v)", enrolments, parts, union.Size, len(members), err)
			}
			sets, want = append(sets, union), append(want, members)
		}
	}
}

func TestASetThatGrowsByOneIsNotCopiedEachTime(t *testing.T) {
	column, rng := new(memoryColumn), rand.New(rand.NewPCG(7, 8))
	g := NewGraph(column)
	var set Origins
	var want Set
	for _, n := range rng.Perm(origins) {
		want.Add(uint32(n))
		set, _ = g.Union(set, One(uint32(n)))
		got, err := g.Members(set)
		records, _ := g.AppendRecords(nil, set)
		if !slices.Equal(got, want) || len(records) > 1+mostDeltas {
			t.Fatalf("a set of %d has %d members in %d records (%v)", want.Len(), got.Len(), len(records), err)
		}
	}
	if each := column.Len() / origins; each > 30 {
		t.Errorf("each state takes %d bytes", each)
	}
}

func FuzzRecords(f *testing.F) {
	d := build(f, "rolling summary", 100)
	f.Add([]byte(d.column), d.summaries[99].Origins.Ref)
	f.Fuzz(func(t *testing.T, column []byte, ref uint64) {
		g, set := NewGraph(new(memoryColumn(slices.Clone(column)))), Origins{ref &^ 1, leastBase}
		if _, err := g.Union(set, One(5)); err != nil && !errors.Is(err, ErrMalformed) {
			t.Fatal(err)
		}
	})
}

func TestDiamondsOverOneRootStoreNothing(t *testing.T) {
	if d := build(t, "diamonds", 3000); len(d.column) != 0 {
		t.Fatalf("%d bytes", len(d.column))
	}
}

func TestRelationIsTheFirstThatFits(t *testing.T) {
	for want, c := range map[string]Comparison{
		"echo":        {Shared: 1, OnlyA: 2},
		"same_origin": {OnlyA: 1, OnlyB: 1},
		"independent": {OnlyA: 1, OnlyB: 1, NewOrigins: 1},
		"overlapping": {Shared: 1, OnlyB: 1, NewOrigins: 1},
	} {
		if got := c.Relation(); got != want {
			t.Errorf("%+v is %s, not %s", c, got, want)
		}
	}
}

// BenchmarkCount sets a count from a summary, and a sweep, beside the walk that they replace.
func BenchmarkCount(b *testing.B) {
	const size = 2_000_000
	for _, shape := range slices.Sorted(maps.Keys(shapes)) {
		var d *dag
		b.Run(fmt.Sprint(shape, "/summarise"), func(b *testing.B) {
			for b.Loop() {
				d = build(b, shape, size)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*size), "ns/claim")
			b.ReportMetric(float64(len(d.column))/size, "B/claim")
		})
		for name, count := range map[string]func(n int){
			"set": func(n int) {
				members, _ := d.graph.Members(d.summaries[n].Origins)
				members.Len()
			},
			"sweep": func(n int) { d.sweep(b, n, n).Compare() },
			"walk":  func(n int) { d.walk(n) },
		} {
			b.Run(fmt.Sprint(shape, "/", name), func(b *testing.B) {
				for n := 0; b.Loop(); n++ {
					count(size - 1 - n%1000)
				}
			})
		}
	}
}
