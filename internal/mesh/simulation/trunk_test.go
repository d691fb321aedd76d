package simulation

import (
	"slices"
	"testing"
	"time"
)

// trunk is the one link out of a site. The connections that have something to send share it evenly.
type trunk struct {
	w                  *world
	perSecond, carried int
	// ends wait for some of its bytes.
	ends []*end
}

const trunkTick = 20 * time.Millisecond

// sites puts the even ranks at one site and the odd at another, and gives each a trunk of so many Mbit/s.
func (w *world) sites(mbit int) (trunks []*trunk) {
	for site := range 2 {
		trunks = append(trunks, &trunk{w: w, perSecond: mbit * 1e6 / 8})
		trunks[site].carry()
	}
	for rank, node := range w.all {
		node.trunk = trunks[rank%2]
	}
	return trunks
}

// take holds back the last frame for e until so many bytes have been carried.
func (t *trunk) take(e *end, bytes int) {
	e.inbox[len(e.inbox)-1].uncarried = bytes
	if !slices.Contains(t.ends, e) {
		t.ends = append(t.ends, e)
	}
}

func (e *end) firstUncarried() int {
	return slices.IndexFunc(e.inbox, func(a arrival) bool { return a.uncarried > 0 })
}

func (t *trunk) carry() {
	for room := t.perSecond / int(time.Second/trunkTick); room > 0 && len(t.ends) > 0; {
		const packet = 1500
		e := t.ends[0]
		t.ends = t.ends[1:]
		if i := e.firstUncarried(); i >= 0 {
			bytes := min(packet, e.inbox[i].uncarried)
			e.inbox[i].uncarried -= bytes
			room, t.carried, t.ends = room-bytes, t.carried+bytes, append(t.ends, e)
			e.schedule()
			e.noteArriving()
		}
	}
	t.w.after(trunkTick, t.carry)
}

// noteArriving tells the node now and then that more of a frame has come, as its driver does.
func (e *end) noteArriving() {
	if n := e.node; e.inbox[0].uncarried > 0 && !e.held && n.w.now > max(e.notedAt, e.inbox[0].at)+250*time.Millisecond {
		e.notedAt = n.w.now
		n.after(0, func() { n.input(func(now time.Duration) { n.machine.Arriving(now, e.id) }) })
	}
}

// sitesLacking returns a lab that is split between its sites, the first few of which have each taken so many claims.
func sitesLacking(t *testing.T, s setup, sites, claims int) *world {
	w := running(t, s)
	w.split(func(from, to int) bool { return from%2 != to%2 })
	w.run(8 * time.Second)
	for range claims / 1000 {
		each(w.all[:sites], func(n *node) { n.confirm(w.batch(n, 1000)...) })
		w.run(100 * time.Millisecond)
	}
	w.run(5 * time.Second)
	return w
}

// If each node pulled for itself, the backlog would cross at least ten times.
func TestABacklogCrossesASharedLinkAFewTimes(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ nodes, sites, claims, mbit int }{
		"a large backlog":           {24, 2, 8000, 15},
		"one too small for a turn":  {20, 2, 3000, 3},
		"a link that the ids crowd": {20, 2, 6000, 3},
		"only one side lacks any":   {20, 1, 6000, 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := sitesLacking(t, setup{nodes: c.nodes, rate: 10}, c.sites, c.claims)
			trunks := w.sites(c.mbit)
			w.heal()
			w.within(time.Minute, "agreed", w.agreeOn(len(w.claims)))
			atMost(t, "crossings", float64(max(trunks[0].carried, trunks[1].carried))/float64(c.claims*usualBlockBytes), 7)
			w.converge(20 * time.Second)
		})
	}
}

func TestAHealGoesOnWithoutTheNodesThatItWasLeftTo(t *testing.T) {
	t.Parallel()
	w := sitesLacking(t, setup{nodes: 16, rate: 10}, 2, 6000)
	w.sites(4)
	w.heal()
	w.run(8 * time.Second)
	each(w.all[:2], (*node).kill)
	w.converge(time.Minute)
}

// Only the last node of each side can reach the other. The first keeps them supplied with other backlogs, or does not.
func TestTheOnlyNodeThatCanCrossDoesNotStandBackForGood(t *testing.T) {
	t.Parallel()
	for limit, others := range map[time.Duration]int{time.Minute: 0, 4 * time.Minute: 100} {
		w := sitesLacking(t, setup{nodes: 6}, 2, 6000)
		w.sites(4)
		agreed := w.agreeOn(len(w.claims))
		for at := time.Duration(0); at < limit; at += 5 * time.Second {
			w.after(at, func() { w.keep(w.all[0], others) })
		}
		w.split(func(from, to int) bool { return from%2 != to%2 && min(from, to) < 4 })
		w.within(limit, "agreed", agreed)
	}
}

// The slow link is one peer's own, and that peer is the first to come back. It would take over 80 s.
func TestASideThatStandsBackFindsAQuickPeer(t *testing.T) {
	t.Parallel()
	w := sitesLacking(t, setup{nodes: 5, rate: 10}, 1, 30_000)
	trunks, slow := w.sites(2), w.all[4]
	each(w.all[:4], func(n *node) { n.trunk = trunks[1] })
	w.split(func(from, to int) bool { return from%2 != to%2 && max(from, to) != slow.rank })
	w.within(time.Minute, "pulling", w.all[1].has(1000))
	w.heal()
	w.converge(30 * time.Second)
}

// Every peer seems slow, so the node keeps trying others. Bug 7116: each then spent the line on a long list of ids.
func TestANewDiskOnANarrowLineSpendsItOnClaims(t *testing.T) {
	t.Parallel()
	const claims = 40_000
	w := running(t, setup{nodes: 4})
	for range claims / 1000 {
		w.keep(w.all[0], 1000)
		w.run(100 * time.Millisecond)
	}
	w.converge(20 * time.Second)
	n, lines := w.all[3], w.sites(1)
	each(w.all, func(peer *node) { peer.trunk = lines[0] })
	n.trunk = lines[1]
	n.wipe()
	n.start()
	w.run(75 * time.Second)
	atMost(t, "bytes carried for each of a claim's", float64(lines[0].carried)/float64(max(1, len(n.store.log))*usualBlockBytes), 2)
}
