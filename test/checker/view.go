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
}

// mustHold reports whether the node, if it answers at all, has to show c as accepted.
func (v view) mustHold(c *claim) bool {
	if v.Final {
		return c.held()
	}
	return c.everywhere <= v.Start || c.node == v.Node && v.owes(c, v.Start, v.End, httpapi.Stored, httpapi.Local)
}

// mayHold reports whether the node can have accepted c.
func (v view) mayHold(c *claim) bool {
	if v.Final {
		return c.held()
	}
	return c.sent <= v.End && !c.unfounded && (len(c.acks) > 0 || c.unknown)
}

// mustCount reports whether no revocation of origin had begun.
func (v view) mustCount(origin string) bool {
	r := v.revoked[origin]
	return r == nil || r.Start > v.End
}

// mayCount reports whether the node can still be unaware that origin is revoked.
func (v view) mayCount(origin string) bool {
	r := v.revoked[origin]
	return r == nil || !v.Final && (r.Node != v.Node || r.End > v.Start)
}

// span is the right answers for one number, ends included.
type span struct{ least, most int }

func (s span) has(n int) bool { return s.least <= n && n <= s.most }

// count is c's count. It has one value unless a revocation is spreading.
func (v view) count(c *claim) span {
	sure := c.origins - len(c.revoked)
	return span{sure + countOf(c.revoked, v.mustCount), sure + countOf(c.revoked, v.mayCount)}
}

// origins is the number of counted origins, where the node holds at least one
// set of claims and at most another.
func (v view) origins(least, most []*claim) span {
	return span{countOf(originsOf(least), v.mustCount), countOf(originsOf(most), v.mayCount)}
}
