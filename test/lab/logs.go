//go:build linux

package lab

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// LogPath returns the file that has all that a node has printed.
func (l *Lab) LogPath(node int) string { return filepath.Join(l.Dir, l.Nodes[node].Name+".log") }

// showLogs prints the end of each node's log, or a crash from its start, since CI's folders are lost.
func (l *Lab) showLogs() {
	const linesInAll, linesOfACrash = 120, 40
	for node := range l.Nodes {
		log, _ := os.ReadFile(l.LogPath(node)) // a node that never started has none
		lines := slices.Collect(strings.Lines(string(log)))
		from := max(0, len(lines)-1-linesInAll/len(l.Nodes))
		if crash := slices.IndexFunc(lines, beginsCrash); crash >= 0 {
			from, lines = crash, lines[:min(len(lines), crash+linesOfACrash)]
		}
		l.t.Logf("the log of %s, from line %d:\n%s", l.Nodes[node].Name, from+1, strings.Join(lines[from:], ""))
	}
}

func beginsCrash(line string) bool {
	return strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ")
}
