package hugepages

import (
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Map maps the first bytes of a file, read-only, at an address where Collapse can give them huge pages.
func Map(file *os.File, size int) (mapped []byte, unmap func() error, err error) {
	room, err := unix.Mmap(-1, 0, size+hugePage, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return nil, nil, os.NewSyscallError("mmap", err)
	}
	start := uintptr(unsafe.Pointer(&room[0]))
	mapped = room[roundUp(start)-start:][:size:size]
	unmap = func() error { return unix.Munmap(room) }
	_, err = unix.MmapPtr(int(file.Fd()), 0, unsafe.Pointer(&mapped[0]), uintptr(size), unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_FIXED|unix.MAP_POPULATE)
	if err != nil {
		return nil, nil, errors.Join(os.NewSyscallError("mmap", err), unmap())
	}
	return mapped, unmap, nil
}
