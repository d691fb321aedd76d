//go:build linux

package lab

import "path/filepath"

// Found runs `found` through a node that has been started.
func (l *Lab) Found(node int, flags ...string) {
	l.t.Helper()
	l.MustRun(l.Nodes[node].As(0), append([]string{"found", "--authority", filepath.Join(l.Dir, "authority.key")}, flags...)...)
}
