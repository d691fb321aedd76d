package node_test

import (
	"encoding/json"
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
			} else {
				r.must(err)
				if *is.Count != *was.Count {
					r.Errorf("%s counts %d, and counted %d", was.ID, *is.Count, *was.Count)
				}
			}
		}
		if gone == 0 || status.Horizon == nil {
			r.Errorf("%d claims went, at a horizon of %v", gone, status.Horizon)
		}
		stop()
		r.verify(int(status.Claims))
	})
}

func TestALabThatAReleaseCollectedKeepsItsHorizonAndPolicy(t *testing.T) {
	eachRecording(t, "collected", func(r release) {
		var was client.Status
		r.must(json.Unmarshal(r.file("status.json"), &was))
		// open starts the node, and wants its claims as they were, and 410 for the one that expired.
		open := func() (*client.Client, client.Status, func()) {
			api, stop := r.serve()
			r.sameClaims("claims.json", "")
			status, err := api.Status(r.Context())
			r.must(err)
			if _, err := api.Claim(r.Context(), strings.TrimSpace(string(r.file("expired")))); client.StatusCode(err) != http.StatusGone || status.ClaimsDigest != was.ClaimsDigest {
				r.Errorf("the expired claim gives %v, and the digest is %s", err, status.ClaimsDigest)
			}
			return api, status, stop
		}
		want := client.Retention{Claims: 4, AtLeast: 48 * time.Hour, Step: time.Second, KeepCount: 2, Grace: time.Hour}
		for _, loosen := range []bool{false, true} {
			api, status, stop := open()
			if policy, err := status.Policy.Retention(); policy != want || err != nil || !status.Horizon.Equal(*was.Horizon) {
				r.Errorf("the policy is %+v, and the horizon %v", status.Policy, status.Horizon)
			}
			if loosen {
				admin, err := cluster.NewAdmin(filepath.Join(r.lab.Dir, cluster.AuthorityFile), api)
				r.must(err)
				want.Claims++
				_, err = admin.Retain(r.Context(), want)
				r.must(err)
			}
			stop()
		}
		_, status, stop := open()
		if status.Horizon != nil {
			r.Errorf("a looser policy leaves the horizon %v", status.Horizon)
		}
		stop()
		r.verify(int(status.Claims))
	})
}
