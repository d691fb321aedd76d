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
	// listed is all their dates, and unnamed those from before their names begin.
	listed, unnamed dateSet
	named           map[claim.ShortID]struct{}
	// parents has, by their clocks, those that are closed whatever their dates.
	parents map[uint64][]claim.ShortID
}

// add takes in a resolve.
func (c *closure) add(resolve *claim.Claim) {
	if resolve.GoesByDate() {
		c.until = max(c.until, timeOf(resolve.At)|ofCode)
		return
	}
	c.fixed = max(c.fixed, resolve.FixedAt)
	namedFrom := resolve.Named.From()
	for span := range resolve.Seen.Spans {
		if c.listed.add(span); span.From < namedFrom {
			span.To = min(span.To, namedFrom-1)
			c.unnamed.add(span)
		}
	}
	if c.named == nil {
		c.named, c.parents = map[claim.ShortID]struct{}{}, map[uint64][]claim.ShortID{}
	}
	if resolve.ClosesParent() {
		parent := resolve.Parents[0]
		c.parents[parent.Clock()] = append(c.parents[parent.Clock()], parent.Short())
	}
	for id := range resolve.Named.IDs {
		c.named[id] = struct{}{}
	}
}

// holds reports whether the resolves list a claim itself. Its date is not enough: a new crash can have that of an old one.
func (c *closure) holds(of *Claim, origin string, shortID func(*Claim) claim.ShortID) bool {
	if parents := c.parents[of.Clock]; len(parents) > 0 && slices.Contains(parents, shortID(of)) {
		return true
	} else if !c.listed.has(origin, of.At) {
		return false
	} else if c.unnamed.has(origin, of.At) {
		return true
	}
	_, named := c.named[shortID(of)]
	return named
}

// closes reports whether one of a claim's times is closed. A date other than its own is that of a root, or of its run's first claim.
func (c *closure) closes(time uint64, of *Claim, origin string, shortID func(*Claim) claim.ShortID) bool {
	switch date := dateOf(time); {
	case time < c.until:
		return true
	case time&ofCode != 0 && date >= c.fixed:
		return false
	case time&ofSeveral != 0:
		return c.holds(of, origin, shortID)
	case time&ofCode != 0, date != of.At && c.listed.has(origin, date):
		return true
	}
	return c.holds(of, origin, shortID)
}

func (c *closure) bytes() int {
	return c.listed.bytes() + c.unnamed.bytes() + 24*len(c.named) + 64*len(c.parents)
}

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
		if !by.closes(time, c, origin, r.facts.ShortID) {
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

// Sightings calls list with the dates that a new resolve needs to close the claims, as far as they are dated up to until, and whose they are.
// It lists withdrawn ones too, which a void may bring back. It reports whether a live one goes by a built_at, which only the time of a fix closes.
func (r *Evaluation) Sightings(until uint64, list func(of *Claim, date uint64)) (built bool) {
	for i := range int32(len(r.states)) {
		c := &r.claims[i]
		latest, several := c.At, false
		if r.states[i].status.Live() {
			latest = 0
			r.times(i, func(time uint64) {
				date, isCode := dateOf(time), time&ofCode != 0
				built, several, latest = built || isCode, several || time&ofSeveral != 0, max(latest, date)
				if !isCode && date <= until && date != c.At {
					list(c, date)
				}
			})
		}
		goesByCode := c.BuiltAt != 0 && c.Run == 0
		// A later date is needed only by a claim with several times, or by the copies of a run of older code. For any other
		// it would hide a sighting from after the fix, once the claim that began its run is voided or revoked.
		olderCode := c.BuiltAt != 0 && c.BuiltAt < until
		mayList := c.At <= until || several || olderCode
		if c.Role == Own && !goesByCode && latest <= until && mayList {
			list(c, c.At)
		}
	}
	return built
}
