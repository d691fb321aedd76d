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

func TestAVoidedLogStaysOutThoughItsTimeHasExpired(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 1})
	ada, bo, log := agentOf(t, l, 0, 0), agentOf(t, l, 0, 1), filepath.Join(t.TempDir(), "log")
	must(t, os.WriteFile(log, []byte("==7==ERROR: AddressSanitizer: SEGV on unknown address 0x0\n#0 0x52 in main a.c:3\n"), 0o600))
	imported := func() (summary struct{ Claims []httpapi.Claim }) {
		must(t, json.Unmarshal(l.MustRun(ada.Client, "import", log, "--project", "p", "--json"), &summary))
		return summary
	}
	first, plain := imported().Claims[0], ada.publish(observation("it has no key"))
	administer(l, "void", "agent", ada.name, "--since", "1h", "--until", "now")
	retain(l, time.Second, "--claims", "1", "--at-least", "2s")
	eventually(t, "a later claim to expire", func() bool {
		bo.observeMany(time.Now().String(), 2)
		return bo.try("GET", "/v1/claims/"+plain.ID, nil, nil).Code == 410
	})
	same(t, "the status of the voided claim", bo.try("GET", "/v1/claims/"+first.ID, nil, nil).Code, 200)
	same(t, "claims of a second import", len(imported().Claims), 0)
}
