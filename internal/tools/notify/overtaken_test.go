package notify

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
)

// runOn returns a run that keeps no file, and the reports that it makes.
func runOn(t *testing.T, node http.HandlerFunc) (*run, *[]Report) {
	server := httptest.NewServer(node)
	t.Cleanup(server.Close)
	reports := new([]Report)
	deliver := func(r Report) error { *reports = append(*reports, r); return nil }
	memory := snapshot{Selection: selection{MinCount: 2}, Standing: map[string]known{}, Fallen: map[string]known{}}
	return &run{Pager: Pager{Node: client.New(server.URL, "", client.RetryFor(0)), Deliver: deliver}, state: &state{snapshot: memory}, disputed: map[string]bool{}}, reports
}

func noSuchFinding(w http.ResponseWriter, r *http.Request) {
	w.Header().Set(client.ConnectedHeader, "4/4")
	http.NotFound(w, r)
}

func TestAFallHasTheHorizonOfTheDropThatMadeIt(t *testing.T) {
	t.Parallel()
	start := time.Unix(1_800_000_000, 0)
	var drops atomic.Int64
	r, reports := runOn(t, func(w http.ResponseWriter, req *http.Request) {
		if req.URL.Path == "/v1/status" {
			horizon := start.Add(time.Duration(drops.Load()) * time.Second)
			_ = json.NewEncoder(w).Encode(client.Status{Horizon: &horizon})
			return
		}
		drops.Add(1)
		noSuchFinding(w, req)
	})
	for _, id := range []string{"f", "g"} {
		r.remember(at(id, 2, 2, whole), time.Now().Add(-time.Minute))
		r.disputed[id] = true
	}
	if err := r.askAfterDisputed(t.Context()); err != nil || len(*reports) != 2 {
		t.Fatalf("%d reports: %v", len(*reports), err)
	}
	if horizon := (*reports)[1].Version.Horizon; !horizon.Equal(start.Add(2 * time.Second)) {
		t.Errorf("the fall by the second drop has a horizon %v after the start", horizon.Sub(start))
	}
}

func TestAFallWaitsForANodeThatCannotSayItsHorizonJustNow(t *testing.T) {
	t.Parallel()
	r, reports := runOn(t, func(w http.ResponseWriter, req *http.Request) {
		if req.URL.Path == "/v1/status" {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		noSuchFinding(w, req)
	})
	r.remember(at("f", 2, 2, whole), time.Now().Add(-time.Minute))
	r.disputed["f"] = true
	if err := r.askAfterDisputed(t.Context()); !client.Temporary(err) || len(*reports) != 0 {
		t.Errorf("%d reports: %v", len(*reports), err)
	}
}

// The horizon is the same throughout, as when only the far one moves, or the event is sent after the drop.
func TestARiseFromBeforeADropIsNotToldAfterItsFall(t *testing.T) {
	t.Parallel()
	horizon := time.Unix(1_800_000_000, 0)
	old, recent := horizon.Add(-time.Hour), horizon.Add(time.Hour)
	stateOf := func(id string, clocks ...time.Time) client.WatchEvent {
		e := at(id, len(clocks), len(clocks), whole)
		if e.Version = (client.Version{Steps: len(clocks), Horizon: horizon}); len(clocks) > 0 {
			e.Version.Earliest, e.Version.Latest = clocks[0], clocks[len(clocks)-1]
		}
		return e
	}
	gone, ofKin := stateOf("f"), stateOf("g", old, old)
	ofKin.Group = &client.Group{Findings: 2, Members: []string{"g", "f"}}
	for name, c := range map[string]struct {
		fall, rise, now client.WatchEvent
		paged           bool
	}{
		"it has expired":                {gone, stateOf("f", old, old), gone, false},
		"its group has expired":         {gone, ofKin, gone, false},
		"it was thinned":                {stateOf("f", recent), stateOf("f", old, recent), stateOf("f", recent), false},
		"old claims have come back":     {gone, stateOf("f", old, old), stateOf("f", old, old), true},
		"they have, and a retraction":   {gone, stateOf("f", old, old), retracted(stateOf("f", old, old, recent)), true},
		"new claims came, and are gone": {gone, stateOf("f", recent, recent), gone, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, reports := runOn(t, func(w http.ResponseWriter, req *http.Request) {
				if c.now.Claims == 0 {
					noSuchFinding(w, req)
				} else {
					answerWith(c.now)(w, req)
				}
			})
			r.remember(c.fall, time.Now())
			if err := r.take(t.Context(), Report{WatchEvent: c.rise, EventID: "1"}); err != nil {
				t.Fatal(err)
			}
			if paged := slices.ContainsFunc(*reports, func(r Report) bool { return !r.Fell }); paged != c.paged {
				t.Errorf("paged: %t", paged)
			}
		})
	}
}

func retracted(e client.WatchEvent) client.WatchEvent {
	e.Count, e.OpenCount, e.Fell = 1, 1, true
	return e
}

// The fall of a group that has expired names no members, so the pager must have noted them.
func TestAFindingThatLostTheLeadInAReplayFallsWithItsGroup(t *testing.T) {
	t.Parallel()
	old := time.Unix(1_700_000_000, 0)
	member := func(id string, steps int, fell bool) client.WatchEvent {
		e := at(id, 2, 2, whole)
		e.Fell, e.JoinedCount, e.Group = fell, 2, &client.Group{Findings: 2, Members: []string{"g", "f"}}
		e.Version = client.Version{Steps: steps, Began: old, Earliest: old, Latest: old}
		return e
	}
	var dropped atomic.Bool
	r, reports := runOn(t, func(w http.ResponseWriter, req *http.Request) {
		if dropped.Load() {
			noSuchFinding(w, req)
		} else {
			answerWith(member("f", 6, false))(w, req)
		}
	})
	r.Selection.Joined, r.Threshold.Joined, r.AfreshAt = true, true, time.Now()
	r.remember(member("f", 4, false), time.Now().Add(-time.Minute))
	take := func(events ...client.WatchEvent) {
		for _, e := range events {
			if err := r.take(t.Context(), Report{WatchEvent: e, EventID: "1"}); err != nil {
				t.Fatal(err)
			}
		}
		if err := r.askAfterDisputed(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	take(member("g", 5, false), member("f", 5, true))
	dropped.Store(true)
	take(at("g", 0, 0, whole))
	if len(*reports) != 1 || (*reports)[0].ID != "f" || !(*reports)[0].Fell {
		t.Errorf("reported %+v", *reports)
	}
}
