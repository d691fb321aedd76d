//go:build linux

package lab

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

// A Fault breaks something for a few seconds and then mends it. It does not
// wait for the lab to recover, so the next one hits a lab that is still catching up.
type Fault func(l *Lab, rng *rand.Rand)

// Faults by what they need.
var (
	Crashes = []Fault{killSome, killAll, killWhileCatchingUp, restart, pauseBriefly, pauseLong, wipe, putBackOldDisk}
	// Splits need Isolate.
	Splits = []Fault{splitEvenly, splitLopsidedly, splitOneWay, splitButOneLink, splitAndKill, splitAndWipe, flap}
	// Drains need Isolate too.
	Drains = []Fault{splitDrainAndWipe}
	// Skews need a SkewableBinary.
	Skews = []Fault{skewClock, skewClock, skewAndRestart, slewClocks}
)

// Inflict applies every fault once in each round, in an order drawn from the seed.
func (l *Lab) Inflict(seed uint64, rounds int, faults []Fault) {
	rng := rand.New(rand.NewPCG(seed, 0))
	for range rounds {
		for _, i := range rng.Perm(len(faults)) {
			l.renewPolicy(i % len(l.Nodes))
			Linger(rng, time.Second)
			faults[i](l, rng)
		}
	}
}

// Linger sleeps for between a half and the whole of d.
func Linger(rng *rand.Rand, d time.Duration) { time.Sleep(d/2 + time.Duration(rng.Int64N(int64(d/2)))) }

// some draws between 1 and most nodes.
func (l *Lab) some(rng *rand.Rand, most int) []int { return rng.Perm(len(l.Nodes))[:1+rng.IntN(most)] }

