//go:build !linux

package mesh

import "syscall"

func shareLocalPorts(_, _ string, _ syscall.RawConn) error { return nil }
