package expiry

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/store/seqset"
)

// The model is five nodes, each with two agents, that publish, pull and collect in any order. The
// rules of this package decide what they keep. A tick is a second.
const nodes, agents = 5, 10

// The rules that a node's other parts follow. The model can leave out one at a time.
const (
	medianClock     = "now is held back to the peers' median"
	floorOnPulls    = "nothing old is taken from a peer that has not collected"
	floorFirst      = "the floor rises before marking starts"
	floorFalls      = "a new policy works the floor out afresh"
	takeWhatOthers  = "what a peer kept under the same horizon is taken"
	fetchAncestors  = "ancestors are fetched whatever their age"
	followArrivals  = "claims that come during a collection are heeded"
	holdOwn         = "an own claim stays until it has spread"
	silentWhileHeld = "a node that holds its own claims back vouches for nothing"
	pinsForgotten   = "what was pinned is counted again under new records"
	onlyWhileReady  = "a node collects only while it is ready"
)

type node struct {
	*disk
	number, side int
	down, level  bool
	skew         int64
	backup       *disk
	// These are lost with the process. spread is the seq below which a peer has had every claim offered.
	policy               identity.Retention
	floor, least, spread uint64
	collected            Collection
	pins                 *Pins
	pinsVersion          int
}

type lab struct {
	rng     *rand.Rand
	without string
	exact   bool // each marking is compared with a plain one
	quiet   bool
	now     uint64
	nodes   []*node
	records records
	blocks  []*block
	sizes   map[uint64]int
	// unspread is the claims that no peer has been offered.
	unspread map[*block]bool
	// ended is the findings that some node has dropped whole.
	ended    map[uint64]bool
	failure  error
	dropped  int
	outlived int    // nodes that came back with no claim from the horizon on
	highest  uint64 // of all horizons
}

func (l *lab) follows(rule string) bool { return l.without != rule }

func (l *lab) fail(format string, args ...any) {
	if l.failure == nil {
		l.failure = fmt.Errorf(format, args...)
	}
}

func newLab(seed uint64, without string) *lab {
	l := &lab{rng: rand.New(rand.NewPCG(seed, 13)), without: without, exact: without == "" || without == pinsForgotten, now: 10_000 * second, sizes: map[uint64]int{}, unspread: map[*block]bool{}, ended: map[uint64]bool{}}
	for a := range agents {
		l.records.signers = append(l.records.signers, identity.Signer{Origin: fmt.Sprint(a), Node: fmt.Sprint(a / 2)})
	}
	for i := range nodes {
		l.nodes = append(l.nodes, &node{disk: newDisk(l.records), number: i})
	}
	l.retain()
	return l
}

func pick[T any](l *lab, list []T) T { return list[l.rng.IntN(len(list))] }

func (l *lab) clock(n *node) uint64 { return uint64(int64(l.now) + n.skew) }

func (l *lab) peers(n *node) (peers []*node) {
	for _, p := range l.nodes {
		if p != n && !p.down && p.side == n.side {
			peers = append(peers, p)
		}
	}
	return peers
}

func (l *lab) sign(change func(*records)) {
	l.records.version++
	l.records.signers = slices.Clone(l.records.signers)
	change(&l.records)
	pick(l, l.nodes).records = l.records
}

func (l *lab) retain() {
	l.sign(func(r *records) {
		r.policy = identity.Retention{
			Claims: uint64(5 + l.rng.IntN(60)), AtLeast: 8 * time.Second, Step: time.Duration(1+l.rng.IntN(3)) * time.Second, KeepCount: uint32(l.rng.IntN(5)),
		}
		if r.version > 1 && l.rng.IntN(4) == 0 {
			r.policy = identity.Retention{}
		}
	})
}