// on returns the nodes of the given hosts. Splits and lost disks hit whole
// hosts, since a host's nodes share its address and its disk.
func (l *Lab) on(hosts ...int) (nodes []int) {
	for _, host := range hosts {
		for node := host; node < len(l.Nodes); node += l.Hosts {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (l *Lab) oneHost(rng *rand.Rand) []int { return l.on(rng.IntN(l.Hosts)) }

func (l *Lab) oneOrTwoHosts(rng *rand.Rand) []int {
	return l.on(rng.Perm(l.Hosts)[:1+rng.IntN(2)]...)
}

func (l *Lab) half(rng *rand.Rand) []int { return l.on(rng.Perm(l.Hosts)[:l.Hosts/2]...) }

func killSome(l *Lab, rng *rand.Rand) {
	nodes := l.some(rng, len(l.Nodes)-1)
	l.Kill(nodes...)
	Linger(rng, 3*time.Second)
	l.Start(nodes...)
}

func killAll(l *Lab, rng *rand.Rand) {
	l.Kill(l.All()...)
	for _, node := range rng.Perm(len(l.Nodes)) {
		l.Start(node)
		Linger(rng, 200*time.Millisecond)
	}
}

func killWhileCatchingUp(l *Lab, rng *rand.Rand) {
	node := rng.IntN(len(l.Nodes))
	l.Kill(node)
	Linger(rng, 2*time.Second)
	for range 6 {
		l.Start(node)
		time.Sleep(time.Duration(rng.IntN(250)) * time.Millisecond)
		l.Kill(node)
	}
	l.Start(node)
}

func restart(l *Lab, rng *rand.Rand) {
	for _, node := range l.some(rng, 3) {
		l.AwaitReady(node)
		l.Stop(node)
		l.Start(node)
	}
}

func pauseBriefly(l *Lab, rng *rand.Rand) {
	nodes := l.some(rng, len(l.Nodes)/2)
	l.Pause(nodes...)
	Linger(rng, 4*time.Second)
	l.Resume(nodes...)
}

// pauseLong passes the 10 s after which a node must catch up again.
func pauseLong(l *Lab, rng *rand.Rand) {
	nodes := l.some(rng, len(l.Nodes))
	l.Pause(nodes...)
	time.Sleep(11 * time.Second)
	l.Resume(nodes...)
}

// awaitRefilled waits until all nodes agree on the claims from before the last
// loss of a disk. A 201 survives the loss of one of its two disks; losing the
// other before there is a new copy would test what is not promised.
//
// Under a policy, which old claims stay changes at every step, and busy nodes collect at different moments. So each
// must instead say that it covers the whole lab as of the loss. If that is untrue, the checker sees what is then lost.
func (l *Lab) awaitRefilled() {
	switch {
	case l.diskLostAt == 0:
	case l.policy != nil:
		l.await("covering the lab", func(statuses []httpapi.Status) bool {
			return !slices.ContainsFunc(statuses, func(s httpapi.Status) bool {
				return s.State != httpapi.Ready || s.Connected != len(l.Nodes)
			}) && !slices.ContainsFunc(l.All(), l.predatesLoss)
		}, 0, l.All()...)
	default:
		l.AwaitAgreedBefore(l.diskLostAt, l.All()...)
	}
}

// predatesLoss reports whether a node's answers may lack what was acknowledged before the last loss of a disk.
func (l *Lab) predatesLoss(node int) bool {
	ctx, cancel := context.WithTimeout(l.t.Context(), 5*time.Second)
	defer cancel()
	reply, err := l.Nodes[node].As(0).Call(ctx, http.MethodGet, "/v1/status", nil, nil)
	return err != nil || !reply.Coverage().Full() || reply.Coverage().SyncedAt < int64(l.diskLostAt.Add(l.mostAhead(node)))
}

func (l *Lab) loseDisk(nodes []int, replace func(node int)) {
	l.Kill(nodes...)
	for _, node := range nodes {
		replace(node)
	}
	l.Start(nodes...)
	l.diskLostAt = history.Now()
}

func wipe(l *Lab, rng *rand.Rand) {
	nodes := l.oneHost(rng)
	l.awaitRefilled()
	l.loseDisk(nodes, l.Wipe)
}

func putBackOldDisk(l *Lab, rng *rand.Rand) {
	nodes := l.oneHost(rng)
	l.awaitRefilled()
	l.Kill(nodes...)
	putBack := map[int]func(){}
	for _, node := range nodes {
		putBack[node] = l.Copy(node)
	}
	l.Start(nodes...)
	Linger(rng, 5*time.Second)
	l.loseDisk(nodes, func(node int) { putBack[node]() })
}

func across(side []int) func(from, to int) bool {
	return func(from, to int) bool { return slices.Contains(side, from) != slices.Contains(side, to) }
}

func (l *Lab) healAfter(rng *rand.Rand) {
	Linger(rng, 6*time.Second)
	l.Heal()
}

func splitEvenly(l *Lab, rng *rand.Rand) {
	l.Split(l.half(rng)...)
	l.healAfter(rng)
}

func splitLopsidedly(l *Lab, rng *rand.Rand) {
	l.Split(l.oneOrTwoHosts(rng)...)
	l.healAfter(rng)
}

func splitOneWay(l *Lab, rng *rand.Rand) {
	side := l.half(rng)
	l.Cut(fmt.Sprint("drop what ", side, " send to the rest"), func(from, to int) bool {
		return slices.Contains(side, from) && !slices.Contains(side, to)
	})
	l.healAfter(rng)
}

func splitButOneLink(l *Lab, rng *rand.Rand) {
	l.Bridge(rng)
	l.healAfter(rng)
}

// Bridge splits the lab evenly, but for the link between one host of each side.
func (l *Lab) Bridge(rng *rand.Rand) {
	order := rng.Perm(l.Hosts)
	side, ends := l.on(order[:len(order)/2]...), l.on(order[0], order[len(order)-1])
	l.Cut(fmt.Sprint("split off ", side, " but for the link ", ends), func(from, to int) bool {
		return across(side)(from, to) && (!slices.Contains(ends, from) || !slices.Contains(ends, to))
	})
}

// splitAndKill crashes nodes that hold local and pending claims.
func splitAndKill(l *Lab, rng *rand.Rand) {
	side := l.oneOrTwoHosts(rng)
	l.Split(side...)
	Linger(rng, 5*time.Second)
	killSome(l, rng)
	l.Kill(side...)
	l.Start(side...)
	l.Heal()
}

// splitAndWipe loses every claim that a lone host acknowledged without a second copy.
func splitAndWipe(l *Lab, rng *rand.Rand) {
	nodes := l.oneHost(rng)
	l.awaitRefilled()
	l.Split(nodes...)
	Linger(rng, 6*time.Second)
	l.loseDisk(nodes, l.Wipe)
	Linger(rng, 2*time.Second)
	l.Heal()
}

// splitDrainAndWipe follows the guide as soon as a lone host is back, and so must lose nothing.
func splitDrainAndWipe(l *Lab, rng *rand.Rand) {
	nodes := l.oneHost(rng)
	l.awaitRefilled()
	l.Split(nodes...)
	Linger(rng, 16*time.Second)
	l.Heal()
	for _, node := range nodes {
		l.Drain(node)
	}
	l.loseDisk(nodes, l.Wipe)
}

func flap(l *Lab, rng *rand.Rand) {
	for range 4 {
		l.Split(l.half(rng)...)
		Linger(rng, 1500*time.Millisecond)
	}
	l.Heal()
}

const year = 365 * 24 * time.Hour

// skewClock leaves the clock wrong: the promises do not depend on clocks.
func skewClock(l *Lab, rng *rand.Rand) {
	skews := []time.Duration{-30 * year, -time.Hour, -5 * time.Minute, 20 * time.Second, time.Hour, 30 * year}
	l.Skew(rng.IntN(len(l.Nodes)), skews[rng.IntN(len(skews))])
	Linger(rng, 2*time.Second)
}

// slewClocks has some clocks gain a second or two while others lose them. That goes on through the next faults.
func slewClocks(l *Lab, rng *rand.Rand) {
	for _, node := range l.some(rng, len(l.Nodes)) {
		l.Slew(node, []time.Duration{-2, -1, 1, 2}[rng.IntN(4)]*time.Second)
	}
	Linger(rng, 4*time.Second)
}

func skewAndRestart(l *Lab, rng *rand.Rand) {
	skewClock(l, rng)
	killAll(l, rng)
}
