//go:build linux

package lab

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/slow"
)

// Slowdowns are the faults of a machine that is slow and not dead. They need RealDisks.
var Slowdowns = []Fault{slowing((*Lab).SlowDisks), slowing((*Lab).SlowLinks), slowing((*Lab).SlowProcesses)}

func slowing(slowDown func(*Lab, ...int) (mend func())) Fault {
	return func(l *Lab, rng *rand.Rand) {
		defer slowDown(l, l.oneOrTwoHosts(rng)...)()
		Linger(rng, 8*time.Second)
	}
}

// SlowDisks makes the nodes' writes wait for 0.8 s in each second. Each needs a RealDisk.
func (l *Lab) SlowDisks(nodes ...int) (mend func()) {
	mustBeIsolated(l.t)
	return l.hinder("slow disk", nodes, func(mendWith func(func() error, error)) {
		for _, node := range nodes {
			if !l.realDisks[node] { // or it would freeze a disk that others use
				l.t.Fatalf("%s has no disk of its own", l.Nodes[node].Name)
			}
			mendWith(slow.Disk(l.NodeDir(node)))
		}
	})
}

// SlowLinks lets each of the nodes' hosts send 8 Mbit/s to their peers. It needs Isolate, and must be mended before the next.
func (l *Lab) SlowLinks(nodes ...int) (mend func()) {
	mustBeIsolated(l.t)
	var hosts []string
	for _, node := range nodes {
		hosts = append(hosts, l.host(node))
	}
	slices.Sort(hosts)
	return l.hinder("slow link", nodes, func(mendWith func(func() error, error)) { mendWith(slow.Links("lo", slices.Compact(hosts)...)) })
}

// SlowProcesses stops the nodes for 0.4 s in each 0.5.
func (l *Lab) SlowProcesses(nodes ...int) (mend func()) {
	return l.hinder("slow process", nodes, func(mendWith func(func() error, error)) {
		for _, node := range nodes {
			mendWith(slow.Process(l.processes[node].cmd.Process.Pid))
		}
	})
}

// Dead is Kill and then Start, recorded as the nodes being slow.
func (l *Lab) Dead(nodes ...int) (mend func()) {
	return l.hinder("killed", nodes, func(mendWith func(func() error, error)) {
		l.Kill(nodes...)
		mendWith(func() error { l.Start(nodes...); return nil }, nil)
	})
}

// Frozen is Pause and then Resume, recorded likewise.
func (l *Lab) Frozen(nodes ...int) (mend func()) {
	return l.hinder("frozen", nodes, func(mendWith func(func() error, error)) {
		l.Pause(nodes...)
		mendWith(func() error { l.Resume(nodes...); return nil }, nil)
	})
}

// hinder runs begin, which says how to mend each thing that it does. They are mended by the end of the test at the latest.
func (l *Lab) hinder(how string, nodes []int, begin func(mendWith func(func() error, error))) (mend func()) {
	start := history.Now()
	var mends []func() error
	mend = sync.OnceFunc(func() {
		for _, node := range nodes {
			l.record(history.Event{Op: history.Slow, Node: l.Nodes[node].Name, Note: how}, start)
		}
		var all sync.WaitGroup
		for _, mend := range mends {
			all.Go(func() {
				if err := mend(); err != nil {
					l.t.Error(err)
				}
			})
		}
		all.Wait()
	})
	l.t.Cleanup(mend)
	begin(func(mend func() error, err error) {
		l.must(err)
		mends = append(mends, mend)
	})
	return mend
}
