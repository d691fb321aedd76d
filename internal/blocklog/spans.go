package blocklog

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"sort"
)

// Span is whole records, from a position up to another.
type Span struct{ From, To Position }

// Onward returns the span from a position on.
func Onward(from Position) Span { return Span{from, everywhere.To} }

func (s Span) has(at Position) bool { return at >= s.From && at < s.To }

func (s Span) overlap(other Span) Span { return Span{max(s.From, other.From), min(s.To, other.To)} }

// spans is a set of records that never changes. A collection may drop millions of spans, so they are
// kept in half their size, and by segment, which lets a changed set share most of its memory with the last.
type spans []segmentSpans // ascending

type segmentSpans struct {
	Span              // the segment's positions
	offsets []offsets // ascending, and apart
	bytes   int64
}

type offsets struct{ from, to uint32 }

// gatherSpans returns the set of the spans that fill gives it, and of an older set's.
func gatherSpans(older spans, fill func(add func(Span)) error) (spans, error) {
	added, all := map[uint32][]offsets{}, map[uint32]segmentSpans{}
	err := fill(func(s Span) {
		for s.From < s.To {
			number := s.From.segment()
			base, to := positionOf(number, 0), min(s.To, positionOf(number+1, 0))
			added[number], s.From = append(added[number], offsets{uint32(s.From - base), uint32(to - base)}), to
		}
	})
	for _, s := range older {
		all[s.From.segment()] = s
	}
	for number, more := range added {
		all[number] = joinSpans(number, append(more, all[number].offsets...))
		delete(added, number)
	}
	return slices.SortedFunc(maps.Values(all), func(a, b segmentSpans) int { return cmp.Compare(a.From, b.From) }), err
}

// joinSpans overwrites the list.
func joinSpans(number uint32, list []offsets) segmentSpans {
	slices.SortFunc(list, func(a, b offsets) int { return cmp.Compare(a.from, b.from) })
	joined := list[:0]
	for _, o := range list {
		if n := len(joined); n > 0 && o.from <= joined[n-1].to {
			joined[n-1].to = max(joined[n-1].to, o.to)
		} else {
			joined = append(joined, o)
		}
	}
	s := segmentSpans{Span: Span{positionOf(number, 0), positionOf(number+1, 0)}, offsets: slices.Clone(joined)}
	for _, o := range joined {
		s.bytes += int64(o.to - o.from)
	}
	return s
}

// around returns the bounds of the segments that reach into a range.
func (all spans) around(r Span) (first, end int) {
	return sort.Search(len(all), func(i int) bool { return all[i].To > r.From }), sort.Search(len(all), func(i int) bool { return all[i].From >= r.To })
}

// within yields, in order, the parts of the spans that lie in a range.
func (all spans) within(r Span) iter.Seq[Span] {
	return func(yield func(Span) bool) {
		for i, end := all.around(r); i < end; i++ {
			for _, o := range all[i].offsets {
				s := Span{max(all[i].From+Position(o.from), r.From), min(all[i].From+Position(o.to), r.To)}
				if s.From < s.To && !yield(s) {
					return
				}
			}
		}
	}
}

func (all spans) BytesIn(r Span) (n int64) {
	for i, end := all.around(r); i < end; i++ {
		if all[i].From >= r.From && all[i].To <= r.To {
			n += all[i].bytes
			continue
		}
		for s := range all[i : i+1].within(r) {
			n += int64(s.To - s.From)
		}
	}
	return n
}

// without returns the set less what lies in a range.
func (all spans) without(r Span) spans {
	first, end := all.around(r)
	rest, _ := gatherSpans(slices.Concat(all[:first], all[end:]), func(add func(Span)) error {
		for _, outside := range [...]Span{{0, r.From}, {r.To, everywhere.To}} {
			for s := range all[first:end].within(outside) {
				add(s)
			}
		}
		return nil
	})
	return rest
}

var everywhere = Span{0, ^Position(0)}
