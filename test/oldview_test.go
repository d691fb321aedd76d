//go:build linux

package test

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// ghost has three agents observe one finding, and returns how to revoke two of them through a node.
func ghost(t *testing.T, l *lab.Lab, node int) (finding string, revoke func(through int)) {
	observers := agentsOf(t, l, node)[1:4]
	for _, a := range observers {
		finding = a.publish(observation("ghost")).Finding
	}
	awaitWhole(l)
	return finding, func(through int) {
		for _, a := range observers[1:] {
			l.Revoke(a.name, through)
		}
	}
}

// wantNoOldCount reads a finding until it has its count at full coverage. An
// answer that says it covers every node since a moment after settled must have it.
func wantNoOldCount(a agent, finding string, count int, settled time.Time) {
	a.t.Helper()
	eventually(a.t, "the count at full coverage", func() bool {
		var f httpapi.Finding
		asked := time.Now()
		reply := a.try(http.MethodGet, "/v1/findings/"+finding, nil, &f)
		if reply.Code == http.StatusServiceUnavailable {
			return false
		}
		connected, roster, given := strings.Cut(reply.Header.Get("Echomem-Connected"), "/")
		if !given {
			a.t.Fatalf("the reply does not say what it covers: %v", reply)
		}
		synced := instant(a.t, reply.Header.Get("Echomem-Synced-At"))
		if asked.Sub(synced) > 5*time.Second || connected == roster && synced.After(settled) && f.Count != count {
			a.t.Fatalf("a count of %d for %d, at %s of %s as of %v before", f.Count, count, connected, roster, asked.Sub(synced))
		}
		return connected == roster && f.Count == count
	})
}

func TestASmallSideOfASplitRefusesReads(t *testing.T) {
	t.Parallel()
	for nodes, side := range map[int][]int{3: {0}, 5: {0, 1}, 7: {0}} {
		t.Run(fmt.Sprint(len(side), "of", nodes), func(t *testing.T) {
			t.Parallel()
			lab.Isolate(t, func() {
				l := lab.Up(t, lab.Plan{Nodes: nodes})
				finding, revoke := ghost(t, l, 2)
				l.Split(side...)
				revoke(2)
				settled := time.Now()
				time.Sleep(coverageExpires)
				wantRefusalsFor(t, l, 3*time.Second, side...)
				a := agentOf(t, l, 0, 0)
				same(t, "connected", l.Status(0).Connected <= len(side), true)
				same(t, "the stale count", get[httpapi.Finding](a, "/v1/findings/"+finding+"?stale=true").Count, 3)
				same(t, "a publish is taken", a.try(http.MethodPost, "/v1/claims", observation("s"), nil).Code/100, 2)
				same(t, "the large side's count", agentOf(t, l, 2, 0).finding(finding).Count, 1)
				l.Heal()
				wantNoOldCount(a, finding, 1, settled)
			})
		})
	}
}

func TestOneOfTwoNodesGoesOnWhenCutOff(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.Up(t, lab.Plan{Nodes: 2})
		finding, _ := ghost(t, l, 0)
		l.Split(0)
		for began := time.Now(); time.Since(began) < coverageExpires; time.Sleep(10 * time.Millisecond) {
			same(t, "count", agentOf(t, l, 1, 0).finding(finding).Count, 3)
		}
		same(t, "connected", l.Status(1).Connected, 1)
	})
}

// The claim that changes the count comes last, behind a backlog.
func TestAHealGivesNoOldCountAtFullCoverage(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.Up(t, lab.Plan{Nodes: 4})
		finding, _ := ghost(t, l, 0)
		l.Split(0, 1)
		time.Sleep(coverageExpires)
		for _, a := range agentsOf(t, l, 2) {
			a.observeMany(a.name, sized(8000, 80_000))
		}
		agentOf(t, l, 2, 0).publish(observation("ghost"))
		settled := time.Now()
		l.Heal()
		wantNoOldCount(agentOf(t, l, 0, 0), finding, 4, settled)
	})
}

func TestAPauseGivesNoOldCountAtFullCoverage(t *testing.T) {
	t.Parallel()
	for _, pause := range []time.Duration{3 * time.Second, 9 * time.Second} {
		t.Run(pause.String(), func(t *testing.T) {
			t.Parallel()
			l := lab.Up(t, lab.Plan{Nodes: 4})
			finding, _ := ghost(t, l, 0)
			l.Pause(3)
			over := time.After(pause)
			a := agentOf(t, l, 0, 0)
			a.observeMany("backlog", 10_000)
			a.publish(observation("ghost"))
			settled := time.Now()
			<-over
			l.Resume(3)
			wantNoOldCount(agentOf(t, l, 3, 0), finding, 4, settled)
		})
	}
}

