package checker

import (
	"net/http"
	"slices"
	"time"

	"tallowreach.example/echomem/test/history"
)

// coverageLasts is the most that a reply's synced_at may be old.
const coverageLasts = 5 * time.Second

// viewOf judges what the reply says that it covers, and returns the view to which that binds it.
func (k *checker) viewOf(e *history.Event) view {
	v := view{model: k.model, Event: e}
	said := e.Covers
	switch {
	case said == nil || e.Code == http.StatusServiceUnavailable:
		return v
	case said.Connected < 1 || said.Connected > said.Roster || said.SyncedAt == 0 && e.Op != history.Publish && e.Code/100 == 2:
		k.fail(Interface, e, "%d whose headers say %+v", e.Code, *said)
		return v
	case said.SyncedAt == 0:
		return v
	}
	// A clock that was set meanwhile can have dated the reply by either setting. The earliest reading asks least.
	slack, moment := time.Millisecond+k.ClockError, never
	for _, skew := range k.skewsOf(e.Node, e.Start.Add(-coverageLasts), e.End) {
		at := history.Time(said.SyncedAt).Add(-skew)
		if e.Start.Sub(at) <= coverageLasts+slack && at.Sub(e.End) <= slack {
			moment = min(moment, at)
		}
	}
	switch {
	case moment == never:
		k.fail(Covers, e, "%d at %d/%d with synced_at %v, which is over 5 s old or yet to come",
			e.Code, said.Connected, said.Roster, history.Time(said.SyncedAt))
	case said.Full():
		v.covered = moment.Add(-slack)
	}
	return v
}

// skewsOf returns every error that the node's clock can have had between two times.
func (m *model) skewsOf(node string, from, to history.Time) []time.Duration {
	skews := []time.Duration{0}
	for _, e := range m.skewed[node] {
		switch {
		case e.End < from:
			skews = []time.Duration{e.Skew}
		case e.Start <= to:
			skews = append(skews, e.Skew)
		}
	}
	return skews
}

// covers reports whether the reply says that it reflects c: it speaks for the whole lab, as of a
// time after c was acknowledged. A 202 is excused once its only disk is lost, and a 201 never.
func (v view) covers(c *claim) bool {
	return slices.ContainsFunc(c.acks, func(a ack) bool {
		return a.end < v.covered && (a.stored() || a.local() && !v.lostDisk(c.node, a.start, v.End))
	})
}

// blame names the promise that an answer broke, given a test of whether it fits a view. It is
// Covers if the answer would have been right but for what its headers say.
func (v view) blame(otherwise Promise, fits func(view) bool) Promise {
	if v.covered = 0; fits(v) {
		return Covers
	}
	return otherwise
}
