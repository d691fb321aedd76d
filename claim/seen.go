package claim

import (
	"cmp"
	"encoding/binary"
	"slices"
)

// A resolve lists the dates of the sightings that its node holds. The dates serve as names: a sighting with any other date
// stays open, be that earlier or later. So no two machines' clocks are compared.

// MaxSeenDates is how many dates a resolve lists one by one, and how many spans it may have for the older ones.
const MaxSeenDates = 4096

// OriginTag stands for an origin in a Span.
type OriginTag uint32

// AnyOrigin is the tag of no origin. A Span with it holds for all.
const AnyOrigin OriginTag = 0

// TagOf returns an origin's tag.
func TagOf(origin string) OriginTag {
	digest := DigestOf(origin)
	return max(1, OriginTag(binary.BigEndian.Uint32(digest[:])))
}

// Span is an origin's dates from one to another, with both ends.
type Span struct {
	Origin   OriginTag
	From, To uint64
}

func (s Span) compare(other Span) int {
	return cmp.Or(cmp.Compare(s.Origin, other.Origin), cmp.Compare(s.From, other.From))
}

// Seen is a resolve's list as it is signed: spans of spanSize bytes, in order.
type Seen string

const spanSize = 4 + 8 + 8

// Sighting is a date that a claim of some origin has, or rests on.
type Sighting struct {
	Origin OriginTag
	At     uint64
}

// span returns what lists the sighting. A date to the microsecond names it whoever signs, so a copy of a run stays closed once
// its first claim is retracted. A coarser one does not: another agent's slow clock may well read 12:00:07 too.
func (s Sighting) span() Span {
	const millisecond = 1000
	if s.At%millisecond == 0 {
		return Span{s.Origin, s.At, s.At}
	}
	return Span{AnyOrigin, s.At, s.At}
}

// SeenOf returns the list of some sightings, which it reorders. It has the latest MaxSeenDates dates, and one span for each origin's older ones.
func SeenOf(sightings []Sighting) Seen {
	slices.SortFunc(sightings, func(a, b Sighting) int { return cmp.Or(cmp.Compare(b.At, a.At), cmp.Compare(a.Origin, b.Origin)) })
	var spans []Span
	for len(sightings) > 0 {
		if span := sightings[0].span(); len(spans) == 0 || spans[len(spans)-1] != span {
			if len(spans) == MaxSeenDates {
				break
			}
			spans = append(spans, span)
		}
		sightings = sightings[1:]
	}
	spans = append(spans, joined(sightings)...)
	slices.SortFunc(spans, Span.compare)
	list := make([]byte, 0, spanSize*len(spans))
	for _, s := range spans {
		list = binary.BigEndian.AppendUint32(list, uint32(s.Origin))
		list = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(list, s.From), s.To)
	}
	return Seen(list)
}

// joined returns a span for each origin of some sightings, which are latest first. If the origins are too many, they share one.
func joined(sightings []Sighting) (spans []Span) {
	places := map[OriginTag]int{}
	for _, s := range sightings {
		if place, known := places[s.Origin]; known {
			spans[place].From = s.At
			continue
		}
		places[s.Origin], spans = len(spans), append(spans, Span{s.Origin, s.At, s.At})
	}
	if len(spans) > MaxSeenDates {
		return []Span{{AnyOrigin, sightings[len(sightings)-1].At, sightings[0].At}}
	}
	return spans
}

// Spans yields the list's.
func (s Seen) Spans(yield func(Span) bool) {
	for list := []byte(s); len(list) >= spanSize; list = list[spanSize:] {
		if !yield(Span{OriginTag(binary.BigEndian.Uint32(list)), binary.BigEndian.Uint64(list[4:]), binary.BigEndian.Uint64(list[12:])}) {
			return
		}
	}
}

func (s Seen) isValid() bool {
	if len(s)%spanSize != 0 || len(s) > 2*MaxSeenDates*spanSize {
		return false
	}
	var last *Span
	for span := range s.Spans {
		if span.From > span.To || last != nil && last.compare(span) >= 0 {
			return false
		}
		last = &span
	}
	return true
}

// GoesByDate reports whether a resolve closes all that is dated up to its At. Those from below feature level 5 do.
func (c *Claim) GoesByDate() bool { return c.FixedAt == 0 && c.Seen == "" }
