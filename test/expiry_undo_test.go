//go:build linux

package test

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// dropForAFullDisk starts a lab, and has it drop 100 claims of 120 once fill has left one node no room.
func dropForAFullDisk(t *testing.T, l *lab.Lab, fill func()) {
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
}

// The lab follows a full node, which waits for no grace. The nodes with room must still be able to go back, after a restart too.
func TestOneFullDiskLeavesAPolicyUndoable(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.New(t, lab.Plan{Nodes: 3})
		fill, free := l.SmallDisk(0, 48<<20)
		dropForAFullDisk(t, l, fill)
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

// The other disks fill while their nodes are down and the policy is ended. Those must not make room by deleting what it keeps again.
func TestFullDisksKeepWhatALooserPolicyWantsBack(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.New(t, lab.Plan{Nodes: 3})
		var fill, free [3]func()
		for node := range fill {
			fill[node], free[node] = l.SmallDisk(node, 48<<20)
		}
		dropForAFullDisk(t, l, fill[0])
		l.Stop(1, 2)
		free[0]()
		l.Administer(0, "retain", "--all", "--yes")
		fill[1]()
		fill[2]()
		l.Start(1, 2)
		for _, node := range []int{1, 2} {
			eventually(t, "a try at going back", func() bool {
				return regexp.MustCompile("are not all back|gone back to none").MatchString(logOf(t, l, node))
			})
			free[node]()
		}
		l.Await("whole again", func(s httpapi.Status) bool { return s.Claims == 120 }, l.All()...)
	})
}

// The nodes that hold the hidden claims have missed the undo and a later policy, and come back with no room to take any claim back.
func TestAnUndoThatLacksRoomWaitsForIt(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.New(t, lab.Plan{Nodes: 2})
		fillFirst, freeFirst := l.SmallDisk(0, 48<<20)
		fill, free := l.SmallDisk(1, 48<<20)
		dropForAFullDisk(t, l, fillFirst)
		freeFirst()
		l.Stop(1)
		l.Administer(0, "retain", "--all")
		l.Retain(history.Policy{Claims: 1000, AtLeast: time.Hour, Step: time.Second, Grace: time.Hour}, 0)
		fill()
		for range 2 {
			l.Start(1)
			l.Await("told of the undo", func(s httpapi.Status) bool { return s.Claims > 0 && s.Horizon == "" }, 1)
			l.Stop(1)
		}
		l.Start(1)
		free()
		l.Await("whole again", func(s httpapi.Status) bool { return s.Claims == 120 }, l.All()...)
		l.Stop(1)
		l.Verify(1)
	})
}

// Two nodes of three have no room to take the claims back. They must not answer without them, nor cover each other.
func TestNodesThatWaitToUndoRefuseReads(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.New(t, lab.Plan{Nodes: 3})
		var fill, free [3]func()
		for node := range fill {
			fill[node], free[node] = l.SmallDisk(node, 48<<20)
		}
		dropForAFullDisk(t, l, fill[0])
		free[0]()
		l.Stop(1, 2)
		l.Administer(0, "retain", "--all", "--yes")
		fill[1]()
		fill[2]()
		l.Start(1, 2)
		l.Await("waiting for room", func(s httpapi.Status) bool { return strings.Contains(s.Reason, "take back") && s.Connected == 1 }, 1, 2)
		for _, node := range []int{1, 2} {
			wantProblem(t, agentOf(t, l, node, 0).try(http.MethodGet, "/v1/findings", nil, nil), http.StatusServiceUnavailable)
			free[node]()
		}
		l.Await("whole again", func(s httpapi.Status) bool { return s.Claims == 120 && s.State == httpapi.Ready }, l.All()...)
	})
}

// A node follows with so little room that filling it ends no wait. The same policy again must free it.
func TestAFurtherPolicyFreesATightDisk(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.New(t, lab.Plan{Nodes: 2})
		fillFirst, _ := l.SmallDisk(0, 48<<20)
		fill, _ := l.SmallDisk(1, 48<<20)
		dropForAFullDisk(t, l, func() {
			fillFirst()
			spare := filepath.Join(l.NodeDir(1), "spare")
			must(t, os.WriteFile(spare, make([]byte, 1<<20), 0o600))
			fill()
			must(t, os.Remove(spare))
		})
		fill()
		l.Retain(history.Policy{Claims: 10, AtLeast: time.Hour, Step: time.Second, Grace: time.Hour}, 1)
		eventually(t, "room", func() bool { return strings.Contains(logOf(t, l, 1), "the store can write again") })
	})
}

// The node with room has the only copy of what the full one made the lab drop, and no peer would take that from it.
func TestANodeThatCanUndoADropIsNotDrained(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.New(t, lab.Plan{Nodes: 2})
		fill, free := l.SmallDisk(0, 48<<20)
		dropForAFullDisk(t, l, fill)
		free()
		var reply struct {
			Drained bool   `json:"drained"`
			Reason  string `json:"reason"`
		}
		agentOf(t, l, 1, 0).try(http.MethodPost, "/v1/drain", nil, &reply)
		if reply.Drained || !strings.Contains(reply.Reason, "grace") {
			t.Fatalf("within the grace, a drain gave %+v", reply)
		}
		l.Administer(1, "retain", "--all")
		l.Drain(1)
		l.Await("whole again", func(s httpapi.Status) bool { return s.Claims == 120 }, 0)
	})
}
