package node_test

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/node"
)

// This opens what testdata/record-packed.sh recorded, with its index and then without.
func TestAReleasedPackedStoreOpensWhole(t *testing.T) {
	eachRecording(t, "packed", func(r release) {
		var was client.Status
		r.must(json.Unmarshal(r.file("status.json"), &was))
		policy, err := was.Policy.Retention()
		r.must(err)
		for range 2 {
			api, stop := r.serve()
			held := r.sameClaims("claims.json", "")
			r.sameClaims("pending.json", "&status=pending")
			r.sameList("findings", "findings.json", "")
			status, err := api.Status(r.Context())
			r.must(err)
			if now, err := status.Policy.Retention(); now != policy || err != nil || status.Horizon.Before(*was.Horizon) || status.ClaimsDigest != was.ClaimsDigest {
				r.Errorf("the policy is %+v, the horizon %v, and the digest %s", status.Policy, status.Horizon, status.ClaimsDigest)
			}
			if _, err := api.Claim(r.Context(), strings.TrimSpace(string(r.file("expired")))); client.StatusCode(err) != http.StatusGone {
				r.Errorf("the expired claim gives %v", err)
			}
			stop()
			report, err := node.Verify(r.Context(), r.nodeDir(), slog.New(slog.DiscardHandler), nil)
			if err != nil || len(report.Problems) > 0 || report.Claims != uint64(held) || report.Pending != 1 {
				r.Errorf("verify gave %+v and %v", report, err)
			}
			r.must(os.RemoveAll(filepath.Join(r.nodeDir(), node.DataDir, "index")))
		}
	})
}
