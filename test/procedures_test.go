//go:build linux

package test

import (
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/lab"
	"tallowreach.example/echomem/test/workload"
)

// Nodes are drained, rekeyed, replaced and restored, and the holders of pending claims are lost. Meanwhile
// agents send requests again up to ten seconds late, when they may have retracted or observed since.
func TestProceduresUnderLoad(t *testing.T) {
	if !*long {
		t.Skip("needs -long")
	}
	for name, policy := range map[string]bool{"keeping all": false, "under a policy": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lab.Isolate(t, func() {
				l := lab.Up(t, lab.Plan{Nodes: 5})
				run := recordWith(t, l, func(c *workload.Config) { c.Rate, c.Reads, c.Late = 200, 150, 10*time.Second })
				l.StopAgents = run.StopAgents
				if policy {
					run.retain(func(*history.Policy) {})
				}
				l.Inflict(*seed, *rounds, slices.Concat(lab.Procedures, lab.Crashes[:3], lab.Splits[:2]))
				l.Inflict(*seed, 1, []lab.Fault{lab.LoseHolders})
				outcomes := []string{"publish local", "publish pending", "publish unknown", "drained", "moved claim sent again"}
				if policy {
					run.checkExpiry(outcomes...)
				} else {
					run.check(outcomes...)
				}
			})
		})
	}
}
