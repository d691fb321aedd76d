//go:build amd64 || arm64

package disk

import (
	"errors"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadAt lets the rest of the process run while it waits for the disk.
//
// Go takes a system call to be brief, and leaves its processor idle until the runtime's monitor next looks. On a node that
// is 10 to 20 ms, and it may have one processor. So this first asks for what is cached, and gives up the processor for the rest.
func (f *osFile) ReadAt(p []byte, offset int64) (n int, err error) {
	if len(p) > 0 && !f.neverWaits.Load() {
		n = f.readSome(p, offset)
	}
	if n < len(p) { // for the errors, and the end of the file
		var more int
		more, err = f.File.ReadAt(p[n:], offset+int64(n))
		n += more
	}
	return n, err
}

func (f *osFile) readSome(p []byte, offset int64) int {
	f.closing.RLock()
	defer f.closing.RUnlock()
	n, err := unix.Preadv2(f.fd, [][]byte{p}, offset, unix.RWF_NOWAIT)
	if errors.Is(err, unix.EOPNOTSUPP) || errors.Is(err, unix.ENOSYS) { // such as tmpfs
		f.neverWaits.Store(true)
	}
	if n = max(n, 0); n < len(p) && (n > 0 || errors.Is(err, unix.EAGAIN)) {
		waits.Add(1)
		n += preadBlocking(f.fd, p[n:], offset+int64(n))
	}
	return n
}

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// preadBlocking returns 0 for an error. The runtime has promised to keep these two functions (go.dev/issue/67401).
// Between them the stack must not grow, and the race detector must not run.
//
//go:nosplit
//go:norace
func preadBlocking(fd int, p []byte, offset int64) int {
	entersyscallblock()
	n, _, errno := syscall.RawSyscall6(unix.SYS_PREAD64, uintptr(fd), uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), uintptr(offset), 0, 0)
	exitsyscall()
	if errno != 0 {
		return 0
	}
	return int(n)
}
