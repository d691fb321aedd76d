//go:build linux

package test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// withOneFullDisk starts a lab of three that holds 100 old claims and 20 young ones, and leaves the first node no room.
func withOneFullDisk(t *testing.T) (l *lab.Lab, free func()) {
	l = lab.New(t, lab.Plan{Nodes: 3})
	fill, free := l.SmallDisk(0, 48<<20)
	l.Start(l.All()...)
	l.AwaitReady(l.All()...)
	a, large := agentOf(t, l, 1, 0), observations("old", 100)
	for i := range large {
		large[i] = dated(large[i], 48*time.Hour)
		large[i].Body = largeBody()
	}
	a.batchAs(httpapi.Stored, large...)
	a.observeMany("young", 20)
	awaitWhole(l)
	fill()
	// The node may have been packing a file, and so gives some room back.
	eventually(t, "a disk that stays full", func() bool {
		fill()
		return get[object](agentOf(t, l, 0, 0), "/v1/status")["disk_full"] == true
	})
	return l, free
}

// awaitFull waits until a node has heard that so many disks are full.
func awaitFull(a agent, disks int) {
	a.t.Helper()
	eventually(a.t, "word of the full disks", func() bool {
		full := 0
		for _, node := range get[struct{ Nodes []map[string]any }](a, "/v1/roster?health=true").Nodes {
			if node["disk_full"] == true {
				full++
			}
		}
		return full == disks
	})
}

func awaitClaims(l *lab.Lab, claims int) {
	l.Await(fmt.Sprint("ready, with ", claims, " claims"), func(s httpapi.Status) bool { return s.Claims == claims && s.State == httpapi.Ready }, l.All()...)
}

// wantClaimsFor wants no node to drop anything for a while.
func wantClaimsFor(t *testing.T, l *lab.Lab, d time.Duration, claims int) {
	t.Helper()
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		for node, s := range l.Statuses(0, l.All()...) {
			if s.Claims != claims {
				t.Fatalf("within the grace node %d holds %d claims of %d", node, s.Claims, claims)
			}
		}
	}
}

func TestAFullDiskShortensNoGrace(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l, free := withOneFullDisk(t)
		retain(l, time.Hour, "--claims", "10")
		wantClaimsFor(t, l, 3*time.Second, 120)
		free()
		l.Administer(1, "retain", "--all")
		awaitClaims(l, 120)
	})
}

// The lab once stopped until the grace was over, and a node that had restarted since could not be drained.
func TestNowFreesAFullDiskForGood(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l, _ := withOneFullDisk(t)
		awaitFull(agentOf(t, l, 1, 0), 1)
		said := string(l.Administer(1, "retain", "--claims", "10", "--step", "1s", "--yes"))
		if !strings.Contains(said, "full on "+l.Nodes[0].Name+",") || !strings.Contains(said, "--now") {
			t.Errorf("retain said: %s", said)
		}
		l.Administer(1, "retain", "--now")
		awaitClaims(l, 20)
		awaitFull(agentOf(t, l, 1, 0), 0)
		for node := range l.Nodes {
			agentOf(t, l, node, 0).publish(observation(fmt.Sprint("after ", node)))
		}
		awaitClaims(l, 23)
		l.Administer(1, "retain", "--claims", "1", "--at-least", "0s", "--yes")
		wantClaimsFor(t, l, 3*time.Second, 23)
		l.Stop(2)
		l.Start(2)
		l.Await("listening", listening, 2)
		l.Drain(2)
	})
}

// Neither grace once took effect, if it came while dropped claims were hidden.
func TestAShorterGraceEndsAWaitThatBeganUnderALongOne(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l, _ := withOneFullDisk(t)
		retain(l, time.Hour, "--claims", "10")
		time.Sleep(2 * time.Second)
		retain(l, 24*time.Hour)
		retain(l, time.Second)
		awaitClaims(l, 20)
		for node := range l.Nodes {
			eventually(t, "the room", func() bool {
				var bytes int64
				files, err := os.ReadDir(filepath.Join(l.DataDir(node), "log"))
				for _, file := range files {
					if info, err := file.Info(); err == nil { // or it has just gone
						bytes += info.Size()
					}
				}
				return err == nil && bytes < 5<<20
			})
		}
	})
}

func TestALabThatItsAgentsHaveFilledAnswersReadsAndNeedsNoGrace(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.New(t, lab.Plan{Nodes: 3})
		for node := range l.Nodes {
			l.SmallDisk(node, 32<<20)
		}
		l.Start(l.All()...)
		l.AwaitReady(l.All()...)
		agentOf(t, l, 0, 0).observeMany("young", 20)
		claims := 20
		for before := 0; claims > before; time.Sleep(coverageExpires) { // packing frees some room in each rest
			before = claims
			for node := range l.Nodes {
				for a := agentOf(t, l, node, 0); ; claims++ {
					request := dated(observation(fmt.Sprint("large ", claims)), 48*time.Hour)
					request.Body = largeBody()
					if reply := a.try(http.MethodPost, "/v1/claims", request, nil); reply.Code/100 != 2 {
						wantProblem(t, reply, http.StatusInsufficientStorage)
						break
					}
				}
			}
		}
		for node := range l.Nodes {
			agentOf(t, l, node, 0).call(http.StatusOK, http.MethodGet, "/v1/findings", nil, nil)
		}
		awaitClaims(l, claims)
		awaitFull(agentOf(t, l, 0, 0), 3)
		retain(l, time.Hour, "--claims", "10")
		awaitClaims(l, 20)
		awaitFull(agentOf(t, l, 0, 0), 0)
		agentOf(t, l, 0, 0).publish(observation("after"))
	})
}

func TestANodeThatIsOutOfInodesAdvisesNoDrop(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.New(t, lab.Plan{Nodes: 1})
		l.SmallDisk(0, 1<<30)
		l.Start(0)
		l.AwaitReady(0)
		dir := l.NodeDir(0)
		must(t, syscall.Mount("", dir, "", syscall.MS_REMOUNT, "nr_inodes=500"))
		a, made := agentOf(t, l, 0, 0), 0
		var reply httpapi.Reply
		eventually(t, "a refusal", func() bool {
			for os.WriteFile(filepath.Join(dir, fmt.Sprint("small-", made)), nil, 0o600) == nil {
				made++
			}
			large := observation(time.Now().String())
			large.Body = largeBody()
			reply = a.try(http.MethodPost, "/v1/claims", large, nil)
			return reply.Code >= http.StatusInternalServerError
		})
		if said := reply.String(); !strings.Contains(said, "out of inodes") || strings.Contains(said, "retain") {
			t.Errorf("the refusal is %s", said)
		}
	})
}
