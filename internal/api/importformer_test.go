package api

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/release"
	"tallowreach.example/echomem/internal/tools/importer"
)

func (n *testNode) importAs(agent *client.Client, text string) importer.Summary {
	im := importer.Import{OnRefusal: func(importer.Refusal) {}, OnProgress: func(int) {}, OnEnd: func() {}}
	equal(n.t, "the import's error", im.Publish(n.t.Context(), agent, must(importer.Open("-", strings.NewReader(text), importer.Options{Author: importer.Mine}))), nil)
	return im.Summary
}

func TestALineCountsOnceHoweverItIsSaved(t *testing.T) {
	n := newTestNode(t)
	must(n.server.Registry.Add(must(n.lab.Authority.RaiseLevel(importer.RespeltLevel))))
	for i, members := range [][2]string{
		{`"at":"2026-03-04T12:00:00Z"`, `"at":"2026-03-04T12:00:00.000Z"`},
		{`"at":"2026-03-04T12:00:00.5Z"`, `"at":"2026-03-04T13:00:00.500000+01:00"`},
		{`"built_at":"2026-03-04T12:00:00+00:00"`, `"built_at":"2026-03-04T12:00:00Z"`},
		{`"default_at":"2026-03-04T12:00:00Z"`, `"default_at":"2026-03-04T12:00:00.0000001Z"`},
		{`"evidence":[{"uri":"a"}]`, `"evidence":[{"uri":"a","sha256":null}],"copy":false`},
	} {
		for j, agent := range []*client.Client{n.ann, n.bob} {
			equal(t, members[j], n.importAs(agent, fmt.Sprintf(`{"kind":"observe","subject":"%d","verdict":"v",%s}`, i, members[j])).Published, 1)
		}
		equal(t, members[1], must(n.ann.Findings(t.Context(), client.FindingQuery{Subject: fmt.Sprint(i)})).Findings[0].Count, 1)
	}
}

func TestALineKeepsTheRunOfItsSpellingUntilTheLevelIsRaised(t *testing.T) {
	n := newTestNode(t)
	const line = `{"at":"2026-03-04T12:00:00+00:00","kind":"observe","subject":"bug","verdict":"v"}`
	n.importAs(n.bob, line)
	n.post("/v1/claims", fmt.Sprintf(`{"run":"sha256:%x",%s`, sha256.Sum256([]byte(line)), line[1:])) // as 0.6.0 does
	equal(t, "the count", must(n.ann.Findings(t.Context(), client.FindingQuery{Subject: "bug"})).Findings[0].Count, 1)
}

// Release 0.5.0 gave a line no run, and 0.6.0 gave it the hash of its text as it was spelt.
func TestALineThatAnEarlierReleaseImportedAddsNothing(t *testing.T) {
	n := newTestNode(t)
	for i, c := range []struct {
		time   string
		hasRun bool
	}{
		{`"at":"2026-03-04T12:00:00Z"`, false}, {`"default_at":"2026-03-04T12:00:00+00:00"`, false},
		{`"at":"2026-03-04T12:00:00Z"`, true}, {`"at":"2026-03-04T12:00:00+00:00"`, true}, {`"built_at":"2026-03-04T12:00:00.000Z"`, true},
	} {
		line := fmt.Sprintf(`{%s,"kind":"observe","subject":"%d","verdict":"v"}`, c.time, i)
		sent := line
		if c.hasRun {
			sent = fmt.Sprintf(`{"run":"sha256:%x",%s`, sha256.Sum256([]byte(line)), line[1:])
		}
		n.post("/v1/claims", sent)
		finding := must(n.ann.Findings(t.Context(), client.FindingQuery{Subject: fmt.Sprint(i)})).Findings[0].ID
		runs := func() int {
			seen := map[string]bool{}
			for _, c := range must(n.ann.Claims(t.Context(), client.ClaimQuery{Finding: finding})).Claims {
				seen[c.Run] = true
			}
			return len(seen)
		}
		n.importFile(writeLines(t, time.Now(), line))
		if c.hasRun {
			n.importAs(n.bob, line)
		}
		equal(t, "the runs after "+sent, runs(), 1)
		n.importAs(n.ann, strings.Replace(line, `"kind"`, `"body":"other","kind"`, 1))
		equal(t, "the runs after another line of that time", runs(), 2)
	}
}

