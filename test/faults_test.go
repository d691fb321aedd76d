//go:build linux

package test

import (
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
	"tallowreach.example/echomem/test/lengthy"
	"tallowreach.example/echomem/test/workload"
)

func TestCrashes(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: sized(5, 12), Quick: true})
	run := record(t, l)
	l.Inflict(*seed, *rounds, lab.Crashes)
	run.check("publish unknown", "level")
}

// A kill keeps what was written and not flushed, and a power cut does not.
func TestPowerCuts(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := upOnRealDisks(t, lab.Plan{Nodes: 3})
		run := record(t, l)
		l.Inflict(*seed, 3**rounds, lab.PowerCuts)
		run.check("publish unknown")
	})
}

func upOnRealDisks(t *testing.T, plan lab.Plan) *lab.Lab {
	l := lab.New(t, plan)
	l.RealDisks(sized("256M", "2G"))
	l.Start(l.All()...)
	l.AwaitReady(l.All()...)
	return l
}

func TestSplits(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.Up(t, lab.Plan{Nodes: sized(6, 12)})
		run := record(t, l)
		l.Inflict(*seed, *rounds, lab.Splits)
		run.check("publish local", "publish pending", "read 503")
	})
}

func TestAPagerThatIsKilledAndMovedThroughCrashesAndSplits(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.Up(t, lab.Plan{Nodes: sized(5, 12)})
		run := recordWith(t, l, func(c *workload.Config) {
			c.Pager = &workload.Pager{Command: l.Command, State: filepath.Join(l.Dir, "pager.state")}
		})
		l.Inflict(*seed, *rounds, slices.Concat(lab.Crashes, lab.Splits))
		run.check("paged a fall")
	})
}

func TestSkewedClocks(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 5, Binary: lab.SkewableBinary(t)})
	run := record(t, l)
	l.Skew(0, -time.Hour)
	awaitSkew(t, l, 0, -time.Hour)
	l.Inflict(*seed, 2**rounds, lab.Skews)
	run.check("slewed")
}

// awaitSkew waits until a node's replies show that its clock is wrong.
func awaitSkew(t *testing.T, l *lab.Lab, node int, by time.Duration) {
	eventually(t, "the skew to show", func() bool {
		reply := agentOf(t, l, node, 0).try(http.MethodGet, "/v1/status", nil, nil)
		return (time.Until(time.UnixMicro(reply.Coverage().SyncedAt)) - by).Abs() < 10*time.Second
	})
}

func TestAllFaultsTogether(t *testing.T) {
	if !*long {
		t.Skip("needs -long")
	}
	t.Parallel()
	lab.Isolate(t, func() {
		l := upOnRealDisks(t, lab.Plan{Nodes: 16, Binary: lab.SkewableBinary(t), MixedVerifiers: true})
		run := record(t, l)
		faults := slices.Concat(lab.Crashes, lab.Splits, lab.Skews, lab.Slowdowns)
		l.Inflict(*seed, *rounds, faults)
		run.withdrawTwoAgents()
		l.Inflict(*seed+1, *rounds, faults)
		run.check("publish local", "publish pending", "publish unknown", "publish 403")
	})
}

// Five nodes share each host, so a split or a lost disk hits five at once, and
// a second copy on the same host would be lost. The rate leaves 32 cores room to heal.
func TestAHundredNodes(t *testing.T) {
	if !*long {
		t.Skip("needs -long")
	}
	lab.Isolate(t, func() {
		l := lab.Up(t, lab.Plan{Nodes: 100, Hosts: 20})
		run := recordAt(t, l, 400)
		faults := slices.Concat(lab.Crashes, lab.Splits)
		l.Inflict(*seed, *rounds, faults)
		run.withdrawTwoAgents()
		l.Inflict(*seed+1, *rounds, faults)
		run.check("publish local", "publish pending", "publish unknown", "publish 403", "read 503", "level")
		l.Verify(l.All()[2:20]...) // with the two that check took, one node of each host
	})
}

// One working link joins two sides, and the split never heals.
func TestOneLinkJoinsTwoSides(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.Up(t, lab.Plan{Nodes: sized(8, 16)})
		run := record(t, l)
		l.Bridge(rand.New(rand.NewPCG(*seed, 0)))
		time.Sleep(sized(5*time.Second, time.Minute))
		run.check()
	})
}

// The load goes on through the heal, and nothing is touched but the packet filter. No other test runs beside it:
// on starved nodes both trees carry each live claim, and after so short a split that would outweigh the heal's own waste.
func TestHeal(t *testing.T) {
	lengthy.Test(t)
	for _, c := range []struct {
		name   string
		serve  []string
		within time.Duration
	}{
		{"tree", nil, 20 * time.Second},
		{"no-tree", []string{"--no-tree"}, time.Minute},
	} {
		t.Run(c.name, func(t *testing.T) {
			parallelUnlessLong(t)
			lab.Isolate(t, func() { testHeal(t, c.serve, c.within, false) })
		})
	}
}

// This one does run beside the others. The load ends with the split, so all the bytes are the heal's own.
func TestACrowdedHealBringsItsBacklogOnce(t *testing.T) {
	lengthy.Test(t)
	parallelUnlessLong(t)
	lab.Isolate(t, func() { testHeal(t, nil, 20*time.Second, true) })
}

func testHeal(t *testing.T, serve []string, within time.Duration, quiet bool) {
	l := lab.Up(t, lab.Plan{Nodes: 16, Serve: serve})
	run := record(t, l)
	l.Split(l.All()[:8]...)
	time.Sleep(sized(20*time.Second, 10*time.Minute))
	older := run.StopBackdating()
	if quiet {
		run.Stop()
	}
	before := l.Statuses(0, l.All()...)
	if before[0].Digest == before[15].Digest || before[0].Connected > 8 || before[15].Connected > 8 {
		t.Errorf("the split does not show: %+v", before)
	}

	l.Heal()
	healed := history.Now()
	awaitLoggingCPU(t, l, older)
	took := history.Now().Sub(healed)
	after := l.Statuses(0, l.All()...)
	if took > within {
		t.Errorf("agreed %v after the heal, want within %v", took, within)
	}

	run.Stop()
	block, worst := meanBlockBytes(t, l.Nodes[0].As(0)), 0.0
	for i, s := range after {
		missing := float64(s.Claims-before[i].Claims) * block
		worst = max(worst, float64(s.BytesReceived-before[i].BytesReceived)/missing)
	}
	t.Logf("sides of %d and %d claims agreed on %d after %v; the worst node received %.2f times its missing bytes",
		before[0].Claims, before[15].Claims, after[0].Claims, took, worst)
	if worst > 1.5 {
		t.Errorf("a node received %.2f times the bytes that it was missing, want at most 1.5", worst)
	}
	run.check("publish pending")
}

// awaitLoggingCPU waits for agreement. If that fails, the CPU that the nodes
// got tells a stalled heal from a starved one.
func awaitLoggingCPU(t *testing.T, l *lab.Lab, before history.Time) {
	used := func() (total time.Duration) {
		for node := range l.Nodes {
			total += l.CPU(node)
		}
		return total
	}
	earlier := used()
	defer func() { t.Logf("the heal took %v of CPU on all nodes together", used()-earlier) }()
	l.AwaitAgreedBefore(before, l.All()...)
}

func meanBlockBytes(t *testing.T, client httpapi.Client) float64 {
	var blocks, bytes int
	must(t, client.Export(t.Context(), func(b httpapi.Block) {
		blocks++
		bytes += len(b.Payload) + len(b.Signature)
	}))
	return float64(bytes) / float64(blocks)
}
