//go:build linux

package lab

import (
	"math/rand/v2"
	"net"
	"strconv"
	"syscall"
	"testing"
)

// highestPort is where the blocks end.
const highestPort = 7000

// FreePorts returns the first of n ports that are the test's until it ends.
// They lie below the kernel's own range, in a block whose first port is held as its lock.
// More than a block needs Isolate.
func FreePorts(t testing.TB, n int) int {
	const block, lowest = 100, 2000
	if n >= block {
		mustBeIsolated(t) // where the ports above the blocks are free too
		return highestPort
	}
	for range 1000 {
		first := lowest + block*rand.IntN((highestPort-lowest)/block)
		if anyListener(t, first+1, n) {
			continue
		}
		if lock, err := net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(first)); err == nil {
			t.Cleanup(func() { _ = lock.Close() })
			return first + 1
		}
	}
	t.Fatal("no free block of ports")
	return 0
}

// anyListener reports whether some program listens on one of n ports, at any address. It only binds: a process that is
// being started holds a copy of every socket for a moment, and a listening one would keep the port from its node.
func anyListener(t testing.TB, first, n int) bool {
	for port := first; port < first+n; port++ {
		socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
		if err != nil {
			t.Fatal(err)
		}
		free := syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1) == nil &&
			syscall.Bind(socket, &syscall.SockaddrInet4{Port: port}) == nil
		_ = syscall.Close(socket)
		if !free {
			return true
		}
	}
	return false
}
