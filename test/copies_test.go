//go:build linux

package test

import (
	"testing"

	"tallowreach.example/echomem/test/lab"
	"tallowreach.example/echomem/test/workload"
)

func TestCopiesNeverCountThroughSplits(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.Up(t, lab.Plan{Nodes: 4})
		run := recordWith(t, l, func(c *workload.Config) { c.Copies = true })
		l.Inflict(*seed, *rounds, lab.Splits)
		run.check("copy shown")
	})
}
