//go:build linux

package lab

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tallowreach.example/echomem/test/history"
)

// skewVariable names a file whose first 8 bytes are the seconds by which a
// SkewableBinary's clock is wrong.
const skewVariable = "ECHOMEM_TEST_SKEW"

// skewedNow replaces the start of time.Now. The file is mapped, so that a
// change steps the clock of a running node, as setting a machine's clock does.
const skewedNow = `var skew = func() []byte {
	path, _ := syscall.Getenv("` + skewVariable + `")
	fd, err := syscall.Open(path, syscall.O_RDONLY, 0)
	if err != nil {
		return make([]byte, 8)
	}
	defer syscall.Close(fd)
	mapped, err := syscall.Mmap(fd, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	return mapped
}()

func Now() Time {
	sec, nsec, mono := runtimeNow()
	for i, b := range skew {
		sec += int64(b) << (8 * i)
	}
`

// SkewableBinary builds the product on a time package whose wall clock Skew can
// set. Go reads the clock without libc, so a preloaded library cannot do it.
func SkewableBinary(t testing.TB) string {
	goroot, err := goEnv("GOROOT")
	if err != nil {
		t.Fatal(err)
	}
	file := filepath.Join(goroot, "src", "time", "time.go")
	return EditedBinary(t,
		Edit{file, "import (\n", "import (\n\t\"syscall\"\n"},
		Edit{file, "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n", skewedNow})
}

// Skew makes a node's clock wrong by whole seconds, running or not. It needs a SkewableBinary.
func (l *Lab) Skew(node int, by time.Duration) {
	defer l.record(history.Event{Op: history.Skewed, Node: l.Nodes[node].Name, Skew: by}, history.Now())
	file, err := os.OpenFile(l.skewFile(node), os.O_WRONLY, 0)
	l.must(err)
	l.must(binary.Write(file, binary.LittleEndian, int64(by/time.Second)))
	l.must(file.Close())
}

// skewFile makes the node's file if there is none yet.
func (l *Lab) skewFile(node int) string {
	path := filepath.Join(l.Dir, l.Nodes[node].Name+".skew")
	if _, err := os.Stat(path); err != nil {
		l.must(os.WriteFile(path, make([]byte, 8), 0o600))
	}
	return path
}
