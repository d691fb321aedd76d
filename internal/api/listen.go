package api

import (
	"context"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// Listen opens a socket on which a slow reader can be told from one that has stopped.
//
// Left alone, the kernel queues megabytes for a reader, and wakes the writer only once a third of them
// have gone. At 20 KB a second that takes longer than patience. So each connection, which inherits
// the option, queues only about a chunk beyond what is in flight.
func Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 2*chunkBytes) // without it, all but slow readers are served
		})
	}}
	config.SetMultipathTCP(false) // its sockets do not pass the option on
	return config.Listen(context.Background(), "tcp", address)
}
