package main

import (
	"bufio"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAPagerWaitsForTheCommandThatAKilledOneLeft(t *testing.T) {
	t.Parallel()
	node, dir := startMCPLab(t, 1)[0], t.TempDir()
	must(t, agentCommand(t, node, 0, dir, "echomem", "observe", "libfoo", "crashes").Run())
	const hook = `exec 3>&1; if mkdir first 2>/dev/null; then
		kill -9 $PPID
		while test -d first -a ! -e go-on; do sleep 0.05; done
		echo old >>delivered
	else echo new >>delivered; fi`
	args := []string{"echomem", "watch", "--min-count", "1", "--limit", "1", "--state", "state", "--exec", hook}
	if agentCommand(t, node, 0, dir, args...).Run() == nil {
		t.Fatal("the first pager was not killed")
	}

	second := agentCommand(t, node, 0, dir, args...)
	second.Stderr = nil
	notes, err := second.StderrPipe()
	must(t, err)
	must(t, second.Start())
	for lines := bufio.NewScanner(notes); lines.Scan() && !strings.Contains(lines.Text(), "earlier"); {
		t.Log(lines.Text())
	}
	must(t, os.WriteFile(filepath.Join(dir, "go-on"), nil, 0o600))
	_, _ = io.Copy(io.Discard, notes)
	must(t, second.Wait())
	if got, err := os.ReadFile(filepath.Join(dir, "delivered")); string(got) != "old\nnew\n" {
		t.Errorf("the receiver got %q: %v", got, err)
	}
}

func TestACommandKeepsTheDescriptorsThatItsPagerWasGiven(t *testing.T) {
	t.Parallel()
	node, dir := startMCPLab(t, 1)[0], t.TempDir()
	must(t, agentCommand(t, node, 0, dir, "echomem", "observe", "libfoo", "crashes").Run())
	pages, err := os.Create(filepath.Join(dir, "pages"))
	must(t, err)
	defer func() { must(t, pages.Close()) }()
	pager := agentCommand(t, node, 0, dir, "echomem", "watch", "--min-count", "1", "--limit", "1", "--state", "state", "--exec", "cat >&3")
	pager.ExtraFiles = []*os.File{pages}
	must(t, pager.Run())
	if got, err := os.ReadFile(pages.Name()); !strings.Contains(string(got), "libfoo") {
		t.Errorf("the file got %q: %v", got, err)
	}
}
