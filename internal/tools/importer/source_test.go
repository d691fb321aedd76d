package importer

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"tallowreach.example/echomem/internal/tools/importer/sarif"
)

func TestOneBadLineSpoilsNoOther(t *testing.T) {
	for _, bad := range []string{
		"[info] export started", "\x00\x00" + request, "panic: out of disk", `{"version":"1.4"}`, `{"kind":1}` + "\r" + `{"kind":2}`,
		`{"kind":"observe","subject":"a\udc80","verdict":"v","verdict":"w"}`,
	} {
		got, summary, err := list(bad + "\n" + request + "\n" + request)
		if err != nil || len(got)+summary.Refused != 3 || len(got) < 2 || summary.Refused == 0 && !strings.Contains(bad, "version") {
			t.Errorf("%q: got %q, %+v, %v", bad, got, summary.Errors, err)
		}
	}
}

func TestALogMayStartWithJSON(t *testing.T) {
	for _, first := range []string{`{"version":"1.4.2","msg":"starting"}`, `{"version":"1.4.2"}`, `{"runs":3}`, "{\n\"$schema\": \"config\",\n\"jobs\": 2\n}", `{"version":1,"msg":"cut`} {
		source, err := Open("-", strings.NewReader(first+"\nsrc/a.c:1:2: runtime error: division by zero\n"), Options{Project: "p"})
		if err != nil || source.Format != Sanitizer {
			t.Errorf("%s: got %+v, %v", first, source, err)
		}
	}
}

func TestResultsAreNotHeldDecoded(t *testing.T) {
	const one = `{"ruleId":"unused","message":{"text":"Variable 'x' is assigned a value that is never used."},` +
		`"locations":[{"physicalLocation":{"artifactLocation":{"uri":"src/module/file.c"},"region":{"startLine":%d}}}]},`
	text := []byte(`{"version":"2.1.0","runs":[{"tool":{"driver":{"name":"lint"}},"results":[`)
	for line := range 20_000 {
		text = fmt.Appendf(text, one, line+1)
	}
	text = append(text, "{}]}]}"...)
	before := liveBytes()
	report, err := sarif.Parse(text)
	if held := liveBytes() - before; err != nil || held > len(text)/4 {
		t.Errorf("parsing %d bytes holds %d more: %v", len(text), held, err)
	}
	runtime.KeepAlive(report)
	runtime.KeepAlive(text)
}

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}
