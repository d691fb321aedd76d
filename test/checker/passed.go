package checker

import (
	"cmp"
	"slices"
	"time"

	"tallowreach.example/echomem/test/history"
)

// A node that is filling passes calls to a peer, and says so. What it then acknowledges is on that peer's disk, and not on its own.
// But for a minute, if it keeps running, all its reads must reflect what it has acknowledged, whoever answers them.

const remembersFor = time.Minute

// viaOf names the peer that answered a call for its node, if any did.
func viaOf(e *history.Event) string {
	if e.Covers == nil {
		return ""
	}
	return e.Covers.Via
}

// answerer names the node whose store gave an answer.
func (v view) answerer() string { return cmp.Or(viaOf(v.Event), v.Node) }

// holder names the node whose disk an acknowledgement of c speaks for.
func (a ack) holder(c *claim) string { return cmp.Or(a.via, c.node) }

// isKept is owes for whichever node flushed c.
func (m *model) isKept(c *claim, start, end history.Time, statuses ...string) bool {
	return slices.ContainsFunc(c.acks, func(a ack) bool {
		return a.end <= start && slices.Contains(statuses, a.status) && !m.lostDisk(a.holder(c), a.start, end)
	})
}

// ownsUpTo reports whether a call has to reflect c, since its own node gave one of the statuses for that.
func (v view) ownsUpTo(c *claim, statuses ...string) bool {
	passed := viaOf(v.Event) != ""
	switch {
	case c.node != v.Node:
		return false
	case !passed && v.owes(c, v.Start, v.End, statuses...):
		return true
	case !passed && (!v.Op.IsCall() || v.Op == history.Publish): // its own store may have c as pending
		return false
	}
	return slices.ContainsFunc(c.acks, func(a ack) bool {
		return a.end <= v.Start && v.End.Sub(a.start) < remembersFor && slices.Contains(statuses, a.status) && !v.hasEnded(v.Node, a.start, v.End)
	})
}

// hasEnded reports whether a node's process can have ended between two times.
func (m *model) hasEnded(node string, from, to history.Time) bool {
	return m.lostDisk(node, from, to) || slices.ContainsFunc(m.ended[node], func(e *history.Event) bool { return e.End >= from && e.Start <= to })
}

// judgePassed judges what only a passed call can get wrong, and counts the kinds that were met.
func (k *checker) judgePassed(e *history.Event) {
	switch via := viaOf(e); {
	case via == "":
	case via == e.Node || slices.Contains(k.Ephemeral, via):
		k.fail(Interface, e, "passed to %s, which is no other permanent node", via)
	case e.Final:
		k.fail(Converges, e, "passed to %s, after every node was ready", via)
	case e.Code/100 == 2 && e.Op == history.Publish:
		k.count("passed " + e.Request.Kind)
	case e.Code/100 == 2:
		k.count("passed read")
	}
}
