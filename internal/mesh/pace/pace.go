// Package pace decides how long the lab's waves last.
//
// Short waves spread claims sooner, but each costs every node a wake-up and a heartbeat, which a machine with many nodes
// to a core cannot afford. So nodes are counted up the first tree by the cores that they share. Its root takes
// the median, which keeps one crowded machine from slowing the rest, and its heartbeats bring the length back down.
package pace

import (
	"cmp"
	"hash/crc32"
	"math"
	"net/netip"
	"slices"
	"time"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/roster"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// A busy lab's waves last from ShortWave to LongWave.
const (
	LongWave  = 175 * time.Millisecond
	ShortWave = 59 * time.Millisecond
)

// FullWave is the claims with which a wave leaves early. More would save little, and take longer at every hop.
const FullWave = 320

const (
	// Waves lengthen in steps as the claims that a core stores in a second, over all its nodes, go from roomy to packed.
	// Short waves cost a node about as much as wavesCost claims a second.
	roomy, packed, steps = 20_000, 42_000, 4
	wavesCost            = 300
	// They shorten only once the need has been gone for hold, since each change cuts one wave short.
	hold = time.Second
)

// Cores is those on which a node may run. Nodes of one machine share theirs if Which is the same.
type Cores struct {
	Count float64
	Which string
}

// Table is one node's part in setting the pace.
type Table struct {
	links *links.Table
	cores Cores
	// own is what this node says of itself on a roster.
	roster *roster.Roster
	own    wire.Sharing
	// below is what each child in the first tree last said. subtree adds those and this node up, and is nil when out of date.
	below   map[*links.Link][]wire.Sharing
	subtree []wire.Sharing
	// perCore is how many nodes share a core, for the subtree's median node.
	perCore float64
	// wave is 0 beneath a root that does not say. If this node chose it, it was last needed at neededAt.
	wave, neededAt time.Duration
}

// New returns the Table of a node that runs on some cores.
func New(t *links.Table, cores Cores) *Table {
	return &Table{links: t, cores: cores, below: map[*links.Link][]wire.Sharing{}}
}

// Tell fills in a heartbeat for a link of the first tree.
func (t *Table) Tell(l *links.Link, heartbeat *wire.Heartbeat) {
	if l.Dialled() {
		t.count()
		heartbeat.Sharing = t.subtree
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
		t.count()
		needed := waveFor(t.perCore * float64(rate+wavesCost))
		if t.perCore >= 2 && t.links.Conditions.Load != links.KeepsUp { // what it stores then says nothing of its load
			needed = LongWave
		}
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

func waveFor(claimsPerCore float64) time.Duration {
	step := math.Ceil(steps * (claimsPerCore - roomy) / (packed - roomy))
	return ShortWave + (LongWave-ShortWave)/steps*time.Duration(min(max(step, 0), steps))
}

// count brings subtree and perCore up to date.
func (t *Table) count() {
	if r := t.links.Roster(); r != t.roster {
		t.roster, t.own, t.subtree = r, sharing(r, t.cores), nil
	}
	for l := range t.below {
		if l.Closed() {
			delete(t.below, l)
			t.subtree = nil
		}
	}
	if t.subtree != nil {
		return
	}
	all := []wire.Sharing{t.own}
	for _, counts := range t.below {
		all = append(all, counts...)
	}
	slices.SortFunc(all, func(a, b wire.Sharing) int {
		return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Millicores, b.Millicores))
	})
	t.subtree = all[:1]
	for _, c := range all[1:] {
		last := &t.subtree[len(t.subtree)-1]
		if last.Key == c.Key {
			last.Nodes += c.Nodes
		} else {
			t.subtree = append(t.subtree, c)
		}
	}
	t.perCore = medianPerCore(t.subtree)
}

func perCore(c wire.Sharing) float64 {
	if c.Millicores == 0 {
		return 0
	}
	return 1000 * float64(c.Nodes) / float64(c.Millicores)
}

func medianPerCore(counts []wire.Sharing) float64 {
	rest := 0
	for _, c := range counts {
		rest += int(c.Nodes)
	}
	for _, c := range slices.SortedFunc(slices.Values(counts), func(a, b wire.Sharing) int { return cmp.Compare(perCore(a), perCore(b)) }) {
		rest -= 2 * int(c.Nodes)
		if rest < 0 {
			return perCore(c)
		}
	}
	return 0
}

// OnMachine counts the nodes on a host's machine, and names that. Any node with a loopback address is on it, whatever host it names.
func OnMachine(host string, nodes []identity.Node) (here int, machine string) {
	machine = host
	for i := range nodes {
		address, _ := netip.ParseAddrPort(nodes[i].Address)
		if nodes[i].Host == host || address.Addr().IsLoopback() {
			here, machine = here+1, min(machine, nodes[i].Host)
		}
	}
	return here, machine
}

// sharing returns what a node says of itself.
func sharing(r *roster.Roster, cores Cores) wire.Sharing {
	here, machine := OnMachine(r.Self.Host, r.Nodes)
	if float64(here) <= cores.Count {
		return wire.Sharing{Nodes: 1}
	}
	return wire.Sharing{Nodes: 1, Key: crc32.ChecksumIEEE([]byte(machine+cores.Which)) | 1, Millicores: uint32(1000 * cores.Count)}
}
