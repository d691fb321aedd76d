package mesh

import (
	"math"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// shareLocalPorts has a dial from a fixed address choose its port as it connects, and not as it binds. A bound port
// is lost to every other connection on the machine, and the search for one spins in the kernel once they are scarce.
func shareLocalPorts(_, _ string, c syscall.RawConn) error {
	return c.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) // the dial works without it
	})
}

// rideOutLoss asks for BBR. Cubic, the usual default, takes each lost packet for congestion, and between distant
// sites then carries less than the lab publishes. Where the system does not offer BBR, the socket stays as it is.
func rideOutLoss(tcp *net.TCPConn) (refusal error) {
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			refusal = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
		})
	}
	return refusal
}

// leastRoundTrip returns the shortest round trip that the kernel has seen on a connection, which load does not lengthen.
func leastRoundTrip(tcp *net.TCPConn) (least time.Duration) {
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Min_rtt != math.MaxUint32 {
				least = time.Duration(info.Min_rtt) * time.Microsecond
			}
		})
	}
	return least
}

// isHeldUp reports whether the network delays what is sent on a connection: its round trip is long, or bytes wait that
// the peer has room for. A peer that is slow to read does not count, and nor does a path that carries nothing at all.
func isHeldUp(tcp *net.TCPConn) (held bool) {
	const (
		longTripMicros = 250_000
		cutMillis      = 1000
	)
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Last_ack_recv < cutMillis {
				held = info.Rtt > longTripMicros || info.Notsent_bytes > 0 && info.Snd_wnd > (info.Unacked+1)*info.Snd_mss
			}
		})
	}
	return held
}
