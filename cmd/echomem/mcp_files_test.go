package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tallowreach.example/echomem/internal/cluster"
)

func TestMCPReportsACrashThatAnotherAgentFetchesAndVerifies(t *testing.T) {
	t.Parallel()
	node := startMCPLab(t, 1)[0]
	const log = "==%d==ERROR: AddressSanitizer: SEGV on unknown address 0x000000000000\n    #0 0x55a321616a97 in parse /src/p/parse.c:14:5\n" +
		"SUMMARY: AddressSanitizer: SEGV /src/p/parse.c:14:5 in parse\n"
	dir, input := t.TempDir(), strings.Repeat("\xff", 6000)
	secret := filepath.Join(t.TempDir(), "secret")
	must(t, os.WriteFile(secret, []byte("secret"), 0o600))
	must(t, os.Symlink(secret, filepath.Join(dir, "link")))
	files := map[string]string{"crash": input, "large": input + "!", ".env": "secret", "ann.log": fmt.Sprintf(log, 1), "bob.log": fmt.Sprintf(log, 2),
		"lines": `{"kind": "observe", "subject": "s", "verdict": "v"}`}
	var many []string
	for i := range 20 {
		many = append(many, fmt.Sprint("input-", i))
		files[many[i]] = many[i]
	}
	for name, text := range files {
		must(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	ann, bob, cat := connectAgent(t, node, 0, "--files", dir), connectAgent(t, node, 1, "--files", dir), connectAgent(t, node, 2, "--files", dir)

	for _, path := range []string{secret, "../secret", "link", ".env", "absent"} {
		ann.refused("report", object{"mine": true, "file": "ann.log", "project": "p", "attach": []string{path}}, "attach[0]: ")
		ann.refused("report", object{"mine": true, "file": path, "project": "p"}, "file: ")
	}
	ann.refused("report", object{"mine": true, "file": "ann.log", "project": "p", "attach": []string{"large"}}, "give its URI")
	ann.refused("report", object{"mine": true, "file": "lines"}, "neither a SARIF report")
	first := dig(ann.call("report", object{"mine": true, "file": "ann.log", "project": "p", "attach": []string{"crash"}, "method": "asan"}, "Count 1: 1 independent observer in 1 message"), "claims", 0)
	finding := dig(first, "finding")

	for _, out := range []string{filepath.Dir(secret), "..", ".git/hooks", ""} {
		bob.refused("fetch", object{"id": finding, "out": out}, "out: ")
	}
	path := dig(bob.call("fetch", object{"id": finding, "out": "inputs"}, "Wrote 1 file"), "files", 0, "untrusted", "path").(string)
	if got, err := os.ReadFile(path); string(got) != input || path != filepath.Join(dir, "inputs", "crash") {
		t.Fatalf("%s has %d bytes: %v", path, len(got), err)
	}
	bob.refused("report", object{"file": "ann.log", "project": "p"}, "say who ran the tool", "copy")
	bob.refused("report", object{"mine": true, "copy": true, "file": "ann.log", "project": "p"}, "neither mine nor run")
	bob.call("report", object{"copy": true, "file": "ann.log", "project": "p", "built_at": ""}, "Count 1", "only a copy", "does not stand")
	bob.refused("report", object{"mine": true, "file": "ann.log", "project": "p"}, "added nothing", "--run")
	bob.call("report", object{"mine": true, "file": "bob.log", "project": "p", "attach": []string{path}, "method": "asan"}, "Count 2")

	cat.refused("observe", object{"finding": finding, "evidence": []object{}, "attach": []string{path}}, "already gave all of this evidence")
	cat.call("observe", object{"finding": finding, "evidence": []object{{"uri": "run/3"}}, "attach": append(many, path), "method": "gdb"}, "Count 3")
	found := cat.call("search", object{"min_methods": 2}, "Count 3")
	shown := fmt.Sprint(found, cat.call("explain", object{"id": dig(first, "id")}, "Count 3"), cat.call("relay", object{"parent": dig(first, "id")}, "Count 3"))
	if strings.Contains(shown, "////") || !containsAll(shown, []string{"name=crash;size=6000", "methods:2", "method:asan"}) {
		t.Errorf("answers have %s", shown)
	}
	page := ann.call("fetch", object{"id": finding, "out": "all"}, "Wrote 16 files", "pass next")
	ann.call("fetch", object{"id": finding, "out": "all", "after": page["next"]}, "Wrote 5 files")
}

func TestMCPAttachesAndFetchesALargeFile(t *testing.T) {
	t.Parallel()
	lab, nodes := startMCPCluster(t, 1)
	must(t, nodes[0].Stop())
	dir, store, input := t.TempDir(), t.TempDir(), strings.Repeat("(", 9000)
	settings := filepath.Join(lab.NodeDir(lab.Nodes[0]), "settings.toml")
	text, err := os.ReadFile(settings)
	must(t, errors.Join(err, os.WriteFile(settings, fmt.Appendf(text, "artifacts = %q\n", store), 0o600), os.WriteFile(filepath.Join(dir, "deep"), []byte(input), 0o600)))
	binary, err := exec.LookPath("echomem")
	must(t, err)
	nodes, err = lab.StartAll(lab.Nodes, cluster.Launch{Binary: binary})
	must(t, err)
	t.Cleanup(func() { must(t, cluster.StopAll(nodes)) })
	must(t, cluster.WaitReady(t.Context(), nodes...))

	ann, bob := connectAgent(t, nodes[0], 0, "--files", dir), connectAgent(t, nodes[0], 1, "--files", dir)
	id := ann.call("observe", object{"subject": "s", "verdict": "v", "evidence": []object{}, "attach": []string{"deep"}}, "Count 1")["id"]
	file := dig(bob.call("fetch", object{"id": id, "out": "inputs"}, "Wrote 1 file"), "files", 0)
	path := dig(file, "untrusted", "path").(string)
	if got, err := os.ReadFile(path); string(got) != input {
		t.Fatalf("%s has %d bytes: %v", path, len(got), err)
	}
	bob.refused("observe", object{"subject": "s", "verdict": "v", "evidence": []object{}, "attach": []string{path}}, "already gave all of this evidence")
	must(t, os.Remove(filepath.Join(store, dig(file, "sha256").(string))))
	if problem := dig(bob.call("fetch", object{"id": id, "out": "again"}, "Wrote 0 files", "Left out 1"), "problems", 0); !strings.Contains(problem.(string), "missing") {
		t.Errorf("the problem is %q", problem)
	}
}
