//go:build linux

package test

import (
	"bufio"
	"encoding/json"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

func linkOf(a, b string) httpapi.Request {
	return httpapi.Request{Kind: httpapi.Observe, Subject: a, SameAs: b}
}

// joinedPager starts a pager for so many reports. Each call of next wants one, and the last waits for the pager to end.
func joinedPager(t *testing.T, l *lab.Lab, as agent, reports int) (next func(subject string, fell bool, count int)) {
	cmd := l.Command(as.Client, "watch", "--json", "--joined", "--min-count", "3", "--limit", strconv.Itoa(reports), "--state", filepath.Join(l.Dir, "state"))
	out, err := cmd.StdoutPipe()
	must(t, err)
	must(t, cmd.Start())
	timeout := time.AfterFunc(2*lab.Patience, func() { _ = cmd.Process.Kill() })
	t.Cleanup(func() { timeout.Stop() })
	lines := bufio.NewScanner(out)
	return func(subject string, fell bool, count int) {
		t.Helper()
		var f httpapi.Finding
		if !lines.Scan() {
			t.Fatalf("no report of %s", subject)
		}
		must(t, json.Unmarshal(lines.Bytes(), &f))
		same(t, "the report", []any{f.Subject, f.Fell, *f.JoinedCount}, []any{subject, fell, count})
		reports--
		if reports == 0 {
			must(t, cmd.Wait())
		}
	}
}

func TestAJoinedBugPagesOnce(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 3})
	here, there := agentsOf(t, l, 0), agentsOf(t, l, 1)
	join := func(a, b string) (part func()) {
		here[0].publish(linkOf(a, b))
		second := there[0].publish(linkOf(b, a))
		l.AwaitAgreed(0, 1)
		return func() { there[0].publish(httpapi.Request{Kind: httpapi.Retract, Parents: []string{second.ID}}) }
	}
	// A page of another bug shows that the pager has come so far with nothing else to say.
	confirm := func(subject string) {
		for _, a := range here[:3] {
			a.publish(observation(subject))
		}
	}
	there[1].publish(observation("oldest"))
	for i, caller := range []string{"header", "body", "tail"} {
		here[i].publish(observation(caller))
	}
	next := joinedPager(t, l, here[0], 2)
	join("header", "body")
	partTail := join("body", "tail")
	next("header", false, 3)
	partOldest := join("oldest", "header")
	confirm("second bug")
	next("second bug", false, 3)

	// With a node down no answer is the whole lab's, so only versions can tell the pager that a fall is news.
	l.Kill(2)
	next = joinedPager(t, l, there[0], 1)
	join("second bug", "tail")
	next("second bug", true, 4)

	next = joinedPager(t, l, there[0], 1)
	partTail()
	next("tail", false, 3)

	partOldest()
	next = joinedPager(t, l, there[0], 2)
	next("header", true, 2)
	confirm("third bug")
	next("third bug", false, 3)
}

func TestLinksInACircleAcrossASplitGiveTheSameNumbers(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.Up(t, lab.Plan{Nodes: 4})
		l.Split(0, 1)
		for node, subject := range []string{"a", "b", "c", "d"} {
			seen := observation(subject)
			seen.Run = "job " + strconv.Itoa(min(node, 2))
			links := [][]httpapi.Request{{linkOf("a", "b"), linkOf("c", "d")}, {linkOf("b", "c"), linkOf("d", "a")}}[node/2]
			agentOf(t, l, node, 0).batch(append(links, seen)...)
		}
		l.Heal()
		l.AwaitAgreed(l.All()...)
		for _, node := range l.All() {
			listed := get[httpapi.Page](agentOf(t, l, node, 0), "/v1/findings?joined=true").Findings
			same(t, "how many are listed", len(listed), 1)
			same(t, "the bug", []any{listed[0].Subject, listed[0].Count, *listed[0].JoinedCount}, []any{"a", 1, 3})
		}
	})
}
