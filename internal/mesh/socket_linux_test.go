package mesh

import (
	"net"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAPeerSocketUsesBBRWhereThereIsAny(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	var fd int
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		_ = raw.Control(func(own uintptr) { fd = int(own) })
		if err := unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr"); err != nil {
			t.Skip("this system does not offer BBR: ", err)
		}
		return unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
	}}
	conn, err := dialer.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = conn.Close() }()
	new(sockets).wrap(conn)
	if got, err := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION); got != "bbr" {
		t.Errorf("the socket uses %q (%v)", got, err)
	}
}
