//go:build linux

package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
	"tallowreach.example/echomem/test/lengthy"
)

// withATotal keeps about four seconds of a load in all, so that most faults outlast the far horizon too.
func withATotal(p *history.Policy) {
	p.Claims = p.Claims * 2 / 5
	p.Total, p.Witnesses, p.Reach = 2*p.Claims, 2, true
}

func TestATotalThroughFaults(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for name, faults := range map[string][]lab.Fault{"crashes": lab.Crashes, "splits": lab.Splits} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lab.Isolate(t, func() {
				l := lab.Up(t, lab.Plan{Nodes: sized(6, 12), Binary: lab.SkewableBinary(t)})
				run := retainWith(t, l, withATotal)
				l.Inflict(*seed, *rounds, faults)
				run.checkExpiry()
			})
		})
	}
}

// The retraction names only the second log's claim, so the first stays for its key alone.
func TestARetractedImportStaysOutAfterExpiry(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{"with no total": nil, "with a total": {"--total", "2", "--reach"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l, dir := lab.Up(t, lab.Plan{Nodes: 1}), t.TempDir()
			ada, bo := agentOf(t, l, 0, 0), agentOf(t, l, 0, 1)
			imported := func(process int) (summary struct{ Claims []httpapi.Claim }) {
				log := filepath.Join(dir, fmt.Sprint(process))
				must(t, os.WriteFile(log, fmt.Appendf(nil, "==%d==ERROR: AddressSanitizer: SEGV on unknown address 0x0\n#0 0x52 in main a.c:3\n", process), 0o600))
				must(t, json.Unmarshal(l.MustRun(ada.Client, "import", log, "--project", "p", "--json"), &summary))
				return summary
			}
			first, second := imported(7).Claims[0], imported(8).Claims[0]
			ada.publish(httpapi.Request{Kind: httpapi.Retract, Parents: []string{second.ID}})
			later := bo.publish(observation("later"))
			retain(l, time.Second, append([]string{"--claims", "1", "--at-least", "2s"}, flags...)...)
			eventually(t, "a later claim to expire", func() bool {
				bo.observeMany(time.Now().String(), 2)
				return bo.try("GET", "/v1/claims/"+later.ID, nil, nil).Code == http.StatusGone
			})
			same(t, "claims of imports long after a retraction", len(imported(7).Claims)+len(imported(8).Claims), 0)
			same(t, "the count", get[httpapi.Finding](bo, "/v1/findings/"+first.Finding).Count, 0)
		})
	}
}

// A looser policy takes the horizons back, as clocks that are put back do.
func TestASightingReopensABugOnceTheFarHorizonHasGoneBack(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 1})
	ada, bo := agentOf(t, l, 0, 0), agentOf(t, l, 0, 1)
	regression := observation("crash")
	regression.At = time.Now().Add(-time.Minute).Format(time.RFC3339Nano)
	retain(l, time.Second, "--claims", "1", "--at-least", "2s", "--total", "2")
	eventually(t, "a far horizon", func() bool {
		subject := time.Now().String()
		ada.observeMany(subject, 2)
		bo.observeMany(subject, 2)
		far, _ := time.Parse(time.RFC3339Nano, get[httpapi.Status](bo, "/v1/status").FarHorizon)
		return time.Since(far) < time.Minute
	})
	seen := ada.publish(observation("crash"))
	ada.publish(httpapi.Request{Kind: httpapi.Resolve, Parents: []string{seen.ID}})
	retain(l, time.Second, "--claims", "1", "--at-least", "1h")
	eventually(t, "the horizon to go back", func() bool { return bo.try("POST", "/v1/claims", regression, nil).Code/100 == 2 })
	same(t, "the open count", *get[httpapi.Finding](bo, "/v1/findings/"+seen.Finding).OpenCount, 1)
}
