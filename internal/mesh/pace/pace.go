// Package pace decides how long the lab's waves last.
//
// Short waves spread claims sooner, but each costs every node a wake-up and a heartbeat, which a machine with many nodes
// to a core cannot afford. So nodes are counted up the first tree by how many share each of their cores. Its root takes
// the median, which keeps one crowded machine from slowing the rest, and its heartbeats bring the length back down.
package pace

import (
	"maps"
	"math"
	"net/netip"
	"slices"
	"time"

	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/roster"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// A busy lab's waves last from ShortWave to LongWave.
const (
	LongWave  = 175 * time.Millisecond
	ShortWave = 59 * time.Millisecond
)

const (
	// Waves lengthen in steps as the claims that a core stores in a second, over all its nodes, go from roomy to packed.
	// Short waves cost a node about as much as wavesCost claims a second.
	roomy, packed, steps = 20_000, 42_000, 4
	wavesCost            = 300
	// They shorten only once the need has been gone for hold, since each change cuts one wave short.
	hold = time.Second
)

// Table is one node's part in setting the pace.
type Table struct {
	links *links.Table
	cores float64
	// perCore is how many nodes of a roster share each core of this machine.
	roster  *roster.Roster
	perCore uint16
	// below is what each child in the first tree last said. subtree adds those and this node up, and is nil when out of date.
	below   map[*links.Link][]wire.Sharing
	subtree []wire.Sharing
	// wave is 0 beneath a root that does not say. If this node chose it, it was last needed at neededAt.
	wave, neededAt time.Duration
}

// New returns the Table of a node whose machine has so many cores.
func New(t *links.Table, cores float64) *Table {
	return &Table{links: t, cores: cores, below: map[*links.Link][]wire.Sharing{}}
}

// Tell fills in a heartbeat for a link of the first tree.
func (t *Table) Tell(l *links.Link, heartbeat *wire.Heartbeat) {
	if l.Dialled() {
		heartbeat.Sharing = t.counts()
	} else {
		heartbeat.Wave = t.wave
	}
}

// Hear takes a heartbeat from one.
func (t *Table) Hear(l *links.Link, heartbeat *wire.Heartbeat) {
	if l.Dialled() {
		t.wave = heartbeat.Wave
	} else if !slices.Equal(t.below[l], heartbeat.Sharing) {
		t.below[l], t.subtree = heartbeat.Sharing, nil
	}
}

// Advance returns the Wave and the Crowding of links.Conditions, given whether this node leads the first tree, and the lab's claims a second.
func (t *Table) Advance(leads bool, rate int) (wave time.Duration, crowding links.Crowding) {
	if leads {
		needed := waveFor(int(median(t.counts())) * (rate + wavesCost))
		if now := t.links.Now(); needed >= t.wave || now >= t.neededAt+hold {
			t.wave, t.neededAt = needed, now
		}
	}
	if t.wave == 0 {
		return LongWave, 0
	}
	wave = min(max(t.wave, ShortWave), LongWave)
	return wave, links.Crowding(wave-ShortWave) / links.Crowding(LongWave-ShortWave)
}

func waveFor(claimsPerCore int) time.Duration {
	step := math.Ceil(steps * float64(claimsPerCore-roomy) / (packed - roomy))
	return ShortWave + (LongWave-ShortWave)/steps*time.Duration(min(max(step, 0), steps))
}

// counts returns those of this node's subtree, from the least crowded on.
func (t *Table) counts() []wire.Sharing {
	if r := t.links.Roster(); r != t.roster {
		t.roster, t.perCore, t.subtree = r, perCore(r, t.cores), nil
	}
	for l := range t.below {
		if l.Closed() {
			delete(t.below, l)
			t.subtree = nil
		}
	}
	if t.subtree != nil {
		return t.subtree
	}
	nodes := map[uint16]uint16{t.perCore: 1}
	for _, counts := range t.below {
		for _, c := range counts {
			nodes[c.PerCore] += c.Nodes
		}
	}
	for _, n := range slices.Sorted(maps.Keys(nodes)) {
		t.subtree = append(t.subtree, wire.Sharing{Nodes: nodes[n], PerCore: n})
	}
	return t.subtree
}

func median(counts []wire.Sharing) (perCore uint16) {
	rest := 0
	for _, c := range counts {
		rest += int(c.Nodes)
	}
	for _, c := range counts {
		rest -= 2 * int(c.Nodes)
		if rest < 0 {
			return c.PerCore
		}
	}
	return 0
}

// perCore returns the nearest whole number. Any node with a loopback address is on this machine, whatever host it names.
func perCore(r *roster.Roster, cores float64) uint16 {
	here := 0
	for i := range r.Nodes {
		address, _ := netip.ParseAddrPort(r.Nodes[i].Address)
		if r.Nodes[i].Host == r.Self.Host || address.Addr().IsLoopback() {
			here++
		}
	}
	return uint16(math.Round(float64(here) / cores))
}
