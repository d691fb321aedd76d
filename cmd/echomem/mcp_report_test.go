package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAReportThatIsRepeatedIsOneClaim(t *testing.T) {
	t.Parallel()
	node := startMCPLab(t, 1)[0]
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "log"), []byte("==7==ERROR: AddressSanitizer: SEGV on unknown address 0x0\n#0 0x51 in main a.c:3\n"), 0o600))
	ann, call := connectAgent(t, node, 0, "--files", dir), object{"mine": true, "file": "log", "project": "p"}
	first := dig(ann.call("report", call, "Count 1", "in 1 message"), "claims", 0, "id")
	if again := dig(ann.call("report", call, "Count 1", "in 1 message"), "claims", 0, "id"); again != first {
		t.Errorf("it gave %v, and then %v", first, again)
	}
	ann.call("retract", object{"parent": first}, "Count 0")
	ann.call("report", call, "Published 0 claims", "left out")
}

func TestAReportTakesItsProjectFromTheProjectsFile(t *testing.T) {
	t.Parallel()
	node := startMCPLab(t, 1)[0]
	dir := t.TempDir()
	for name, text := range map[string]string{"log": "sum.c:3:30: runtime error: division by zero\n", "sum.c": "", "echomem.toml": `project = "png"`} {
		must(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	ann := connectAgent(t, node, 0, "--files", dir)
	ann.call("report", object{"mine": true, "file": "log"}, "Count 1")
	ann.call("report", object{"mine": true, "file": "log", "project": "png", "root": dir}, "Count 1", "in 2 messages")
	must(t, os.WriteFile(filepath.Join(dir, "log"), []byte(crashLog), 0o600))
	ann.call("report", object{"mine": true, "file": "log", "root": "/no/such/build"}, "Count 1")
}