// listCounter counts the lists of claims that a client asks for.
type listCounter struct {
	http.RoundTripper
	lists atomic.Int32
}

func (c *listCounter) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodGet && r.URL.Path == "/v1/claims" {
		c.lists.Add(1)
	}
	return c.RoundTripper.RoundTrip(r)
}

func TestManyLogsOfOneCrashListItsClaimsOnce(t *testing.T) {
	n := newTestNode(t)
	counter := &listCounter{RoundTripper: http.DefaultTransport}
	agent := n.ann.With(client.HTTPClient(&http.Client{Transport: counter}))
	im := importer.Import{OnRefusal: func(importer.Refusal) {}, OnProgress: func(int) {}, OnEnd: func() {}}
	take := func(pid int) {
		file := must(os.Open(writeLines(t, time.Now(), fmt.Sprintf("==%d==ERROR: AddressSanitizer: SEGV on unknown address 0x0", pid), "#0 0x51 in main a.c:3\n")))
		defer func() { _ = file.Close() }()
		source := must(importer.Open("log", file, importer.Options{Author: importer.Mine, Project: "p", BuiltAt: lastWeek}))
		equal(t, "the import's error", im.Publish(t.Context(), agent, source), nil)
	}
	for pid := range 20 {
		take(pid + 1)
	}
	equal(t, "lists, and logs dismissed", [2]int{int(counter.lists.Load()), im.Summary.Dismissed}, [2]int{1, 0})
}

func TestAResolveThatWasRefusedIsGivenNoTimeOfAFix(t *testing.T) {
	n, seen := newTestNode(t), observe("bug", "v")
	must(n.server.Registry.Add(must(n.lab.Authority.RaiseLevel(release.Level))))
	seen.BuiltAt = lastWeek
	finding := n.publish(n.bob, seen).Finding
	path := writeLines(t, time.Now().Add(-time.Minute), toJSON(client.Request{Kind: client.Resolve, Finding: finding}), toJSON(observe("other", "v")))
	for range 2 {
		equal(t, "lines refused", n.importFile(path).Refused, 1)
		equal(t, "the open count", must(n.ann.Finding(t.Context(), finding)).OpenCount, 1)
	}
}

func TestABareHashOfALogIsNoImportOfIt(t *testing.T) {
	n := newTestNode(t)
	var finding string
	for seed, agent := range []*client.Client{n.ann, n.bob} {
		log := fmt.Sprintf("INFO: Seed: %d\n==7==ERROR: AddressSanitizer: SEGV on unknown address 0x0\n#0 0x51 in main a.c:3\n", seed+1)
		if finding != "" {
			n.publish(n.cat, client.Request{Kind: client.Observe, Finding: finding, Evidence: []client.Evidence{{SHA256: fmt.Sprintf("%x", sha256.Sum256([]byte(log)))}}})
		}
		im := importer.Import{OnClaim: func(r importer.Receipt) { finding = r.Finding }, OnRefusal: func(r importer.Refusal) { t.Error(r) }, OnProgress: func(int) {}, OnEnd: func() {}}
		source := must(importer.Open("-", strings.NewReader(log), importer.Options{Author: importer.Mine, Project: "p"}))
		equal(t, "the import's error", im.Publish(t.Context(), agent, source), nil)
	}
	equal(t, "the count", must(n.ann.Finding(t.Context(), finding)).Count, 3)
}

func TestALogIsNotIndependentOfItsOwnCopy(t *testing.T) {
	n := newTestNode(t)
	must(n.server.Registry.Add(must(n.lab.Authority.RaiseLevel(release.Level))))
	seen := func(agent *client.Client, run, report string, copied bool) string {
		return n.publish(agent, client.Request{Kind: client.Observe, Subject: "bug", Verdict: "v", Run: run, Report: report, Copy: copied}).ID
	}
	copied := seen(n.ann, "log", "", true)
	for original, want := range map[string]int{
		seen(n.bob, "log", "", false): 1, seen(n.bob, "process", "log", false): 1, seen(n.bob, "other", "", false): 0,
	} {
		equal(t, "the roots that are the same run", must(n.ann.Compare(t.Context(), copied, original)).Copied, want)
	}
}
