//go:build linux

package test

import (
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// The lab follows a full node, which waits for no grace. The nodes with room must still be able to go back, after a restart too.
func TestOneFullDiskLeavesAPolicyUndoable(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.New(t, lab.Plan{Nodes: 3})
		fill, free := l.SmallDisk(0, 48<<20)
		l.Start(l.All()...)
		l.AwaitReady(l.All()...)
		a, large := agentOf(t, l, 1, 0), observations("old", 100)
		for i := range large {
			large[i] = dated(large[i], 48*time.Hour)
			large[i].Body = strings.Repeat("x", 60_000)
		}
		a.batchAs(httpapi.Stored, large...)
		a.observeMany("young", 20)
		awaitWhole(l)
		fill()
		l.Retain(history.Policy{Claims: 10, AtLeast: time.Hour, Step: time.Second, Grace: time.Hour}, 1)
		l.Await("at the cut", func(s httpapi.Status) bool { return s.Claims == 20 && s.State == httpapi.Ready }, l.All()...)
		l.Stop(1, 2)
		l.Start(1, 2)
		l.AwaitReady(l.All()...)
		free()
		l.Administer(1, "retain", "--all")
		l.Await("whole again", func(s httpapi.Status) bool { return s.Claims == 120 }, l.All()...)
		l.Stop(1)
		l.Verify(1)
	})
}
