package cluster_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/release"
)

func TestTheNodeThatIsAskedHoldsTheLabBackIfItRunsAnOlderReleaseThanItAnnounced(t *testing.T) {
	for known, behind := range map[int][]string{release.Floor: {"asked"}, release.Level: {}} {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/status" {
				_, _ = fmt.Fprintf(w, `{"node": "asked", "feature_level": 4, "known_level": %d}`, known)
			} else {
				_, _ = fmt.Fprintf(w, `{"nodes": [{"name": "asked", "feature_level": %d}, {"name": "other", "feature_level": %[1]d}]}`, release.Level)
			}
		}))
		t.Cleanup(node.Close)
		u, err := cluster.UpgradeStatus(t.Context(), client.New(node.URL, "token"))
		if err != nil || !slices.Equal(u.Behind, behind) {
			t.Errorf("through a node that knows level %d, the lab is held back by %v: %v", known, u.Behind, err)
		}
	}
}
