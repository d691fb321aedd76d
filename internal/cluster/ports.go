package cluster

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"

	"golang.org/x/sys/unix"
)

// Ports are reserved in blocks, below the range from which Linux picks the
// ports of outgoing connections: those would take a stopped node's port.
// That range begins at 32768 by default, but busy machines are often set lower.
const (
	firstReservable = 10000
	reservableEnd   = 16384
	portsPerBlock   = 32
	reserveAttempts = 200
)

// ReservePorts finds count free TCP ports in a row, for a cluster that must not
// disturb others on the machine. Until release, no other caller gets them, in
// any process: each block is marked by holding a UDP port.
func ReservePorts(count int) (first int, release func(), err error) {
	blocks := (count + portsPerBlock - 1) / portsPerBlock
	choices := (reservableEnd-firstReservable)/portsPerBlock - blocks + 1
	for attempt := 0; choices > 0 && attempt < reserveAttempts; attempt++ {
		first = firstReservable + portsPerBlock*rand.N(choices)
		if release, ok := reserve(first, count); ok {
			return first, release, nil
		}
	}
	return 0, nil, fmt.Errorf("found no %d free ports in a row between %d and %d", count, firstReservable, reservableEnd)
}

func reserve(first, count int) (release func(), ok bool) {
	var marks []io.Closer
	release = func() {
		for _, mark := range marks {
			_ = mark.Close()
		}
	}
	for i := range count {
		address := net.JoinHostPort(DefaultHost, strconv.Itoa(first+i))
		if i%portsPerBlock == 0 {
			mark, err := net.ListenPacket("udp", address)
			if err != nil {
				release()
				return nil, false
			}
			marks = append(marks, mark)
		}
		if !canListen(address) {
			release()
			return nil, false
		}
	}
	return release, true
}

// canListen binds a socket as a listener would, but never listens. A process
// that is being started holds a copy of every socket for a moment, and a copy
// of a listening one would keep the port from the node that it is meant for.
func canListen(address string) bool {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return false
	}
	family, target := unix.AF_INET6, unix.Sockaddr(&unix.SockaddrInet6{Port: resolved.Port, Addr: resolved.AddrPort().Addr().As16()})
	if ip := resolved.IP.To4(); ip != nil {
		family, target = unix.AF_INET, &unix.SockaddrInet4{Port: resolved.Port, Addr: [4]byte(ip)}
	}
	socket, err := unix.Socket(family, unix.SOCK_STREAM, 0)
	if err != nil {
		return false
	}
	unix.CloseOnExec(socket)
	defer func() { _ = unix.Close(socket) }()
	return unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1) == nil && unix.Bind(socket, target) == nil
}

func canListenOn(host string) bool { return canListen(net.JoinHostPort(host, "0")) }
