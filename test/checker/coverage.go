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
	case said.Connected < 1 && !slices.Contains(k.Ephemeral, e.Node) || said.Connected > said.Roster || said.SyncedAt == 0 && e.Op != history.Publish && e.Code/100 == 2:
		k.fail(Interface, e, "%d whose headers say %+v", e.Code, *said)
		return v
	case said.SyncedAt == 0:
		return v
	}
	switch moment := k.syncedAt(e, k.ClockError); {
	case moment == never:
		k.fail(Covers, e, "%d at %d/%d with synced_at %v, which is over 5 s old or yet to come",
			e.Code, said.Connected, said.Roster, history.Time(said.SyncedAt))
	case said.Full():
		v.covered = moment
	}
	return v
}

// syncedAt returns the earliest time on the recorder's clock that a reply's synced_at can mean, or never if it is out of bounds.
// A clock that was set meanwhile can have dated the reply by either setting.
func (m *model) syncedAt(e *history.Event, clockError time.Duration) history.Time {
	slack, moment := time.Millisecond+clockError, never
	for _, skew := range m.skewsOf(e.Node, e.Start.Add(-coverageLasts), e.End) {
		at := history.Time(e.Covers.SyncedAt).Add(-skew)
		if m.reading(e.Node, e.Start).Sub(at) <= coverageLasts+slack && at.Sub(m.reading(e.Node, e.End)) <= slack {
			moment = min(moment, m.whenRead(e.Node, at).Add(-slack))
		}
	}
	return moment
}

// reading returns what a node's clock reads at a time, apart from its steps.
func (m *model) reading(node string, at history.Time) history.Time {
	reads := at
	for _, e := range m.slewed[node] {
		most := max(0, at.Sub(e.Start)/history.SlewRate)
		reads = reads.Add(max(-most, min(most, e.Skew)))
	}
	return reads
}

// whenRead is the inverse of reading. Each round leaves a twelfth of the error at most.
func (m *model) whenRead(node string, reads history.Time) history.Time {
	at := reads
	for range 8 {
		at += reads - m.reading(node, at)
	}
	return at
}

// skewsOf returns every step by which the node's clock can have been wrong between two times.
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
		return a.end < v.covered && (a.stored() || a.local() && !v.lostDisk(a.holder(c), a.start, v.End))
	})
}

// blame names the promise that an answer broke, given a test of whether it fits a view. It is
// Covers if the answer would have been right but for what its headers say.
func (v view) blame(otherwise Promise, fits func(view) bool) Promise {
	v.covered, v.memo = 0, nil
	if fits(v) {
		return Covers
	}
	return otherwise
}
