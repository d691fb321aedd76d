//go:build !linux

package pause

// Sharpen does nothing here, where timers have no slack to set.
func Sharpen() {}

// Relax does nothing here.
func Relax() {}
