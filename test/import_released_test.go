//go:build linux

package test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tallowreach.example/echomem/test/lab"
)

func overflowAt(line int) string {
	return fmt.Sprintf("==7==ERROR: AddressSanitizer: heap-buffer-overflow on address 0x60%[1]d\n#0 0x55aa000010%[1]d in main a.c:%[1]d\nSUMMARY: AddressSanitizer: heap-buffer-overflow\n", line)
}

// Each history is of one process, whose log two agents import in parts. It must count 1, before the finalize and after.
func TestOneProcessCountsOnceBesideImportsOfTheLastRelease(t *testing.T) {
	t.Parallel()
	older, newer, dir := lab.ReleasedBinary(t), lab.Binary(t), t.TempDir()
	first, second := overflowAt(14), overflowAt(15)
	for name, text := range map[string]string{"first": first, "second": second, "whole": first + second, "fatal": first + "==7==ABORTING\n"} {
		must(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	l := lab.Up(t, lab.Plan{Nodes: 1, Binary: older})
	l.Stop(0)
	l.Binary = newer
	l.Start(0)
	l.AwaitReady(0)
	agents := []agent{agentOf(t, l, 0, 0), agentOf(t, l, 0, 1)}
	type step struct{ program, file string }
	countsOnce := func(level int) {
		eventually(t, "the level", func() bool { return levelOf(agents[0]) == level })
		for n, history := range [][]step{
			{{newer, "first"}, {newer, "second"}},
			{{older, "first"}, {newer, "whole"}},
			{{older, "whole"}, {newer, "second"}},
			{{newer, "whole"}, {older, "second"}},
			{{older, "fatal"}, {newer, "first"}},
			{{newer, "first"}, {older, "fatal"}},
			{{newer, "fatal"}, {newer, "first"}},
			{{newer, "first"}, {newer, "fatal"}},
		} {
			for _, run := range []string{"", "job"} { // which the first importer gives
				project := fmt.Sprintf("level%d-history%d-%s.", level, n, run)
				for i, s := range history {
					l.Binary = s.program
					l.MustImport(agents[i].Client, filepath.Join(dir, s.file), "--project", project, "--run="+run)
					run = ""
				}
				same(t, "the count of "+project, agents[0].list("/v1/findings", "prefix", project).Findings[0].Count, 1)
			}
		}
	}
	countsOnce(4)
	importResolved := func(program string) {
		l.Binary = program
		for _, file := range []string{"whole", "fatal"} {
			for _, run := range []string{"", "job"} {
				l.MustImport(agents[0].Client, filepath.Join(dir, file), "--project", "resolved-"+file+run, "--run="+run)
			}
		}
	}
	importResolved(older)
	for _, f := range agents[0].list("/v1/findings", "prefix", "resolved").Findings {
		l.MustRun(agents[0].Client, "resolve", f.ID)
	}
	l.Binary = newer
	awaitOneReleaseOnTheRoster(t, l)
	l.Finalize(0)
	countsOnce(level(t))

	importResolved(newer) // the same logs are no news
	resolved := agents[0].list("/v1/findings", "prefix", "resolved").Findings
	same(t, "the resolved findings", len(resolved), 4)
	for _, f := range resolved {
		same(t, "the open count of "+f.Subject, *f.OpenCount, 0)
	}
}

func TestTheLastReleasesImportUndoesNoRetraction(t *testing.T) {
	t.Parallel()
	older, newer, log := lab.ReleasedBinary(t), lab.Binary(t), filepath.Join(t.TempDir(), "log")
	must(t, os.WriteFile(log, []byte(overflowAt(3)), 0o600))
	l := lab.Up(t, lab.Plan{Nodes: 1})
	a, other := agentOf(t, l, 0, 0), agentOf(t, l, 0, 1)
	for n, runs := range [][2]string{{"", ""}, {"job", ""}, {"job", "job"}} {
		project := fmt.Sprintf("history%d.", n)
		count := func() int { return a.list("/v1/findings", "prefix", project).Findings[0].Count }
		var imported struct{ Claims []struct{ ID string } }
		l.Binary = newer
		must(t, json.Unmarshal(l.MustRun(a.Client, "import", log, "--project", project, "--run="+runs[0], "--json"), &imported))
		l.MustRun(a.Client, "retract", imported.Claims[0].ID)
		l.Binary = older
		l.MustRun(a.Client, "import", log, "--project", project, "--run="+runs[1])
		same(t, "the count of "+project, count(), 0)
		l.MustRun(other.Client, "import", log, "--project", project)
		same(t, "that count with another agent's import", count(), 1)
	}
}
