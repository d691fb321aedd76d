package notify

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
)

func TestAFindingExpiresByTheTimeOfItsClaimsAndNotOfItsReport(t *testing.T) {
	t.Parallel()
	horizon := time.Now().Add(-time.Hour)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/status" {
			_ = json.NewEncoder(w).Encode(client.Status{Horizon: &horizon})
			return
		}
		w.Header().Set(client.ConnectedHeader, "2/3")
		http.NotFound(w, r)
	}))
	defer server.Close()
	s, _, err := openState(filepath.Join(t.TempDir(), "state"), selection{MinCount: 2})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = s.close() }()
	for id, lastAt := range map[string]time.Time{"old": horizon.Add(-time.Minute), "new": horizon.Add(time.Minute), "reopened": horizon.Add(-time.Minute), "undated": {}} {
		e := at(id, 2, 2, half)
		e.LastAt = lastAt
		if id == "reopened" { // by a fresh claim, which sets no last_at
			e.Version = client.Version{Steps: 4, Earliest: lastAt, Latest: time.Now()}
		}
		s.remember(e, time.Now())
	}
	if err := s.rewrite(); err != nil {
		t.Fatal(err)
	}
	var fell []string
	deliver := func(r Report) error { fell = append(fell, r.ID); return nil }
	r := &run{Pager: Pager{Node: client.New(server.URL, ""), Deliver: deliver}, state: s, disputed: map[string]bool{"old": true, "new": true, "reopened": true, "undated": true}}
	if err := r.askAfterDisputed(t.Context()); err != nil || len(fell) != 1 || fell[0] != "old" {
		t.Errorf("reported the fall of %q: %v", fell, err)
	}
}

func TestALooserPolicyExplainsWhatHadExpired(t *testing.T) {
	t.Parallel()
	now := time.Now()
	old, horizon, loosened := now.Add(-3*time.Hour), now.Add(-2*time.Hour), now.Add(-time.Hour)
	whole, thinned := client.Version{Steps: 20, Earliest: old, Latest: now}, client.Version{Steps: 7, Earliest: old, Latest: now, Loosened: loosened, LoosenedAt: now}
	if !follows(thinned, whole, false) {
		t.Error("the fall of a thinned finding waits")
	}
	whole.Loosened, whole.LoosenedAt = loosened, now
	if follows(thinned, whole, false) {
		t.Error("a fall follows a report of more claims that was made since the loosening")
	}
	if !follows(client.Version{Steps: 2, Earliest: old, Latest: old, Loosened: loosened, LoosenedAt: now}, client.Version{Horizon: horizon}, true) {
		t.Error("the rise of a finding that has come back waits")
	}

	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(client.ConnectedHeader, "2/3")
		if r.URL.Path != "/v1/status" {
			w.WriteHeader(http.StatusNotFound)
		}
		_ = json.NewEncoder(w).Encode(client.Status{Loosened: &loosened, LoosenedAt: &now})
	}))
	defer server.Close()
	r := &run{Pager: Pager{Node: client.New(server.URL, "")}, state: new(state)}
	gone, err := r.ask(t.Context(), "f")
	if err != nil || !gone.Fell || !follows(gone.Version, client.Version{Steps: 2, Earliest: old, Latest: old}, false) {
		t.Errorf("the fall of a finding that had expired whole waits: %v", err)
	}
}

func TestOneLooseningIsNotTakenForTwoAsItsTimeAdvances(t *testing.T) {
	t.Parallel()
	signed := time.Now()
	old, loosened := signed.Add(-2*time.Hour), signed.Add(-time.Hour)
	reported := client.Version{Steps: 2, Earliest: old, Latest: old, Loosened: loosened, LoosenedAt: signed}
	lacking := client.Version{Loosened: loosened.Add(time.Minute), LoosenedAt: signed}
	if follows(lacking, reported, false) {
		t.Error("a node that only lacks the claims is believed")
	}
	lacking.LoosenedAt = signed.Add(time.Minute)
	if !follows(lacking, reported, false) {
		t.Error("a fall waits after a second loosening")
	}
}

func TestNoRecordBringsBackAFindingThatHasExpired(t *testing.T) {
	t.Parallel()
	horizon := time.Now()
	gone := client.Version{Horizon: horizon}
	for at, isNews := range map[time.Time]bool{horizon.Add(-time.Minute): false, horizon.Add(time.Minute): true} {
		if follows(client.Version{Steps: 2, Earliest: at, Latest: at, Records: 1}, gone, true) != isNews {
			t.Errorf("a rise by claims from %v after the horizon is news: %t", at.Sub(horizon), !isNews)
		}
	}
}
