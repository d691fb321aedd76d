//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"tallowreach.example/echomem/internal/cluster"
)

// tutorialStep matches a block to type, and what it prints if the tutorial shows that.
var tutorialStep = regexp.MustCompile("(?s)```sh\n(.*?)```\n(?:\n```text\n(.*?)```)?")

// readersPause stands for the time that a reader takes between two blocks, in which the nodes start, or come to hold the same claims.
const readersPause = `pause() {
	until [[ $(jq -r '.nodes[] | "\(.api) \(.agents[0].token)"' lab/cluster.json | while read -r api token; do
		ECHOMEM_API=$api ECHOMEM_TOKEN=$token echomem status --json
	done | jq -s 'map(select(.state == "ready" and .connected == 2).claims) | length == 2 and .[0] == .[1]') == true ]]; do
		sleep 0.1
	done 2>/dev/null
}
`

func TestTheTutorial(t *testing.T) {
	t.Parallel()
	for _, tool := range []string{"clang", "jq"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skip(err)
		}
	}
	page, err := os.ReadFile("../../docs/tutorial.md")
	must(t, err)
	port, release, err := cluster.ReservePorts(4)
	must(t, err)
	defer release()
	steps, script := tutorialStep.FindAllStringSubmatch(string(page), -1), readersPause
	if len(steps) == 0 {
		t.Fatal("the tutorial has no commands")
	}
	for i, step := range steps {
		if i > 0 {
			script += "pause\n"
		}
		script += fmt.Sprintf("{\n%s} >step-%d\n", strings.ReplaceAll(step[1], "--port 7400", fmt.Sprint("--port ", port)), i)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*scriptWait)
	defer cancel()
	shell := exec.CommandContext(ctx, "bash", "-euo", "pipefail", "-c", script+"wait\n")
	shell.Dir, shell.SysProcAttr = t.TempDir(), &syscall.SysProcAttr{Setpgid: true}
	notes, err := os.Create(filepath.Join(shell.Dir, "stderr"))
	must(t, err)
	defer func() { _ = notes.Close() }()
	shell.Stderr = notes
	must(t, shell.Start())
	if err := shell.Wait(); err != nil {
		_ = syscall.Kill(-shell.Process.Pid, syscall.SIGKILL)
		said, _ := os.ReadFile(notes.Name())
		t.Errorf("%v\n%s", err, said)
	}
	for i, step := range steps {
		if got, err := os.ReadFile(filepath.Join(shell.Dir, fmt.Sprint("step-", i))); err != nil || step[2] != "" && string(got) != step[2] {
			t.Fatalf("%sprinted %q, and the tutorial shows %q (%v)", step[1], got, step[2], err)
		}
	}
}
