//go:build linux

package test

import (
	"testing"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// The node on which it was signed is running, and knows nothing of it.
func TestAnImportedPendingBlockGetsASecondCopy(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 2})
	a := agentOf(t, l, 0, 0)
	relay := a.publish(relayOf(a.publish(observation("s")).ID))
	block := get[httpapi.Block](a, "/v1/claims/"+relay.ID+"/block")
	l.Kill(0, 1)
	l.Wipe(0)
	l.Wipe(1)
	l.Start(0, 1)
	l.Found(0, "--again")
	l.AwaitReady(0, 1)
	same(t, "the block", agentOf(t, l, 1, 0).importBlocks(block)[relay.ID], httpapi.Pending)
	for range 3 { // the import offers one, and a wiped node asks for one
		l.Await("a second copy", func(s httpapi.Status) bool { return s.Pending == 1 }, 0)
		l.Kill(1)
		l.MustRun(a.Client, "pending", "purge", "--dir", l.NodeDir(0), "--agent", a.name)
		l.Start(1)
	}
}
