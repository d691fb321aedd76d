// Package clocks keeps the latest reading of every node's wall clock, and works out the lab's time from them.
//
// A reading is kept against this node's monotonic clock, so it outlasts a step of its own wall clock. Readings spread by
// one rule: of two for the same node, the younger wins. An age is rounded up and counted from a moment that the reader's
// own clock gave, so a reading never gets younger on its way, whatever the shape of the links.
package clocks

import (
	"time"

	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/roster"
)

// Config is what a Table is made from.
type Config struct {
	// Wall is the wall clock as of the present input. A later reading would make each stall look like a clock that is fast.
	Wall func() time.Time
	// Leapt is how much of the protocol's time was skipped and not lived through. Nil means none.
	Leapt func() time.Duration
}

type reading struct {
	// heard is no later than the moment at which it was taken. It is 0 for a node never heard of.
	heard time.Duration
	// zero is what its wall clock would have read when this node's monotonic clock read zero, in microseconds since 1970.
	// A reading seems behind by its time on the way, so the truth may be up to lag more.
	zero, lag int64
	// catchingUp is how the node then was. It travels with the reading, so a node that returns is never taken to be as it was before.
	// It was taken to be so from since on.
	catchingUp bool
	since      time.Duration
}

// judged returns the zero that a reading gives a node whose own is right. That is the nearest that the reading allows,
// so a reading that was 3 s on its way says nothing against a clock that it puts 3 s ahead. A clock that is surely wrong is no guide.
func (r reading) judged(right int64) int64 {
	if nearest := min(max(right, r.zero), r.zero+r.lag); !differ(nearest, right, Tolerance) {
		return nearest
	}
	return r.zero
}

// Table is one node's readings.
type Table struct {
	links    *links.Table
	config   Config
	roster   *roster.Roster
	readings []reading // by rank; this node's own is not kept
	// hosts numbers each permanent node's host, from 0 to hostCount. An ephemeral node has -1.
	hosts     []int32
	hostCount int

	// toldAt is when each link was last told the readings, and newsAt when one last came that could move the median.
	toldAt map[*links.Link]time.Duration
	newsAt time.Duration
	// catchingUp is what the last was told of this node.
	catchingUp bool

	median Median
	// votedAt is when median was worked out, and changed is set if a reading has since come that could move it.
	votedAt time.Duration
	changed bool
	votes   []vote // reused
}

// New returns a Table that has heard nobody.
func New(t *links.Table, c Config) *Table {
	if c.Leapt == nil {
		c.Leapt = func() time.Duration { return 0 }
	}
	table := &Table{links: t, config: c, toldAt: map[*links.Link]time.Duration{}}
	table.follow()
	return table
}

// follow moves to the present roster.
func (t *Table) follow() {
	r := t.links.Roster()
	if r == t.roster {
		return
	}
	readings := make([]reading, r.Len())
	if t.roster != nil {
		for rank, old := range t.roster.OrderOf(r.Keys) {
			if old >= 0 {
				readings[rank] = t.readings[old]
			}
		}
	}
	numbers := map[string]int32{}
	t.hosts = make([]int32, r.Len())
	for rank := range r.Nodes {
		if r.Nodes[rank].Ephemeral {
			t.hosts[rank] = -1
			continue
		}
		host := r.Nodes[rank].Host
		if _, known := numbers[host]; !known {
			numbers[host] = int32(len(numbers))
		}
		t.hosts[rank] = numbers[host]
	}
	t.roster, t.readings, t.hostCount, t.changed = r, readings, len(numbers), true
	t.newsAt = t.links.Now()
}

// Steady returns the monotonic clock that readings are kept against.
func (t *Table) Steady() time.Duration { return t.links.Now() - t.config.Leapt() }

// Wall returns this node's own wall clock, whether or not that is right.
func (t *Table) Wall() time.Time { return t.config.Wall() }

// ownZero is this node's own reading.
func (t *Table) ownZero() int64 { return t.config.Wall().UnixMicro() - t.Steady().Microseconds() }

// datingZero is the zero by which this node has been dating claims.
func (t *Table) datingZero() int64 {
	return t.median.Dating(t.Steady(), t.config.Wall()).UnixMicro() - t.Steady().Microseconds()
}

// Now returns the lab's time, and the number of hosts that have a vote in it. With under three, it is this node's clock.
func (t *Table) Now() (now time.Time, hosts int) {
	m := t.Median()
	return m.Lab(t.Steady(), t.config.Wall()), m.Hosts
}

// Dating returns the time by which this node dates claims.
func (t *Table) Dating() time.Time { return t.Median().Dating(t.Steady(), t.config.Wall()) }

// Earliest is Now for judging what may be deleted: with under three hosts, it is the earlier of their clocks.
func (t *Table) Earliest() (now time.Time, hosts int) {
	m := t.Median()
	if m.Hosts == 0 {
		return t.config.Wall(), 0
	}
	return time.UnixMicro(m.low + t.Steady().Microseconds()), m.Hosts
}
