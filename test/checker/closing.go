package checker

import (
	"slices"
	"strings"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

// From feature level 5 on, a resolve closes only what its node held. With an `at`, it closes only what is dated up to that,
// and also any code from before it. It must close what its node surely held. If the audit has its block, it closes just what that lists.
// A claim's own date is listed for it only if the block names the claim too.

const (
	listingLevel, listingVersion = 5, 8
	// mostListed is how many dates a block lists one by one. Older ones are in spans, which the history leaves out.
	mostListed = 4096
	nameDigits = 16
)

func listsSightings(e *history.Event) bool {
	return e != nil && slices.ContainsFunc(e.Statuses, func(s httpapi.Status) bool { return s.FeatureLevel >= listingLevel })
}

// closer is a resolve, as it bears on one finding or group.
type closer struct {
	*claim
	// mayGoByDate and mayList are both set in a lab whose level was raised.
	mayGoByDate, mayList bool
	// signing is its node's view while it may have signed it, and reached the findings that were then surely joined with its own.
	signing view
	reached []*finding
}

func (v view) closersOf(resolves []*claim) (closers []closer) {
	for _, c := range resolves {
		signed := never - 1
		if len(c.acks) > 0 {
			signed = c.acks[0].end
		}
		signing := view{model: v.model, Event: &history.Event{Node: c.node, Start: c.sent, End: signed}}
		if v.mayBeRecovering(c.node, c.sent, signed) {
			signing.Start = 0
		}
		lists := listsSightings(v.began) || v.blocks[c.id].Version >= listingVersion
		closers = append(closers, closer{c, !lists, lists || listsSightings(v.agreement), signing, v.members(c.finding, signing.mustJoin)})
	}
	return closers
}

// mayBeRecovering reports whether a node may still have lacked what a lost disk or a power cut took. A read that it served shows that it did not.
func (m *model) mayBeRecovering(node string, from, to history.Time) bool {
	unmended := func(loss *history.Event) bool {
		served := func(read servedRead) bool { return read.start >= loss.End && read.end <= from }
		return loss.Start <= to && !slices.ContainsFunc(m.served[node], served)
	}
	cutPower := func(e *history.Event) bool { return strings.HasPrefix(e.Note, "cut the power") && unmended(e) }
	return slices.ContainsFunc(m.diskLost[node], unmended) || slices.ContainsFunc(m.faults, cutPower)
}

func hasBuild(c *claim) bool {
	return slices.ContainsFunc(c.roots, func(root *claim) bool { return root.request.BuiltAt != "" })
}

// mayGoByBuild reports whether a root's time in f can be a built_at: its own, or that of the first claim of its run.
func mayGoByBuild(f *finding, root *claim) bool {
	if root.request.Run == "" {
		return root.request.BuiltAt != ""
	}
	return slices.ContainsFunc(f.claims, hasBuild) || slices.ContainsFunc(root.finding.claims, hasBuild)
}

// mayClose reports whether the resolve can close a root, which has a time in f.
func (r closer) mayClose(f *finding, root *claim, late span) bool {
	before := late.least <= int(r.at)
	switch {
	case r.mayGoByDate && before:
		return true
	case !r.mayList:
		return false
	case !before && !r.movable:
		isLateRun := func(c *claim) bool { return r.mayListLateRun(c, late) }
		return root.request.Run != "" && (slices.ContainsFunc(f.claims, isLateRun) || slices.ContainsFunc(asOne(r.group()).claims, isLateRun))
	case !r.movable && mayGoByBuild(f, root):
		return true
	case root.request.Run == "":
		return r.signing.mayHold(root)
	}
	heldARun := slices.ContainsFunc(f.claims, func(c *claim) bool { return len(c.runs) > 0 && r.signing.mayHold(c) })
	return heldARun || slices.ContainsFunc(r.group(), func(member *finding) bool { return r.mayListRunIn(member, late) })
}

// group returns the resolve's finding, and those that can have been joined with it when it was signed. It lists dates for them all,
// and a later conclusion can bring such a time into a finding that had no run then.
func (r closer) group() []*finding { return r.signing.members(r.finding, r.signing.mayJoin) }

// mayListRunIn reports whether the resolve can have listed, for a finding, the date or the time of a root with a run, within some bounds.
func (r closer) mayListRunIn(f *finding, late span) bool {
	s := r.signing.standing(f)
	acts, d := r.signing.actsOf(f), r.signing.datesOf(f, s)
	byDate := func(root *claim) bool { return root.request.Run != "" && late.has(int(root.at)) }
	byTime := func(root *claim) bool {
		return root.request.Run != "" && slices.ContainsFunc(d.boundsOf(root, acts), late.meets)
	}
	return slices.ContainsFunc(f.claims, func(c *claim) bool {
		return r.signing.mayHold(c) && (slices.ContainsFunc(c.roots, byDate) || slices.ContainsFunc(s.grounds[c].may, byTime))
	})
}

// mayListLateRun reports whether c is a run of older code, with a date after the fix that is within some bounds. The resolve
// lists that date, since the run has it once c is retracted. So a copy of the run stays closed.
func (r closer) mayListLateRun(c *claim, late span) bool {
	olderCode := c.request.Run != "" && c.request.BuiltAt != "" && c.tested() <= r.at
	return olderCode && late.least <= int(c.at) && int(c.at) <= late.most && r.signing.mayHold(c)
}

// mayListWithin reports whether the resolve can list a date within some bounds.
func (r closer) mayListWithin(time span) bool {
	b := r.signing.blocks[r.id]
	if b.Version < listingVersion || len(b.Seen) >= mostListed {
		return true
	}
	i, _ := slices.BinarySearch(b.Seen, history.Time(time.least))
	return i < len(b.Seen) && int(b.Seen[i]) <= time.most
}

// names reports whether its block, if the audit has that, lets c be closed by its own date.
func (r closer) names(c *claim) bool {
	return r.hasNameOf(c) || c.at < r.signing.blocks[r.id].NamedFrom
}

func (r closer) hasNameOf(c *claim) bool {
	_, hash, _ := strings.Cut(c.id, "-")
	_, named := slices.BinarySearch(r.signing.blocks[r.id].Named, hash[:min(len(hash), nameDigits)])
	return named
}

// mayListIt reports whether the resolve can list c's own date for it.
func (r closer) mayListIt(c *claim) bool {
	unknown := r.signing.blocks[r.id].Version < listingVersion || c.id == ""
	return r.closesByID(c) || (unknown || r.names(c)) && r.mayListWithin(span{int(c.at), int(c.at)})
}

// closesByID reports whether c is the resolve's parent, and its block names c and begins its names at c's clock.
func (r closer) closesByID(c *claim) bool {
	return r.hasNameOf(c) && r.parents[0] == c && r.signing.blocks[r.id].NamedFrom == c.clock
}

// kindsOf reports whether a time in f can be a built_at, and whether it can be an observation's date.
func (m *model) kindsOf(f *finding, root *claim, time span) (code, date bool) {
	if root.request.Run == "" {
		return root.request.BuiltAt != "", root.request.BuiltAt == ""
	} else if time.least != time.most {
		return mayGoByBuild(f, root), true
	}
	code = m.builds[history.Time(time.most)]
	return code, !code || m.dates[history.Time(time.most)]
}

// mayCloseTime reports whether its block can close one of the times that c has from a root.
func (r closer) mayCloseTime(f *finding, c, root *claim, time span) bool {
	code, date := r.signing.kindsOf(f, root, time)
	olderCode := code && !r.movable && time.least <= int(r.at)
	isOwn := time == span{int(c.at), int(c.at)}
	listed := date && (!isOwn && r.mayListWithin(time) || r.mayListIt(c))
	return r.mayGoByDate || olderCode || listed
}

// blockClosesTime reports whether its block surely does. several says that c may have several times with no run.
func (r closer) blockClosesTime(f *finding, c, root *claim, time span, several bool) bool {
	code, date := r.signing.kindsOf(f, root, time)
	olderCode := !r.mayGoByDate && !r.movable && time.most <= int(r.at)
	named := !several
	if root.request.Run != "" {
		named = isForAllOrigins(time.most)
	}
	listed := r.lists(c, c.at) || named && time.least == time.most && r.lists(c, history.Time(time.most))
	return (!code || olderCode) && (!date || listed)
}

// isForAllOrigins reports whether a listed date closes any origin's claim. One in whole milliseconds is listed for its own.
func isForAllOrigins(date int) bool { return date%1000 != 0 }

// mustClose reports whether it has to, as a root of c. One with a run has several times.
func (r closer) mustClose(f *finding, c, root *claim, late span, times []span) bool {
	before := late.most <= int(r.at)
	switch {
	case r.mayGoByDate && !before:
		return false
	case !r.mayList:
		return true
	case root.request.Run == "" && root.request.BuiltAt != "":
		return before && !r.movable
	case len(times) > 0 && !slices.ContainsFunc(times, func(time span) bool { return !r.mustCloseTime(f, c, time) }):
		return true
	case root.request.Run == "" && len(c.roots) == 1 && r.lists(c, root.at):
		return true
	case !r.mustHaveSeen(c):
		return false
	case r.movable:
		return !mayGoByBuild(f, root)
	}
	return before && c.clock <= r.at
}

// lists reports whether its block lists a date for c.
func (r closer) lists(c *claim, date history.Time) bool {
	_, listed := slices.BinarySearch(r.signing.blocks[r.id].Seen, date)
	return listed && (date != c.at || r.names(c)) || date == c.at && r.closesByID(c)
}

// mustHaveSeen goes by the block alone if the node may have lacked the resolve's parent, and so not known its finding.
func (r closer) mustHaveSeen(c *claim) bool {
	if r.lists(c, c.at) {
		return true
	}
	reached := c.finding == r.finding || slices.Contains(r.reached, c.finding)
	return reached && r.signing.mustHold(c) && r.signing.mustHold(r.parents[0])
}

// mustCloseTime reports whether a run's time is surely that of older code, or the date of an observation that the resolve lists.
func (r closer) mustCloseTime(f *finding, of *claim, time span) bool {
	if time.least != time.most {
		return false
	}
	forAll := isForAllOrigins(time.most)
	if forAll && r.lists(of, history.Time(time.most)) {
		return true
	}
	return slices.ContainsFunc(f.claims, func(c *claim) bool {
		switch {
		case c.request.Run == "" || int(c.tested()) != time.most:
			return false
		case c.request.BuiltAt != "":
			return !r.movable && c.tested() <= r.at
		}
		return (forAll || c.agent == of.agent) && r.mustHaveSeen(c) && (c.at != of.at || r.mustHaveSeen(of)) && (r.movable || c.clock <= r.at)
	})
}

// mayNeedItsFix reports whether c is a resolve with no `at`, of a finding or a group that may have a built_at.
func (v view) mayNeedItsFix(c *claim) bool {
	built := func(f *finding) bool {
		return slices.ContainsFunc(f.claims, func(c *claim) bool {
			return v.mayHold(c) && slices.ContainsFunc(c.roots, func(root *claim) bool { return mayGoByBuild(f, root) })
		})
	}
	return c.movable && c.resolves() && (built(c.finding) || slices.ContainsFunc(v.members(c.finding, v.mayJoin), built))
}
