//go:build linux

package test

import (
	"bytes"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// strand damages the parent of a relay on node 1, which stays down while node 0 lets both expire. It returns the parent's block too.
// A new policy is then in its grace.
func strand(t *testing.T) (l *lab.Lab, parent httpapi.Block, relay httpapi.Claim) {
	l = lab.Up(t, lab.Plan{Nodes: 2})
	a := agentOf(t, l, 0, 0)
	relay = a.publish(relayOf(a.publish(observation("the parent")).ID))
	parent = a.export()[0]
	retain(l, time.Second, "--claims", "1000")
	l.AwaitAgreed(l.All()...)
	l.Stop(1)
	segments, _ := filepath.Glob(filepath.Join(l.DataDir(1), "log", "*.log"))
	content, err := os.ReadFile(segments[0])
	must(t, errors.Join(err, os.WriteFile(segments[0], bytes.ReplaceAll(content, parent.Signature[:8], []byte("damaged.")), 0o600)))
	must(t, os.RemoveAll(filepath.Join(l.DataDir(1), "index")))
	retain(l, time.Hour, "--claims", "1", "--at-least", "1s", "--now") // which lets one node of two drop, for its grace
	eventually(t, "the relay to expire", func() bool {
		a.try(http.MethodPost, "/v1/claims", observation(time.Now().String()), nil)
		return a.try(http.MethodGet, "/v1/claims/"+relay.ID, nil, nil).Code == http.StatusGone
	})
	retain(l, time.Hour, "--at-least", "0s")
	later := a.export()[0]
	l.Stop(0)
	l.Start(1)
	l.Await("the relay to be pending", func(s httpapi.Status) bool { return s.Pending+s.Stranded == 1 }, 1)
	agentOf(t, l, 1, 0).importBlocks(later) // for some seconds after a restore, nothing leaves the pool
	return l, parent, relay
}

func TestADrainDoesNotHandOverWhatDamageStrandedAndTheLabLetExpire(t *testing.T) {
	t.Parallel()
	l, _, relay := strand(t)
	drain := l.Command(l.Nodes[1].As(0), "drain", "--dir", l.NodeDir(1), "--timeout", lab.Patience.String())
	must(t, drain.Start())
	l.Start(0)
	must(t, drain.Wait())
	l.AwaitReady(0)
	same(t, "the status of the relay", codeOf(t, l, 0, relay.ID), http.StatusGone)
}

func TestWhatDamageStrandedComesBackWithItsRestoredParent(t *testing.T) {
	t.Parallel()
	l, parent, relay := strand(t)
	l.Start(0)
	l.Await("the relay to leave the pool", func(s httpapi.Status) bool { return s.Pending+s.Stranded == 0 && s.State == httpapi.Ready }, l.All()...)
	l.Administer(0, "retain", "--all")
	l.Await("the horizon to go", func(s httpapi.Status) bool { return s.Horizon == "" }, l.All()...)
	time.Sleep(2 * time.Second) // so that nothing else has the node look at its stranded records
	a := agentOf(t, l, 0, 0)
	a.importBlocks(parent)
	eventually(t, "the relay to come back", func() bool { return a.try(http.MethodGet, "/v1/claims/"+relay.ID, nil, nil).Code == http.StatusOK })
}
