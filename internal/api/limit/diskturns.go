package limit

import (
	"context"
	"math"
	"sync"
	"time"

	"tallowreach.example/echomem/client"
)

const (
	// An agent may have so many reads at the disk at once, and all agents twice as many. One that takes
	// longer than diskTurn goes on, but no longer keeps the others waiting.
	diskTurnsEach = 4
	diskTurn      = 250 * time.Millisecond
	// Ingest is late once it has waited so long for the disk.
	lateIngest = 60 * time.Millisecond
	// While it is, the reads that may start in a second halve in each fallHalves, from firstReadRate down to
	// leastReadRate. Afterwards they double in each riseDoubles, until they are no limit. A burst may come sooner.
	firstReadRate, leastReadRate, readBurst = 400, 100, 8
	fallHalves, riseDoubles                 = 100 * time.Millisecond, 4 * time.Second
	// Up to usualReadRate they rise as fast as they fell, so that one stall of the disk does not hold back ordinary use for long.
	usualReadRate = 250
	// A read that would wait longer for the disk is refused, so that a flood of them takes little memory.
	longestDiskWait = 200 * time.Millisecond
)

// DiskTurns gives ingest first call on the disk, in a store that is larger than memory. Few reads are in the disk's queue at
// once. That is not enough where a disk is rationed, since those few would use up each ration, so they are also slowed when ingest is late.
type DiskTurns struct {
	turns *Turns

	mu       sync.Mutex
	rate     float64   // +Inf for no limit
	adjusted time.Time // when it last was
	next     time.Time // by which the reads so far would have started at that rate
}

func NewDiskTurns() *DiskTurns {
	return &DiskTurns{turns: TurnsOf(diskTurnsEach, 2*diskTurnsEach), rate: math.Inf(1)}
}

// Run calls work when the disk has room for it. ingest is as Store.DiskWait.
func (d *DiskTurns) Run(ctx context.Context, agent string, ingest func() (cold bool, wait time.Duration), work func()) error {
	if cold, _ := ingest(); !cold {
		work()
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, longestDiskWait)
	defer cancel()
	end, err := d.turns.Take(ctx, agent)
	if err != nil {
		return refuse(client.ProblemOverloaded, "this node has more reads than its disk can serve")
	}
	end = sync.OnceFunc(end)
	defer end()
	_, wait := ingest()
	time.Sleep(d.reserve(time.Now(), wait > lateIngest))
	defer time.AfterFunc(diskTurn, end).Stop()
	work()
	return nil
}

// reserve returns how long a read must wait. Only those that have a turn do, so that is short.
func (d *DiskTurns) reserve(now time.Time, late bool) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	passed := max(now.Sub(d.adjusted), 0).Seconds()
	if late {
		d.rate = max(min(d.rate, firstReadRate)/math.Exp2(min(passed, 1.0/leastReadRate)/fallHalves.Seconds()), leastReadRate)
	} else {
		d.rate = max(d.rate*math.Exp2(passed/riseDoubles.Seconds()), min(d.rate*math.Exp2(passed/fallHalves.Seconds()), usualReadRate))
	}
	gap := time.Duration(float64(time.Second) / d.rate)
	d.adjusted = now
	if d.next.Before(now) {
		d.next = now
	}
	d.next = d.next.Add(gap)
	return d.next.Sub(now) - readBurst*gap
}
