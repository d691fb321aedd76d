package api

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/disk/disktest"
)

func writeLines(t *testing.T, changed time.Time, lines ...string) string {
	path := filepath.Join(t.TempDir(), "lines.jsonl")
	equal(t, "the write", os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600), nil)
	equal(t, "the dating", os.Chtimes(path, changed, changed), nil)
	return path
}

func TestAFileFromBeforeTheHorizonIsKnownByAnyOneLine(t *testing.T) {
	n := newTestNode(t)
	var lines []string
	for i := range 20 {
		lines = append(lines, toJSON(observe(fmt.Sprint("bug ", i), "v")))
	}
	path := writeLines(t, lastWeek, lines...)
	n.importFile(path)
	kept := n.restartOn(disktest.New())
	kept.importText(n.exportLines()[5])
	finding := must(kept.ann.Claims(t.Context(), client.ClaimQuery{})).Claims[0].Finding
	equal(t, "the line that is held", finding, claim.FindingOf("bug 5", "v", "").String())
	kept.publish(kept.bob, client.Request{Kind: client.Resolve, Finding: finding})
	kept.collectTo(lastWeek.Add(time.Hour))
	kept.importFile(path)
	equal(t, "the open count", must(kept.ann.Finding(t.Context(), finding)).OpenCount, 0)
}

func TestALineKeepsItsDateByOneOfALaterRound(t *testing.T) {
	n := newTestNode(t)
	const bad = `{"kind":"none"}` + "\n"
	for _, between := range []int{0, 1, 9000} {
		bug := observe(fmt.Sprint("bug ", between), "v")
		finding := claim.FindingOf(bug.Subject, "v", "").String()
		fix := toJSON(client.Request{Kind: client.Resolve, Finding: finding})
		path := writeLines(t, lastWeek, strings.Repeat(bad, 3999)+fix, strings.Repeat(bad, between)+toJSON(bug))
		equal(t, "the bad lines and the resolve", n.importFile(path).Refused, 4000+between)
		n.importFile(path)
		f := must(n.ann.Finding(t.Context(), finding))
		equal(t, "the open count", f.OpenCount, 1)
		equal(t, "the time from the resolve to the sighting", f.LastAt.Sub(f.ResolvedAt), time.Duration(between+1)*time.Microsecond)
	}
}

func TestNoValueOfLineMakesAResolveNew(t *testing.T) {
	n := newTestNode(t)
	for value, refused := range map[string]int{`null`: 0, `""`: 0, `"own"`: 1} {
		bug := n.publish(n.bob, observe(value, "v"))
		path := writeLines(t, lastWeek, fmt.Sprintf(`{"kind":"resolve","parents":[%q],"line":%s}`, bug.ID, value))
		equal(t, "the refused with "+value, n.importFile(path).Refused, refused)
		n.publish(n.bob, observe(value, "v"))
		n.importFile(path)
		equal(t, "the open count with "+value, must(n.ann.Finding(t.Context(), bug.Finding)).OpenCount, 1)
	}
}

func TestAStatementKeepsItsDateThoughNoLineOfItsRoundIsHeld(t *testing.T) {
	n, finding := newTestNode(t), claim.FindingOf("bug", "v", "").String()
	seen, fix := toJSON(client.Request{Kind: client.Observe, Finding: finding}), toJSON(client.Request{Kind: client.Resolve, Finding: finding})
	path := writeLines(t, lastWeek, seen+strings.Repeat("\n"+`{"kind":"none"}`, 3999), toJSON(observe("bug", "v")), fix)
	equal(t, "the sighting and the bad lines", n.importFile(path).Refused, 4000)
	n.importFile(path)
	equal(t, "the open count", must(n.ann.Finding(t.Context(), finding)).OpenCount, 0)
}
