package node_test

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
)

func TestAReleasedStoreIsCollected(t *testing.T) {
	eachRelease(t, func(r release) {
		api, stop := r.serve()
		before, err := api.Claims(r.Context(), client.ClaimQuery{Limit: 1000})
		r.must(err)
		r.call(http.MethodPost, "/v1/claims", r.file("late.json"))
		root, err := api.Publish(r.Context(), client.Request{Kind: client.Relay, Parents: []string{before.Claims[0].ID}})
		r.must(err)
		admin, err := cluster.NewAdmin(filepath.Join(r.lab.Dir, cluster.AuthorityFile), api)
		r.must(err)
		status, err := api.Status(r.Context())
		r.must(err)
		held := status.Claims
		_, err = admin.Retain(r.Context(), client.Retention{Claims: 1, Step: time.Second, KeepCount: 2})
		r.must(err)
		// The horizon moves a moment before the claims go, so that none is ever missing without a reason.
		for deadline := time.Now().Add(time.Minute); status.Claims == held && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
			status, err = api.Status(r.Context())
			r.must(err)
		}
		gone := 0
		for _, was := range before.Claims {
			is, err := api.Claim(r.Context(), was.ID)
			if client.StatusCode(err) == http.StatusGone && !strings.Contains(root.Source+root.Parents[0], was.ID) {
				gone++
			} else if r.must(err); *is.Count != *was.Count {
				r.Errorf("%s counts %d, and counted %d", was.ID, *is.Count, *was.Count)
			}
		}
		if gone == 0 || status.Horizon == nil {
			r.Errorf("%d claims went, at a horizon of %v", gone, status.Horizon)
		}
		stop()
		r.verify(int(status.Claims))
	})
}
