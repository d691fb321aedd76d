//go:build linux

package lab

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"tallowreach.example/echomem/test/history"
)

// Wipe removes a stopped node's data.
func (l *Lab) Wipe(node int) {
	start := history.Now()
	l.must(os.RemoveAll(l.DataDir(node)))
	l.record(history.Event{Op: history.DiskLost, Node: l.Nodes[node].Name, Host: l.host(node)}, start)
}

// Drain runs `drain` on a node, which must succeed.
func (l *Lab) Drain(node int) {
	l.t.Helper()
	start := history.Now()
	l.MustRun(l.Nodes[node].As(0), "drain", "--dir", l.NodeDir(node), "--timeout", Patience.String())
	l.record(history.Event{Op: history.Drained, Node: l.Nodes[node].Name}, start)
}

// Undrain has drained nodes stay after all, from their next start.
func (l *Lab) Undrain(nodes ...int) {
	for _, node := range nodes {
		l.must(os.Remove(filepath.Join(l.DataDir(node), "drained")))
	}
}

// Copy copies a stopped node's data, and returns how to put the copy back
// while the node is stopped.
func (l *Lab) Copy(node int) (putBack func()) {
	old, err := os.MkdirTemp(l.Dir, "old-")
	l.must(err)
	l.must(os.CopyFS(old, os.DirFS(l.DataDir(node))))
	return func() {
		start := history.Now()
		l.Wipe(node)
		run(l.t, "", "mv", old, l.DataDir(node)) // which can cross file systems
		l.record(history.Event{Op: history.PutBack, Node: l.Nodes[node].Name}, start)
	}
}

// SmallDisk moves a stopped node's whole folder to a file system of its own.
// fill uses up the space that is left, and free gives it back. It needs Isolate.
func (l *Lab) SmallDisk(node int, bytes int64) (fill, free func()) {
	dir := l.NodeDir(node)
	l.moveToMemory(dir, bytes)
	filler := filepath.Join(dir, "filler")
	fill = func() {
		l.note("fill the disk of", []int{node})
		file, err := os.OpenFile(filler, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		l.must(err)
		defer func() { _ = file.Close() }()
		if _, err := file.Write(make([]byte, bytes)); !errors.Is(err, syscall.ENOSPC) {
			l.t.Fatalf("filling the disk: got %v, want ENOSPC", err)
		}
	}
	free = func() {
		l.note("free the disk of", []int{node})
		l.must(os.Remove(filler))
	}
	return fill, free
}

// QuietDisk moves the folders of all nodes, stopped or yet to be enrolled, where no other test's writes delay a flush. It needs Isolate.
func (l *Lab) QuietDisk() { l.moveToMemory(filepath.Dir(l.NodeDir(0)), 64<<30) }

func (l *Lab) moveToMemory(dir string, bytes int64) {
	mustBeIsolated(l.t)
	l.must(os.Rename(dir, dir+".moved"))
	l.must(os.Mkdir(dir, 0o700))
	l.must(syscall.Mount("tmpfs", dir, "tmpfs", 0, fmt.Sprintf("size=%d,mode=0700", bytes)))
	l.t.Cleanup(func() { l.must(syscall.Unmount(dir, syscall.MNT_DETACH)) })
	entries, err := os.ReadDir(dir + ".moved")
	l.must(err)
	for _, entry := range entries {
		run(l.t, "", "mv", filepath.Join(dir+".moved", entry.Name()), dir)
	}
}