func (l *lab) publish(n *node) {
	b := &block{number: l.rng.Uint64(), at: l.clock(n) + uint64(l.rng.IntN(3)), agent: uint32(2*n.number + l.rng.IntN(2)), own: true}
	if l.rng.IntN(8) == 0 {
		b.at -= uint64(l.rng.IntN(100 * second))
	}
	b.finding = pick(l, []uint64{b.number, b.number, l.rng.Uint64N(4), l.now/second/8 + l.rng.Uint64N(6)})
	citable := n.where(func(p *block) bool { return p.kind != claim.Retract && p.clock < l.clock(n)+60*second })
	if l.rng.IntN(4) > 0 {
		citable = citable[max(0, len(citable)-10):]
	}
	switch roll := l.rng.IntN(20); {
	case roll < 10 || len(citable) == 0:
		b.kind, b.run = claim.Observe, uint32(max(0, l.rng.IntN(16)-7))
	case roll < 15:
		b.kind, b.parents = claim.Relay, []*block{pick(l, citable)}
	case roll < 19:
		b.kind, b.parents = claim.Derive, []*block{pick(l, citable), pick(l, citable)}[:1+l.rng.IntN(2)]
	default:
		b.kind, b.parents = claim.Retract, []*block{pick(l, citable)}
		if b.agent = b.parents[0].agent; !b.parents[0].states() || int(b.agent/2) != n.number {
			return
		}
	}
	if b.clock = b.at; b.at < max(n.horizon, n.floor) {
		return
	}
	for _, p := range b.parents {
		if p.cited, b.clock, b.own = true, max(b.clock, p.clock+1), b.own && p.own && p.agent == b.agent; b.run == 0 || p.run != 0 && p.run < b.run {
			b.run = p.run
		}
	}
	if !b.states() {
		b.finding = b.parents[0].finding
	}
	l.blocks, l.unspread[b] = append(l.blocks, b), true
	l.sizes[b.finding]++
	n.add(b)
}

func (l *lab) pull(n, peer *node) {
	if peer.records.version > n.records.version {
		n.records = peer.records
	}
	floor := n.floor
	if !l.follows(floorOnPulls) || l.follows(takeWhatOthers) && peer.collected.Vouches(n.records.policy) >= floor {
		floor = 0
	}
	for _, b := range peer.all() {
		if delete(l.unspread, b); b.clock >= floor {
			l.take(n, b)
		}
		if b.clock >= n.floor && !n.holds(b) {
			l.fail("a pull left out a claim that has not expired")
		}
	}
	peer.spread = peer.End()
}

func (l *lab) take(n *node, b *block) {
	if n.holds(b) {
		return
	}
	for _, p := range b.parents {
		if l.follows(fetchAncestors) {
			l.take(n, p)
		} else if !n.holds(p) {
			return
		}
	}
	if n.dropped[b] && b.clock < n.floor && !b.cited && l.sizes[b.finding] == 1 && n.policy.KeepCount != 1 && n.policy == n.records.policy {
		l.fail("a claim that had expired came back")
	}
	n.add(b)
}

// ready has a node get level with its side if it has not since it started, as the mesh does.
func (l *lab) ready(n *node) bool {
	peers := l.peers(n)
	if 100*(len(peers)+1) < 45*nodes {
		return false
	}
	for _, p := range peers {
		if !n.level || p.records.version > n.records.version {
			l.pull(n, p)
		}
	}
	n.level = true
	return true
}

// plan returns a node's horizon under its present policy.
func (l *lab) plan(n *node) uint64 {
	policy, now := n.records.policy, l.clock(n)
	if n.policy != policy && l.follows(floorFalls) {
		n.floor, n.least = 0, 0
	}
	if n.policy = policy; policy == (identity.Retention{}) {
		n.collected = Collection{}
		return 0
	}
	if l.follows(medianClock) {
		var clocks []uint64
		for _, p := range l.peers(n) {
			clocks = append(clocks, l.clock(p))
		}
		now = Now(now, clocks)
	}
	step := uint64(policy.Step.Microseconds())
	horizon := Horizon(policy, now, n.least/step*step, n.count)
	if l.rng.IntN(2) == 0 && !l.quiet {
		var others []Collection
		for _, p := range l.peers(n) {
			others = append(others, p.collected)
		}
		horizon = Next(policy, n.least/step*step, horizon, n.count(now+1), others, n.count)
	}
	if horizon > l.now-uint64(policy.AtLeast.Microseconds()) {
		l.fail("the horizon is later than the policy's least age allows")
	}
	return horizon
}

