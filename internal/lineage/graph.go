// Package lineage summarises what lies beneath a claim, exactly and without a walk.
//
// A claim's Summary has two parts. Its origin set holds the enrolments behind
// its roots, and gives its count. Its anchor stands for the roots themselves: a
// root is its own anchor, a claim whose parents share one anchor inherits it,
// and any other claim gets a new anchor that lists its parents' anchors. Chains,
// echoes and diamonds thus add nothing to what a comparison must sweep.
//
// Roots and enrolments are known here by small numbers that the caller assigns.
package lineage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
)

// ErrMalformed means that a reference does not lead to a record that this package wrote.
var ErrMalformed = errors.New("malformed lineage record")

// Column is append-only storage.
type Column interface {
	Append(b []byte) (offset uint64)
	Len() uint64
	ReadAt(p []byte, offset uint64) error
	// Prefetch starts to load the bytes at an offset, if they are in memory.
	Prefetch(offset uint64) (inMemory bool)
}

// Graph keeps sets and anchors in a Column. Records never change, so a
// reference is good for ever. Merge, Union and Keep need exclusive access; the
// other methods may run side by side.
type Graph struct {
	column Column

	// Scratch space of the writer.
	shelf        *Shelf
	union, other Set
	few          []uint32
	layers       []layer
	sets         []Origins
	anchors      []Anchor
	in, out      []byte
}

// NewGraph returns the Graph kept in column.
func NewGraph(column Column) *Graph { return &Graph{column: column} }

// Summary is all that is kept of a claim's ancestry.
type Summary struct {
	Origins Origins
	Anchor  Anchor
}

// Anchor stands for a set of roots. An odd Anchor is the one root Anchor/2. An
// even one is a record of its label, and then a list of roots and lower even Anchors.
type Anchor uint64

// Root returns the summary of an observation.
func Root(root uint64, enrolment uint32) Summary {
	return Summary{One(enrolment), Anchor(inline(root))}
}

// Merge returns the summary of a claim with these parents, in time linear in their number.
// A new anchor keeps the label, which must be a function of the roots.
func (g *Graph) Merge(parents []Summary, label uint64) (Summary, error) {
	g.sets, g.anchors = g.sets[:0], g.anchors[:0]
	for _, p := range parents {
		g.sets = append(g.sets, p.Origins)
		g.anchors = append(g.anchors, p.Anchor)
	}
	slices.Sort(g.anchors)
	anchors := slices.Compact(g.anchors)
	if len(anchors) == 1 {
		return parents[0], nil
	}
	slices.SortFunc(g.sets, func(a, b Origins) int { return cmp.Compare(a.Ref, b.Ref) })
	origins, err := g.Union(slices.Compact(g.sets)...)
	if err != nil {
		return Summary{}, err
	}
	g.in = appendAscending(binary.AppendUvarint(g.in[:0], label), slices.Values(anchors))
	return Summary{origins, Anchor(g.write(g.in))}, nil
}

// open returns the label and the list of an anchor of several roots.
func (g *Graph) open(a Anchor, buffer *[]byte) (label uint64, list []byte, err error) {
	record, err := g.read(uint64(a), buffer)
	if err != nil {
		return 0, nil, err
	}
	label, size := binary.Uvarint(record)
	if size <= 0 {
		return 0, nil, ErrMalformed
	}
	return label, record[size:], nil
}

// Label returns what Merge was given for an anchor of several roots. It keeps its space in *buffer.
func (g *Graph) Label(a Anchor, buffer *[]byte) (uint64, error) {
	label, _, err := g.open(a, buffer)
	return label, err
}

// PrefetchLabel starts to load what Label will read.
func (g *Graph) PrefetchLabel(a Anchor) { g.column.Prefetch(offsetOf(uint64(a))) }

// eachBeneath calls fn for what an anchor of several roots lists.
func (g *Graph) eachBeneath(a Anchor, buffer *[]byte, fn func(anchor uint64)) error {
	_, list, err := g.open(a, buffer)
	if err != nil {
		return err
	}
	return eachAscending(list, fn)
}

func inline(n uint64) uint64 { return n<<1 | 1 }

func isInline(ref uint64) bool { return ref&1 == 1 }

func offsetOf(ref uint64) uint64 { return ref>>1 - 1 }

// write appends a record and returns its reference, which is even and not 0.
func (g *Graph) write(record []byte) uint64 {
	g.out = append(binary.AppendUvarint(g.out[:0], uint64(len(record))), record...)
	return (g.column.Append(g.out) + 1) << 1
}

// read returns the record that write gave ref for. It keeps its space in *buffer.
func (g *Graph) read(ref uint64, buffer *[]byte) ([]byte, error) {
	const usual = 48 // most records take one read
	if record, ok := g.shelf.get(ref); ok {
		return record, nil
	}
	offset := offsetOf(ref)
	if offset >= g.column.Len() {
		return nil, ErrMalformed
	}
	left := g.column.Len() - offset
	fill := func(n uint64) error {
		*buffer = slices.Grow((*buffer)[:0], int(n))[:n]
		return g.column.ReadAt(*buffer, offset)
	}
	if err := fill(min(usual, left)); err != nil {
		return nil, err
	}
	size, header := binary.Uvarint(*buffer)
	if header <= 0 || size == 0 || size > left-uint64(header) {
		return nil, ErrMalformed
	}
	end := uint64(header) + size
	if end > usual {
		if err := fill(end); err != nil {
			return nil, err
		}
	}
	return (*buffer)[header:end], nil
}

// Extent returns where in the column the record of an anchor or a set lies. Some have none, and so a size of 0.
func (g *Graph) Extent(ref uint64) (offset, size uint64, err error) {
	if ref == 0 || isInline(ref) {
		return 0, 0, nil
	}
	record, err := g.read(ref, new([]byte))
	return offsetOf(ref), uint64(len(binary.AppendUvarint(nil, uint64(len(record)))) + len(record)), err
}

// IsMerge reports whether s is a right summary for a claim with these parents. It writes nothing.
func (g *Graph) IsMerge(s Summary, parents []Summary) (bool, error) {
	var sets []Origins
	var want, got []Anchor
	for _, p := range parents {
		sets, want = append(sets, p.Origins), append(want, p.Anchor)
	}
	union, err := g.Members(sets...)
	if err != nil {
		return false, err
	}
	own, err := g.Members(s.Origins)
	if err != nil || !slices.Equal(own, union) || own.Len() != int(s.Origins.Size) {
		return false, err
	}
	slices.Sort(want)
	if want = slices.Compact(want); len(want) == 1 || isInline(uint64(s.Anchor)) {
		return slices.Equal(want, []Anchor{s.Anchor}), nil
	}
	err = g.eachBeneath(s.Anchor, new([]byte), func(n uint64) { got = append(got, Anchor(n)) })
	return slices.Equal(got, want), err
}
