//go:build !linux

package mesh

import (
	"errors"
	"net"
	"syscall"
	"time"
)

func shareLocalPorts(_, _ string, _ syscall.RawConn) error { return nil }

func rideOutLoss(*net.TCPConn) error { return errors.ErrUnsupported }

func leastRoundTrip(*net.TCPConn) time.Duration { return 0 }

func isHeldUp(*net.TCPConn) bool { return false }
