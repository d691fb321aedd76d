//go:build linux

package test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tallowreach.example/echomem/test/lab"
)

// The last release knows a report only by its own run. Each history is of one process. It must count 1 at the latest
// feature level, and below that what the last release alone would count.
func TestOneProcessCountsOnceBesideImportsOfTheLastRelease(t *testing.T) {
	t.Parallel()
	older, newer, dir := lab.ReleasedBinary(t), lab.Binary(t), t.TempDir()
	const report = "==7==ERROR: AddressSanitizer: heap-buffer-overflow on address 0x60%[1]d\n#0 0x55aa000010%[1]d in main a.c:%[1]d\nSUMMARY: AddressSanitizer: heap-buffer-overflow\n"
	first, second := fmt.Sprintf(report, 14), fmt.Sprintf(report, 15)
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
				want := 1
				if level < 3 && n < 2 { // the second file has a report that the first lacks
					want = 2
				}
				same(t, "the count of "+project, agents[0].list("/v1/findings", "prefix", project).Findings[0].Count, want)
			}
		}
	}
	countsOnce(2)
	importResolved := func(program string) {
		l.Binary = program
		for _, file := range []string{"whole", "fatal"} {
			for _, run := range []string{"", "job"} {
				l.MustRun(agents[0].Client, "import", filepath.Join(dir, file), "--project", "resolved-"+file+run, "--run="+run)
			}
		}
	}
	importResolved(older)
	for _, f := range agents[0].list("/v1/findings", "prefix", "resolved").Findings {
		l.MustRun(agents[0].Client, "resolve", f.ID)
	}
	l.Binary = newer
	l.Finalize(0)
	countsOnce(level(t))

	// The same logs now have more names, but are no news.
	importResolved(newer)
	resolved := agents[0].list("/v1/findings", "prefix", "resolved").Findings
	same(t, "the resolved findings", len(resolved), 4)
	for _, f := range resolved {
		same(t, "the open count of "+f.Subject, *f.OpenCount, 0)
	}
}