func TestAFullDiskGivesNoOldCountAndVouchesForNobody(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.New(t, lab.Plan{Nodes: 3})
		fill, free := l.SmallDisk(0, 128<<20)
		l.Start(l.All()...)
		l.AwaitReady(l.All()...)
		finding, revoke := ghost(t, l, 0)
		fill()
		large := observation("large")
		large.Body = largeBody()
		for range 100 {
			agentOf(t, l, 1, 0).publish(large)
		}
		revoke(1)
		settled := time.Now()
		time.Sleep(coverageExpires)
		wantRefusalsFor(t, l, time.Second, 0)
		wantProblem(t, agentOf(t, l, 0, 0).try(http.MethodGet, "/v1/findings", nil, nil), http.StatusServiceUnavailable, "full")
		if reply := agentOf(t, l, 0, 3).try(http.MethodPost, "/v1/claims", observation("s"), nil); reply.Code/100 == 2 {
			t.Errorf("a revoked token publishes: %v", reply)
		}

		const idle = 5 * time.Second
		before := l.Status(0).BytesReceived
		time.Sleep(idle)
		if received := l.Status(0).BytesReceived - before; received > 250_000 {
			t.Errorf("a node that can store nothing received %d bytes in %v", received, idle)
		}

		l.Kill(1, 2)
		l.Wipe(2)
		l.Start(2)
		wantRefusalsFor(t, l, 12*time.Second, 0, 2)
		l.Start(1)
		free()
		wantNoOldCount(agentOf(t, l, 0, 0), finding, 1, settled)
		awaitWhole(l)
	})
}

// abortableDisk moves a stopped node's folder to a file system of its own, which
// abort makes read-only under the running node, as an error of its disk does.
func abortableDisk(t *testing.T, l *lab.Lab, node int) (abort func()) {
	dir := l.NodeDir(node)
	image := dir + ".img"
	if out, err := exec.Command("mkfs.ext4", "-q", "-d", dir, image, "128M").CombinedOutput(); err != nil {
		t.Skipf("needs mkfs.ext4: %v: %s", err, out)
	}
	if out, err := exec.Command("mount", "-o", "loop", image, dir).CombinedOutput(); err != nil {
		t.Skipf("needs a loop device: %v: %s", err, out)
	}
	t.Cleanup(func() { must(t, syscall.Unmount(dir, syscall.MNT_DETACH)) })
	return func() { must(t, syscall.Mount("", dir, "", syscall.MS_REMOUNT, "abort")) }
}

func TestAReadOnlyDiskGivesItsReason(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.New(t, lab.Plan{Nodes: 3})
		abort := abortableDisk(t, l, 0)
		l.Start(l.All()...)
		l.AwaitReady(l.All()...)
		finding, _ := ghost(t, l, 1)
		abort()
		agentOf(t, l, 1, 0).publish(observation("ghost"))
		time.Sleep(coverageExpires)
		a := agentOf(t, l, 0, 0)
		wantProblem(t, a.try(http.MethodGet, "/v1/findings/"+finding, nil, nil), http.StatusServiceUnavailable, "read-only")
		wantProblem(t, a.try(http.MethodPost, "/v1/claims", observation("s"), nil), http.StatusServiceUnavailable, "read-only")
		same(t, "the stale count", get[httpapi.Finding](a, "/v1/findings/"+finding+"?stale=true").Count, 3)
		log, err := os.ReadFile(filepath.Join(l.Dir, l.Nodes[0].Name+".log"))
		must(t, err)
		same(t, "the log names the cause", strings.Contains(string(log), "read-only"), true)
		same(t, "the others' count", agentOf(t, l, 2, 0).finding(finding).Count, 4)
	})
}

// The two sides hold the revocations in opposite orders, and one takes the other's records.
func TestAWatchResumesRightAfterRecordsAreCopied(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.Up(t, lab.Plan{Nodes: 4})
		var findings [2]string
		for i := range findings {
			agentOf(t, l, 1, 0).publish(observation(fmt.Sprint("s", i)))
			findings[i] = agentOf(t, l, 1, 1+i).publish(observation(fmt.Sprint("s", i))).Finding
		}
		awaitWhole(l)
		a := agentOf(t, l, 0, 0)
		watch := a.stream(http.StatusOK, "/v1/watch?min_count=2", "")
		next[httpapi.Finding](t, watch)
		next[httpapi.Finding](t, watch)
		l.Split(0, 1)
		time.Sleep(time.Second)
		l.Revoke(l.Nodes[1].Agents[1].Name, 0)
		l.Revoke(l.Nodes[1].Agents[2].Name, 2)
		same(t, "the first fall", next[httpapi.Finding](t, watch).ID, findings[0])
		watch.Close()
		l.Heal()
		awaitWhole(l)

		l.Stop(0)
		records := filepath.Join(l.NodeDir(0), "records")
		must(t, os.RemoveAll(records))
		must(t, os.CopyFS(records, os.DirFS(filepath.Join(l.NodeDir(2), "records"))))
		l.Start(0)
		l.AwaitReady(0)
		resumed, err := a.Stream(t.Context(), "/v1/watch?min_count=2", watch.LastID)
		must(t, err)
		defer resumed.Close()
		if resumed.Code != http.StatusGone {
			same(t, "the second fall", next[httpapi.Finding](t, resumed).ID, findings[1])
		}
	})
}
