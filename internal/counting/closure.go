package counting

import (
	"cmp"
	"slices"

	"tallowreach.example/echomem/claim"
)

// What a resolve is held against is a claim's times. Each is a date shifted left by timeFlags, so times sort as dates do.
const (
	// ofSeveral marks the newest of several different times, of which some are no built_at. To have seen the newest says nothing of those.
	ofSeveral = 1 << iota
	// ofCode marks a built_at. It sorts after the same date without it, since code of a resolve's very time is the fix.
	ofCode
	timeFlags = iota
)

func timeOf(date uint64) uint64 { return date << timeFlags }
func dateOf(time uint64) uint64 { return time >> timeFlags }

// Tested returns an observation's time: that of its code, or else its own.
func (c *SignerTable) Tested(observation *Claim) uint64 {
	if observation.BuiltAt == 0 {
		return timeOf(observation.At)
	} else if c.FormerRules() {
		return timeOf(observation.BuiltAt)
	}
	return timeOf(observation.BuiltAt) | ofCode
}

// Newest returns the time of two sets of roots together. That of no root is 0.
func Newest(a, b uint64) uint64 {
	if a == 0 || b == 0 || a == b {
		return max(a, b)
	} else if a&b&ofCode != 0 {
		return max(a, b) | (a|b)&ofSeveral
	}
	return max(a, b) | ofSeveral
}

// closure is what some resolves close together. The zero value closes nothing.
type closure struct {
	// until is the least time that is later than those which go by their dates, and fixed the latest FixedAt.
	until, fixed uint64
	dates        map[claim.Sighting]bool
	spans        map[claim.OriginTag][]claim.Span
	// byOrigin is set if some of the dates hold for one origin only.
	byOrigin bool
}

// add takes in a resolve.
func (c *closure) add(resolve *claim.Claim) {
	if resolve.GoesByDate() {
		c.until = max(c.until, timeOf(resolve.At)|ofCode)
		return
	}
	if c.dates == nil {
		c.dates, c.spans = map[claim.Sighting]bool{}, map[claim.OriginTag][]claim.Span{}
	}
	c.fixed = max(c.fixed, resolve.FixedAt)
	for span := range resolve.Seen.Spans {
		if span.From == span.To {
			c.dates[claim.Sighting{Origin: span.Origin, At: span.From}] = true
			c.byOrigin = c.byOrigin || span.Origin != claim.AnyOrigin
			continue
		}
		inside := func(s claim.Span) bool { return span.From <= s.From && s.To <= span.To }
		c.spans[span.Origin] = append(slices.DeleteFunc(c.spans[span.Origin], inside), span)
	}
}

func (c *closure) lists(origin string, date uint64) bool {
	if c.dates[claim.Sighting{Origin: claim.AnyOrigin, At: date}] {
		return true
	} else if len(c.spans) == 0 && !c.byOrigin {
		return false
	}
	tag := claim.TagOf(origin)
	covers := func(s claim.Span) bool { return s.From <= date && date <= s.To }
	return c.dates[claim.Sighting{Origin: tag, At: date}] || slices.ContainsFunc(c.spans[tag], covers) || slices.ContainsFunc(c.spans[claim.AnyOrigin], covers)
}

// closes reports whether one of a claim's times is closed.
func (c *closure) closes(time uint64, of *Claim, origin string) bool {
	switch {
	case time < c.until:
		return true
	case time&ofCode != 0 && dateOf(time) >= c.fixed:
		return false
	case time&ofSeveral != 0:
		return c.lists(origin, of.At)
	}
	return time&ofCode != 0 || c.lists(origin, dateOf(time)) || c.lists(origin, of.At)
}

func (c *closure) bytes() int { return 32*len(c.dates) + 96*len(c.spans) }

// times yields those of a live claim: of its roots with no run together, and of each other root's act and report.
func (r *Evaluation) times(i int32, yield func(time uint64)) {
	b := r.basisOf(i)
	if b.newest != 0 || len(b.uses) == 0 {
		yield(b.newest)
	}
	for _, u := range b.uses {
		yield(r.byNumber[r.actOf(u.Label)].time())
		yield(r.byNumber[cmp.Or(u.Report, u.Run)].time())
	}
}

// openTimes returns how many of a live claim's times some resolves leave open. With none, the claim is closed.
func (r *Evaluation) openTimes(i int32, by *closure) (open int) {
	c := &r.claims[i]
	origin := r.signerTable.Name(c.Enrolment)
	r.times(i, func(time uint64) {
		if !by.closes(time, c, origin) {
			open++
		}
	})
	return open
}

// closureOf returns that of some resolves.
func (r *Evaluation) closureOf(resolves []int32) (c closure) {
	for _, i := range resolves {
		c.add(r.facts.Signed(&r.claims[i]))
	}
	return c
}

// Sightings calls list with the dates that a new resolve needs to close the claims, as far as they are dated up to until.
// It lists withdrawn ones too, which a void may bring back. It reports whether a live one goes by a built_at, which only the time of a fix closes.
func (r *Evaluation) Sightings(until uint64, list func(enrolment uint32, date uint64)) (built bool) {
	for i := range int32(len(r.states)) {
		c := &r.claims[i]
		latest := c.At
		if r.states[i].status.Live() {
			latest = 0
			r.times(i, func(time uint64) {
				date, isCode := dateOf(time), time&ofCode != 0
				built, latest = built || isCode, max(latest, date)
				if !isCode && date <= until && date != c.At {
					list(c.Enrolment, date)
				}
			})
		}
		goesByCode := c.BuiltAt != 0 && c.Run == 0
		if c.Role == Own && !goesByCode && latest <= until {
			list(c.Enrolment, c.At)
		}
	}
	return built
}
