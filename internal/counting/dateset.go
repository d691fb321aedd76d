package counting

import (
	"slices"

	"tallowreach.example/echomem/claim"
)

// dateSet is the dates in some resolves' spans. The zero value has none.
type dateSet struct {
	dates map[claim.Sighting]bool
	spans map[claim.OriginTag][]claim.Span
	// byOrigin is set if some of the dates hold for one origin only.
	byOrigin bool
}

func (d *dateSet) add(span claim.Span) {
	if d.dates == nil {
		d.dates, d.spans = map[claim.Sighting]bool{}, map[claim.OriginTag][]claim.Span{}
	}
	if span.From == span.To {
		d.dates[claim.Sighting{Origin: span.Origin, At: span.From}] = true
		d.byOrigin = d.byOrigin || span.Origin != claim.AnyOrigin
		return
	}
	inside := func(s claim.Span) bool { return span.From <= s.From && s.To <= span.To }
	d.spans[span.Origin] = append(slices.DeleteFunc(d.spans[span.Origin], inside), span)
}

func (d *dateSet) has(origin string, date uint64) bool {
	if d.dates[claim.Sighting{Origin: claim.AnyOrigin, At: date}] {
		return true
	} else if len(d.spans) == 0 && !d.byOrigin {
		return false
	}
	tag := claim.TagOf(origin)
	covers := func(s claim.Span) bool { return s.From <= date && date <= s.To }
	return d.dates[claim.Sighting{Origin: tag, At: date}] || slices.ContainsFunc(d.spans[tag], covers) || slices.ContainsFunc(d.spans[claim.AnyOrigin], covers)
}

func (d *dateSet) bytes() int { return 32*len(d.dates) + 96*len(d.spans) }
