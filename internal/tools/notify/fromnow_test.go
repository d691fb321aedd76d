package notify

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
)

// A wakingNode answers no read for a while, and its clock is an hour fast until then.
type wakingNode struct {
	fakeNode
	started time.Time
	asOf    string
}

func (n *wakingNode) RoundTrip(r *http.Request) (*http.Response, error) {
	if n.started.IsZero() {
		n.started = time.Now()
	}
	w, ready := httptest.NewRecorder(), time.Since(n.started) > 10*time.Second
	switch {
	case r.URL.Path == "/healthz" && ready:
		w.Header().Set(client.TimeHeader, time.Now().Format(time.RFC3339Nano))
	case r.URL.Path == "/healthz":
		w.Header().Set(client.TimeHeader, time.Now().Add(time.Hour).Format(time.RFC3339Nano))
	case !ready:
		w.WriteHeader(http.StatusServiceUnavailable)
	default:
		if r.URL.Query().Has("as_of") {
			n.asOf = r.URL.Query().Get("as_of")
		}
		return n.fakeNode.RoundTrip(r)
	}
	return w.Result(), nil
}

func TestFromNowTakesNoTimeFromANodeThatIsNotReady(t *testing.T) {
	node := &wakingNode{fakeNode: fakeNode{name: "A"}}
	pageAt(t, client.Threshold{MinCount: 2, FromNow: true}, node, filepath.Join(t.TempDir(), "state"))
	if asOf, err := time.Parse(time.RFC3339Nano, node.asOf); err != nil || !asOf.Equal(node.started) {
		t.Errorf("it started at %v, and asked as of %q", node.started, node.asOf)
	}
}
