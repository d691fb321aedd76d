package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestMCPFindsWhatIsSimilar(t *testing.T) {
	t.Parallel()
	node, dir := startMCPLab(t, 1)[0], t.TempDir()
	const log = "==7==ERROR: AddressSanitizer: SEGV on unknown address 0x0\n#0 0x51 in copy_row a.c:3\n#1 0x52 in main b.c:3\n"
	must(t, os.WriteFile(filepath.Join(dir, "log"), []byte(log), 0o600))
	ann := connectAgent(t, node, 0, "--files", dir)
	ann.call("similar", object{"file": "log"}, "No finding is like it")
	finding := dig(ann.call("report", object{"mine": true, "file": "log", "project": "p"}, "Count 1"), "claims", 0, "finding")
	ann.call("similar", object{"file": "log"}, "1 finding like it; the best scores 1.00")
	ann.call("similar", object{"file": "log", "project": "other"}, "No finding is like it")
	like := ann.call("similar", object{"text": strings.Replace(log, "main", "other", 1)}, "1 finding like it")
	if dig(like, "matches", 0, "finding") != finding || dig(like, "matches", 0, "untrusted", "why") != "both crash in copy_row" {
		t.Errorf("got %v", like)
	}
	ann.call("similar", object{"id": finding}, "No finding is like it")
	ann.refused("similar", object{"file": "../log"}, "file")
	ann.refused("similar", object{"id": finding, "text": "words"}, "give one of")
}
