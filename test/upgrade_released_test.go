//go:build linux

package test

import (
	"testing"

	"tallowreach.example/echomem/test/lab"
	"tallowreach.example/echomem/test/lengthy"
)

// The older program is the real release, so this holds the wire, the files and the way back to what that can read.
func TestALabOfTheLastReleaseRollsToThisOne(t *testing.T) {
	lengthy.Test(t)
	parallelUnlessLong(t)
	lab.Isolate(t, func() {
		rollingUpgrade(t, sized(6, 24), lab.ReleasedBinary(t), lab.Binary(t), 2, level(t), func(*roller) {})
	})
}
