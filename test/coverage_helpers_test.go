//go:build linux

package test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// coverageExpires is how long a node may go on counting a peer that it no longer hears, and a little more.
const coverageExpires = 5*time.Second + 500*time.Millisecond

// loss prepares a node of a whole lab to lose its disk, which lose does once it is stopped.
type loss func(t *testing.T, l *lab.Lab, node int) (lose func())

// forEachLoss runs a scenario once for each way of losing a disk.
func forEachLoss(t *testing.T, scenario func(t *testing.T, prepare loss)) {
	t.Parallel()
	losses := map[string]loss{
		"wiped": func(_ *testing.T, l *lab.Lab, node int) func() { return func() { l.Wipe(node) } },
		// The peers see the disk move on from the copy, so they can know that it is old.
		"old": func(t *testing.T, l *lab.Lab, node int) func() {
			l.Stop(node)
			putBack := l.Copy(node)
			l.Start(node)
			l.AwaitReady(node)
			agentOf(t, l, node, 0).observeMany("after the copy", 10)
			awaitWhole(l)
			time.Sleep(coverageExpires)
			return putBack
		},
	}
	for name, prepare := range losses {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lab.Isolate(t, func() { scenario(t, prepare) })
		})
	}
}

// awaitWhole waits until all nodes agree, and each covers all.
func awaitWhole(l *lab.Lab) {
	l.Await("covering all", func(s httpapi.Status) bool { return s.Connected == len(l.Nodes) }, l.All()...)
	l.AwaitAgreed(l.All()...)
}

// wantRefusalsFor wants the nodes to give no answer for a while, and to say why.
func wantRefusalsFor(t *testing.T, l *lab.Lab, d time.Duration, nodes ...int) {
	t.Helper()
	l.Await("listening", listening, nodes...)
	for began := time.Now(); time.Since(began) < d; time.Sleep(10 * time.Millisecond) {
		for _, node := range nodes {
			a := agentOf(t, l, node, 0)
			if reply := a.try(http.MethodGet, "/v1/findings?subject=s", nil, nil); reply.Code != http.StatusServiceUnavailable {
				t.Fatalf("%s answers after %v, at %+v: %v", l.Nodes[node].Name, time.Since(began), l.Status(node), reply)
			}
		}
	}
	for _, node := range nodes {
		reason, _ := get[object](agentOf(t, l, node, 0), "/v1/status")["reason"].(string)
		if reason == "" || strings.Contains(strings.ToLower(reason), "ready") {
			t.Errorf("%s gives the reason %q", l.Nodes[node].Name, reason)
		}
	}
}

// wantHeld wants a node to list these among the claims of an agent.
func wantHeld(a agent, of string, ids []string) {
	a.t.Helper()
	held := map[string]bool{}
	for _, id := range a.claimIDs("agent", of) {
		held[id] = true
	}
	lost := 0
	for _, id := range ids {
		if !held[id] {
			lost++
		}
	}
	if lost > 0 {
		a.t.Fatalf("%d of %d acknowledged claims are gone", lost, len(ids))
	}
}

// drains reports whether `drain` succeeds on a node within a time.
func drains(t *testing.T, l *lab.Lab, node int, within time.Duration) bool {
	t.Helper()
	cmd := l.Command(l.Nodes[node].As(0), "drain", "--dir", l.NodeDir(node))
	var said strings.Builder
	cmd.Stderr = &said
	must(t, cmd.Start())
	defer time.AfterFunc(within, func() { _ = cmd.Process.Kill() }).Stop()
	err := cmd.Wait()
	if strings.Contains(said.String(), "unknown command") {
		t.Fatal(said.String())
	}
	return err == nil
}

// reinstall leaves a stopped node with what its bundle had.
func reinstall(t *testing.T, l *lab.Lab, node int) {
	t.Helper()
	l.Wipe(node)
	must(t, os.RemoveAll(filepath.Join(l.NodeDir(node), "records", "learned")))
}
