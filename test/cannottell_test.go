//go:build linux

package test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// A lab whose expired claim was of another log holds the very same, and there the import must count.
func TestAVoidedLogCountsOnceItsClaimHasExpiredUntilItIsRetracted(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 1})
	ada, bo, log := agentOf(t, l, 0, 0), agentOf(t, l, 0, 1), filepath.Join(t.TempDir(), "log")
	must(t, os.WriteFile(log, []byte("==7==ERROR: AddressSanitizer: SEGV on unknown address 0x0\n#0 0x52 in main a.c:3\n"), 0o600))
	imported := func() (summary struct{ Claims []httpapi.Claim }) {
		must(t, json.Unmarshal(l.MustRun(ada.Client, "import", log, "--project", "p", "--json"), &summary))
		return summary
	}
	expire := func(id string) {
		eventually(t, "a claim to expire", func() bool {
			bo.observeMany(time.Now().String(), 2)
			return bo.try("GET", "/v1/claims/"+id, nil, nil).Code == 410
		})
	}
	first := imported().Claims[0]
	administer(l, "void", "agent", ada.name, "--since", "1h", "--until", "now")
	same(t, "claims of an import while the voided one is held", len(imported().Claims), 0)
	retain(l, time.Second, "--claims", "1", "--at-least", "2s")
	expire(first.ID)
	second := imported().Claims[0]
	same(t, "whether it stands once that has gone", *second.Stands, true)

	ada.publish(httpapi.Request{Kind: httpapi.Retract, Parents: []string{second.ID}})
	expire(bo.publish(observation("later")).ID)
	same(t, "claims of an import long after a retraction", len(imported().Claims), 0)
}
