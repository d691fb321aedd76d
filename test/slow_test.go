//go:build linux

package test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/test/checker"
	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
	"tallowreach.example/echomem/test/lengthy"
	"tallowreach.example/echomem/test/workload"
)

var (
	benchNodes = flag.Int("nodes", 60, "nodes in BenchmarkSlowMachine")
	benchRate  = flag.Float64("rate", 1333, "its claims a second")
	benchCalm  = flag.Duration("calm", 15*time.Second, "how long it measures before the fault")
	benchSlow  = flag.Duration("slow", 30*time.Second, "and during it")
)

func TestSlowMachines(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	lab.Isolate(t, func() {
		l := upOnRealDisks(t, lab.Plan{Nodes: sized(5, 12)})
		run := record(t, l)
		l.Inflict(*seed, *rounds, lab.Slowdowns)
		run.check("slow")
	})
}

var hindrances = map[string]func(*lab.Lab, ...int) (mend func()){
	"disk": (*lab.Lab).SlowDisks, "link": (*lab.Lab).SlowLinks, "process": (*lab.Lab).SlowProcesses,
	"killed": (*lab.Lab).Dead, "frozen": (*lab.Lab).Frozen,
}

// BenchmarkSlowMachine hinders one node, or a twentieth of them, in mid-run, and prints what the others' agents saw.
// It fails only if a promise was broken. test/cmd/README.md explains the figures.
func BenchmarkSlowMachine(b *testing.B) {
	for _, way := range slices.Sorted(maps.Keys(hindrances)) {
		for _, place := range []string{"root", "second", "inner", "leaf", "twentieth"} {
			b.Run(way+"/"+place, func(b *testing.B) { lab.Isolate(b, func() { benchmarkSlow(b, way, place) }) })
		}
	}
}

func benchmarkSlow(b *testing.B, way, place string) {
	const warmUp, settling = 5 * time.Second, 10 * time.Second
	debug.SetGCPercent(300) // collections would count as the nodes' delays
	l := lab.New(b, lab.Plan{Nodes: *benchNodes})
	if !*alone {
		l.QuietDisk()
	}
	victims := startWithVictims(b, l, place, way == "disk")
	run := recordWith(b, l, func(c *workload.Config) {
		c.Rate, c.Reads, c.Bursts, c.Feeds, c.Watches = *benchRate, 200, true, 64, 0
		c.Withdrawals, c.Resolves, c.Void = false, false, nil // releases differ in how they count these
	})
	time.Sleep(warmUp)
	calm := history.Now()
	time.Sleep(*benchCalm)
	if now, ok := placesIn(l)[place]; ok && way != "disk" {
		victims = []int{now}
	}
	hindered := history.Now()
	mend := hindrances[way](l, victims...)
	time.Sleep(*benchSlow)
	mended := history.Now()
	mend()
	time.Sleep(2 * time.Second)
	if place == "twentieth" {
		hindered = hindered.Add(settling)
	}

	report := run.reportOn(checker.Period{From: calm, To: calm.Add(*benchCalm - time.Second)}, checker.Period{From: hindered, To: mended})
	delete(report.Violations, checker.Explains)
	if len(report.Violations) > 0 { // older releases do not explain
		b.Errorf("broken promises:\n%v", report)
	}
	before, w := report.Periods[0], report.Periods[1]
	fmt.Printf("\nslow %s/%s %v of %d: counted p99 %v (calm %v); 201 p99 %v (calm %v); %d claims, %d with one copy; %d publishes (%d with 429) and %d reads refused; agreed after %v\n",
		way, place, victims, len(l.Nodes), w.WorstNodeP99, before.WorstNodeP99, w.WorstStoredP99, before.WorstStoredP99,
		w.Stored+w.Local+w.Pending+w.Failed, w.Local, w.Refused, w.Overloaded, w.ReadsRefused, report.AgreedAfter.Round(time.Millisecond))
}

// startWithVictims starts the lab, and returns the nodes to hinder. To give them disks of
// their own it has to restart the lab, which may change their places.
func startWithVictims(b *testing.B, l *lab.Lab, place string, ownDisks bool) []int {
	victims := rand.New(rand.NewPCG(*seed, 0)).Perm(len(l.Nodes))[:max(1, len(l.Nodes)/20)]
	for range 5 {
		l.Start(l.All()...)
		awaitWhole(l)
		time.Sleep(3 * time.Second)
		if place != "twentieth" {
			victim, ok := placesIn(l)[place]
			if !ok {
				b.Skipf("a lab of %d has no such place", len(l.Nodes))
			}
			victims = []int{victim}
		}
		lacking := slices.DeleteFunc(slices.Clone(victims), l.HasRealDisk)
		if !ownDisks || len(lacking) == 0 {
			return victims
		}
		l.Stop(l.All()...)
		for _, node := range lacking {
			l.RealDisk(node, "2G")
		}
	}
	b.Fatal("another node is in that place after each restart")
	return nil
}

// placesIn returns a node of each kind that the lab has: the root of each tree, the inner node
// with the most children, and a leaf. The roots keep the second copies in a small lab.
func placesIn(l *lab.Lab) map[string]int {
	statuses, children := l.Statuses(0, l.All()...), map[string]int{}
	for _, s := range statuses {
		children[s.Uplink]++
		children[s.SecondUplink]++
	}
	twoTrees := slices.ContainsFunc(statuses, func(s httpapi.Status) bool { return s.SecondUplink != "" })
	places := map[string]int{}
	for node, s := range statuses {
		place := "inner"
		switch {
		case s.Uplink == "":
			place = "root"
		case s.SecondUplink == "" && twoTrees:
			place = "second"
		case children[s.Node] == 0:
			place = "leaf"
		}
		if best, ok := places[place]; !ok || children[s.Node] > children[statuses[best].Node] {
			places[place] = node
		}
	}
	return places
}
