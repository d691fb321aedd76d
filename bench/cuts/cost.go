//go:build linux

package main

import (
	"fmt"
	"runtime"
	"runtime/metrics"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// cost is the CPU that the whole process used, and the most heap that it kept.
type cost struct {
	marking, dropping time.Duration
	heap              uint64
}

func (c *cost) add(d cost) {
	*c = cost{c.marking + d.marking, c.dropping + d.dropping, max(c.heap, d.heap)}
}

func (c cost) String() string {
	return fmt.Sprintf("%.2f s of CPU to mark, %.2f to drop and reclaim, %.2f in all; %d MiB of live heap",
		c.marking.Seconds(), c.dropping.Seconds(), (c.marking + c.dropping).Seconds(), c.heap>>20)
}

// measure begins and ends with an idle process, so that the work which a cut leaves to the background counts, and no other does.
func measure(mark, drop func() error) (c cost, err error) {
	awaitIdle()
	runtime.GC()
	done := make(chan struct{})
	var watching sync.WaitGroup
	watching.Go(func() { c.heap = mostHeap(done) })
	began := cpuTime()
	err = mark()
	marked := cpuTime()
	if err == nil {
		err = drop()
	}
	close(done)
	watching.Wait()
	awaitIdle()
	c.marking, c.dropping = marked-began, cpuTime()-marked
	return c, err
}

func mostHeap(done <-chan struct{}) (most uint64) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for {
		metrics.Read(live)
		most = max(most, live[0].Value.Uint64())
		select {
		case <-done:
			return most
		case <-time.After(20 * time.Millisecond):
		}
	}
}

// awaitIdle looks for longer than the log's packer waits for claims to stop.
func awaitIdle() {
	const look, idle = 3500 * time.Millisecond, 50 * time.Millisecond
	for used := look; used > idle; {
		before := cpuTime()
		time.Sleep(look)
		used = cpuTime() - before
	}
}

func cpuTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &t) // fails only on bad arguments
	return time.Duration(t.Nano())
}
