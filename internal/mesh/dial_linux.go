package mesh

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// shareLocalPorts has a dial from a fixed address choose its port as it connects, and not as it binds. A bound port
// is lost to every other connection on the machine, and the search for one spins in the kernel once they are scarce.
func shareLocalPorts(_, _ string, c syscall.RawConn) error {
	return c.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) // the dial works without it
	})
}
