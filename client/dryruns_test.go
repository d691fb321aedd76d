package client_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"tallowreach.example/echomem/client"
)

func TestAPreviewWaitsForAsLongAsTheNodeWorks(t *testing.T) {
	var calls atomic.Int64
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if n := calls.Add(1); n < 4 && r.Header.Get("Prefer") != "" {
			w.WriteHeader(http.StatusServiceUnavailable)
			_, _ = fmt.Fprintf(w, `{"type": %q, "detail": "it goes on", "progress": 0.%d}`, client.ProblemInProgress, n)
		} else {
			_, _ = fmt.Fprint(w, `{"total": 7}`)
		}
	}))
	defer node.Close()
	var shares []float64
	c := client.New(node.URL, "token", client.RetryFor(0), client.OnProgress(func(share float64) { shares = append(shares, share) }))
	if falls, err := c.PreviewRevokeAgent(t.Context(), "ada"); err != nil || falls.Total != 7 || !slices.Equal(shares, []float64{0.1, 0.2, 0.3}) {
		t.Errorf("it gave %d after %v (error: %v)", falls.Total, shares, err)
	}
}