func (l *lab) collect(n *node, meanwhile func()) {
	if l.follows(onlyWhileReady) && !l.ready(n) {
		return
	}
	horizon := l.plan(n)
	if horizon == 0 || n.collected.Policy == n.policy && n.collected.Horizon == horizon {
		return
	}
	if n.least = horizon; l.follows(floorFirst) {
		n.floor = horizon
	}
	old, own := new(seqset.Set), new(seqset.Set)
	for _, b := range n.before(horizon) {
		if old.Add(n.seqs[b]); l.follows(holdOwn) && int(b.agent/2) == n.number && n.seqs[b] >= n.spread {
			own.Add(n.seqs[b])
		}
	}
	heldBack := own.Len() > 0
	task, version := Task{Old: old, Spared: own, KeepCount: int(n.policy.KeepCount)}, n.records.version
	if n.pinsVersion == version || !l.follows(pinsForgotten) {
		task.Known = n.pins
	}
	m, err := Start(context.Background(), n.disk, task)
	if n.pins, n.pinsVersion = m.Pins, version; l.exact && !slices.Equal(slices.Collect(m.Doomed.From(0)), slices.Collect(n.plainlyDoomed(task).From(0))) {
		l.fail("the marking differs from a plain one")
	}
	if meanwhile(); err == nil && l.follows(followArrivals) {
		err = m.Follow(context.Background(), n.disk)
	}
	if err != nil {
		l.fail("%v", err)
	} else if n.records.version == version {
		n.floor, n.horizon, l.highest = max(n.floor, horizon), max(n.horizon, horizon), max(l.highest, horizon)
		if l.drop(n, m.Doomed, horizon); !heldBack || !l.follows(silentWhileHeld) {
			n.collected = Collection{Policy: n.policy, Horizon: horizon, Digest: digest(n.before(horizon))}
		}
	}
}

func digest(blocks []*block) (sum uint64) {
	for _, b := range blocks {
		sum += b.number
	}
	return sum
}

// drop carries out a collection, and judges it by the policy's own words.
func (l *lab) drop(n *node, doomed *seqset.Set, horizon uint64) {
	was, touched := maps.Clone(n.findings), map[uint64]bool{}
	for seq := range doomed.From(0) {
		b := n.log[seq]
		n.log[seq], n.dropped[b], touched[b.finding] = nil, true, true
		n.findings[b.finding] = slices.DeleteFunc(slices.Clone(n.findings[b.finding]), func(o *block) bool { return o == b })
		delete(n.seqs, b)
		if l.dropped++; b.clock >= horizon || b.kind == claim.Retract {
			l.fail("a recent claim or a retraction was dropped")
		} else if l.unspread[b] {
			l.fail("a claim was dropped before any peer was offered it")
		}
	}
	for _, b := range n.all() {
		if slices.ContainsFunc(b.parents, func(p *block) bool { return !n.holds(p) }) {
			l.fail("a claim is held without its parent")
		}
	}
	for finding := range touched {
		before, left := n.records.stand(was[finding]), n.inFinding(finding)
		if l.ended[finding] = l.ended[finding] || len(left) == 0; n.policy.KeepCount > 0 && len(before.agents) >= int(n.policy.KeepCount) {
			l.fail("a pinned finding lost a claim")
		} else if len(left) > 0 && !n.records.stand(left).equal(before) {
			l.fail("a kept finding's numbers changed")
		} else if len(left) > 0 && n.records.lateCopyCounts(was[finding], left) {
			l.fail("a late copy of a run would count, where it would not have before the collection")
		}
	}
	if len(touched) > 0 && len(n.seqs) < int(n.policy.Claims) {
		l.fail("fewer claims are left than the policy keeps")
	}
}

func (l *lab) restart(n *node, d *disk) {
	*n = node{disk: d, number: n.number, side: n.side, skew: n.skew, backup: n.backup, policy: d.records.policy}
	if n.policy != (identity.Retention{}) {
		n.floor = d.horizon
	}
}

