//go:build !linux

package mesh

import (
	"errors"
	"net"
	"syscall"
)

func shareLocalPorts(_, _ string, _ syscall.RawConn) error { return nil }

func rideOutLoss(*net.TCPConn) error { return errors.ErrUnsupported }
