//go:build !linux

package sigtables

import "context"

// Run does nothing here, since only Linux can seal a file.
func Run(context.Context, Config) {}