// replaceDisk excuses the claims that only the old disk held.
func (l *lab) replaceDisk(n *node, d *disk) {
	old := n.disk
	l.restart(n, d)
	for _, b := range old.all() {
		b.lost = b.lost || !slices.ContainsFunc(l.nodes, func(p *node) bool { return p.holds(b) })
	}
}

func (l *lab) inflict() {
	switch n := pick(l, l.nodes); l.rng.IntN(12) {
	case 0, 1:
		for _, p := range l.nodes {
			p.side, p.level = l.rng.IntN(1+l.rng.IntN(3)), false
		}
	case 2:
		n.down = true
	case 3, 4:
		if n.down && len(n.seqs) > 0 && len(n.before(l.highest)) == len(n.seqs) {
			l.outlived++
		}
		l.restart(n, n.disk)
	case 5:
		l.replaceDisk(n, newDisk(records{signers: n.records.signers}))
	case 6:
		n.backup = n.clone()
	case 7:
		if n.backup != nil {
			l.replaceDisk(n, n.backup.clone())
		}
	case 8:
		l.nodes[0].skew, l.nodes[1].skew = l.rng.Int64N(2)*1e9*second, -l.rng.Int64N(60)*second
	case 9:
		l.sign(func(r *records) { r.signers[l.rng.IntN(agents)].RevokedAt = 1 })
	case 10:
		l.sign(func(r *records) {
			s, since := &r.signers[l.rng.IntN(agents)], l.now-l.rng.Uint64N(60*second)
			s.Voids = append(slices.Clip(s.Voids), identity.Void{Since: since, Until: since + 15*second, Position: 1})
		})
	default:
		l.retain()
	}
}

func (l *lab) act(n *node) {
	if peers := l.peers(n); l.rng.IntN(2) == 0 && len(peers) > 0 {
		l.pull(n, pick(l, peers))
	} else {
		l.publish(n)
	}
}

func (l *lab) run(ticks int) {
	for range ticks {
		if l.now += second; l.rng.IntN(5) == 0 {
			l.inflict()
		}
		for range 12 {
			if n := pick(l, l.nodes); !n.down && l.rng.IntN(4) > 0 {
				l.act(n)
			} else if !n.down {
				l.collect(n, func() { l.act(n) })
			}
		}
	}
}

// settle ends every fault, and wants the nodes to agree on all that the policy keeps.
func (l *lab) settle() {
	l.nodes[0].records, l.quiet = l.records, true
	for _, n := range l.nodes {
		n.side, n.down, n.level, n.skew = 0, false, false, 0
	}
	for range 4 {
		for _, n := range l.nodes {
			l.collect(n, func() {})
			for _, p := range l.peers(n) {
				l.pull(n, p)
			}
		}
	}
	first := l.nodes[0]
	for _, n := range l.nodes {
		if digest(n.all()) != digest(first.all()) {
			l.fail("the nodes do not agree")
		}
	}
	for _, b := range l.blocks {
		if !b.lost && !first.holds(b) && (b.kind == claim.Retract || b.clock >= l.highest) {
			l.fail("a recent claim or a retraction is lost")
		}
	}
}

// astray counts the kept findings whose count is below and above what it would be had nothing expired.
// Only one that has gone whole, and started again, may be above.
func (l *lab) astray() (kept, below, above int) {
	world := newDisk(l.records)
	for _, b := range l.blocks {
		if !b.lost || l.nodes[0].holds(b) { // an old disk may have brought it back
			world.add(b)
		}
	}
	for finding := range l.sizes {
		if held := l.nodes[0].inFinding(finding); len(held) > 0 {
			count, whole := len(l.records.stand(held).agents), len(l.records.stand(world.inFinding(finding)).agents)
			if kept++; count < whole {
				below++
			} else if count > whole {
				if above++; !l.ended[finding] {
					l.fail("a finding that was always kept counts more than if nothing had expired")
				}
			}
		}
	}
	return kept, below, above
}
