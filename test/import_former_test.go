//go:build linux

package test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tallowreach.example/echomem/test/lab"
)

// scansAt gives the report of each run of a scanner that finds one thing at a location.
func scansAt(location string) func(run string) string {
	return func(run string) string {
		return fmt.Sprintf(`{"version":"2.1.0","runs":[{"tool":{"driver":{"name":"t"}},"results":[{"ruleId":"R","message":{"text":%q},"locations":[%s]}]}]}`, run, location)
	}
}

// fuzzedWith gives the log of a fuzzer with fixed addresses, in which only the seed differs.
func fuzzedWith(seed string) string {
	return "INFO: Seed: " + seed + "\n==1==ERROR: AddressSanitizer: SEGV on unknown address 0x0\n    #0 0x555555688e11 in peek /w/null.c:2\n==1==ABORTING\n"
}

// One agent ran a tool twice, and another has a copy of the first report, which an earlier release imported under other names.
func TestACopyOfAReportThatIsStoredUnderOtherNamesAddsNothing(t *testing.T) {
	t.Parallel()
	newer, file := lab.Binary(t), filepath.Join(t.TempDir(), "report")
	l := lab.Up(t, lab.Plan{Nodes: 1})
	author, copier := agentOf(t, l, 0, 0), agentOf(t, l, 0, 1)
	for project, c := range map[string]struct {
		older  string
		report func(run string) string
	}{
		"seed": {lab.ReleasedBinary(t), fuzzedWith},
		"host": {lab.BinaryOf(t, lab.Level3Release), scansAt(`{"physicalLocation":{"artifactLocation":{"uri":"https://q7d2m9x4k1z8w5t3.hooks.example"}}}`)},
	} {
		highest := func(program string, by agent, run string) (count int) {
			must(t, os.WriteFile(file, []byte(c.report(run)), 0o600))
			l.Binary = program
			l.MustImport(by.Client, file, "--project", project)
			for _, f := range by.list("/v1/findings", "prefix", project).Findings {
				count = max(count, f.Count)
			}
			return count
		}
		highest(c.older, author, "1")
		same(t, project+": the count with the copy", highest(newer, copier, "1"), 1)
		same(t, project+": the count with its author's second run", highest(newer, author, "2"), 1)
		same(t, project+": the count with the copier's own run", highest(newer, copier, "3"), 2)
	}
}
