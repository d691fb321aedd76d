//go:build !linux

package pause

// readUsage finds no wait here, so nothing rests.
func readUsage() usage { return usage{} }
