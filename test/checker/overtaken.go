package checker

import (
	"net/http"
	"slices"
	"strings"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

// overtakenAfterRefill reports whether a publish was rightly refused for its `default_at`. Its node has been refilled since that
// time, and so cannot know of an earlier attempt. And it would have to be moved past a later claim of its agent in that finding,
// or is a resolve, which would close more than that attempt did.
func (v view) overtakenAfterRefill(c *claim) bool {
	if !c.movable || c.unfounded || !strings.Contains(v.Note, `"field":"default_at"`) || !v.refilledSince(c.at) {
		return false
	}
	if slices.ContainsFunc(c.acks, func(a ack) bool { return a.end <= v.Start && (a.stored() || !v.lostDisk(v.Node, a.start, v.End)) }) {
		return false // the node has that attempt
	}
	return c.request.Kind == httpapi.Resolve || slices.ContainsFunc(c.finding.claims, func(later *claim) bool {
		opposite := c.states() && later.request.Kind == httpapi.Retract || later.states() && c.request.Kind == httpapi.Retract
		return opposite && later.agent == c.agent && later.clock >= c.at && later.sent <= v.End && (len(later.acks) > 0 || later.unknown)
	})
}

// refilledSince reports whether the call's node has lost its disk after the last read that it answered before a time.
func (v view) refilledSince(at history.Time) bool {
	var answered history.Time
	for _, read := range v.served[v.Node] {
		if read.end < at {
			answered = max(answered, read.start)
		}
	}
	return v.lostDisk(v.Node, answered, v.End)
}

// servedRead is a read of a claim that got 200.
type servedRead struct{ start, end history.Time }

func (m *model) learnRead(e *history.Event) {
	if e.Code == http.StatusOK && viaOf(e) == "" {
		m.served[e.Node] = append(m.served[e.Node], servedRead{e.Start, e.End})
	}
}
