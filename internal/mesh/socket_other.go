//go:build !linux

package mesh

import (
	"net"
	"syscall"
)

func shareLocalPorts(_, _ string, _ syscall.RawConn) error { return nil }

func rideOutLoss(*net.TCPConn) {}
