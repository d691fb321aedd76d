//go:build !linux

package cluster

import "syscall"

// childAttributes asks for nothing: only Linux can signal a child when its parent dies.
func childAttributes() *syscall.SysProcAttr { return nil }
