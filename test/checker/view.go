package checker

import (
	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

// view is what one node must and may have known during one call. While claims
// are spreading, a right answer lies between the two. In a final call they meet.
type view struct {
	*model
	*history.Event
	// covered is the time before which the reply says that it reflects every acknowledgement, or 0.
	covered history.Time
	// alsoHeld, if set, picks claims that the node is taken to hold, whatever else is known.
	alsoHeld func(*claim) bool
	// memo, if set, keeps what standing has worked out. A view that differs needs its own.
	memo *memo
}

// final is the view of any node once the audit is over.
func (m *model) final() view {
	return view{model: m, Event: &history.Event{Start: never - 1, End: never - 1, Final: true}}
}

// mustHold reports whether the node, if it answers at all, has to show c as accepted.
func (v view) mustHold(c *claim) bool {
	if v.alsoHeld != nil && v.alsoHeld(c) {
		return true
	}
	if v.Final {
		return c.held()
	}
	return !v.mayHaveExpired(c) && (c.everywhere <= v.Start || v.covers(c)) || v.ownAck(c)
}

// ownAck reports whether the node has c on its own disk, caught up or not, or has just had a peer store it.
func (v view) ownAck(c *claim) bool {
	return !v.mayHaveExpired(c) && v.ownsUpTo(c, httpapi.Stored, httpapi.Local)
}

// mayHold reports whether the node can have accepted c.
func (v view) mayHold(c *claim) bool {
	if v.Final {
		return v.mustHold(c)
	}
	return c.sent <= v.End && !c.unfounded && (len(c.acks) > 0 || c.unknown)
}

// mustKnow reports whether the node has to hold a record of the authority's.
func (v view) mustKnow(record *history.Event) bool {
	return v.Final && v.mayKnow(record) || record.Node == v.Node && record.End <= v.Start || record.End < v.covered
}

// mayKnow reports whether it can.
func (v view) mayKnow(record *history.Event) bool { return record.Start <= v.End }

// mustCount reports whether no revocation of origin had begun.
func (v view) mustCount(origin string) bool {
	r := v.revoked[origin]
	return r == nil || !v.mayKnow(r)
}

// mayCount reports whether the node can still be unaware that origin is revoked.
func (v view) mayCount(origin string) bool {
	r := v.revoked[origin]
	return r == nil || !v.mustKnow(r)
}

// span is the right answers for one number, ends included.
type span struct{ least, most int }

func (s span) has(n int) bool { return s.least <= n && n <= s.most }

func (s span) meets(other span) bool { return s.least <= other.most && other.least <= s.most }

// count is c's count. It has one value unless a revocation is spreading.
func (v view) count(c *claim) span {
	sure := c.origins - len(c.revoked)
	return span{sure + countOf(c.revoked, v.mustCount), sure + countOf(c.revoked, v.mayCount)}
}

// cited is the number of counted origins at or beneath f's counted observations and derivations.
func (v view) cited(f *finding) span {
	citing := func(holds func(*claim) bool, counts func(string) bool) []*claim {
		return where(f.claims, func(c *claim) bool { return c.states() && holds(c) && counts(c.agent) })
	}
	least, most := beneath(citing(v.mustHold, v.mustCount)...), beneath(citing(v.mayHold, v.mayCount)...)
	return span{countOf(originsOf(least), v.mustCount), countOf(originsOf(most), v.mayCount)}
}

// claimsIn is the number of f's claims, given that the node shows f.
func (v view) claimsIn(f *finding) span {
	return span{max(1, len(where(f.claims, v.mustHold))), len(where(f.claims, v.mayHold))}
}
