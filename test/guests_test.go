//go:build linux

package test

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// standInOf waits until a node passes a read to some peer but one, and returns that peer.
func standInOf(t *testing.T, l *lab.Lab, guest, but int) (standIn int) {
	t.Helper()
	eventually(t, "a passed read", func() bool {
		reply := agentOf(t, l, guest, 0).try(http.MethodGet, "/v1/findings?limit=3", nil, nil)
		standIn = slices.IndexFunc(l.Nodes, func(n httpapi.Node) bool { return n.Name == reply.Coverage().Via })
		return reply.Code == http.StatusOK && standIn >= 0 && standIn != but
	})
	return standIn
}

// A wiped node's disk is kept full, so that it passes calls for as long as the faults last. It then fills, and takes over under load.
func TestPassedCallsThroughKillsAndSplits(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		const guest, nobody = 0, -1
		l, rng := lab.New(t, lab.Plan{Nodes: 6}), rand.New(rand.NewPCG(*seed, 0))
		fill, free := l.SmallDisk(guest, 512<<20)
		l.Start(l.All()...)
		l.AwaitReady(l.All()...)
		run := record(t, l)
		start := func() {
			l.Start(guest)
			l.Await("to serve", func(s httpapi.Status) bool { return s.State == httpapi.CatchingUp }, guest)
		}
		for range *rounds {
			lab.Linger(rng, 2*time.Second)
			l.AwaitAgreedBefore(history.Now(), l.All()...)
			l.Kill(guest)
			l.Wipe(guest)
			l.Split(guest)
			start()
			fill()
			l.Heal()
			faults := []func(standIn int) (mend func()){
				func(standIn int) func() { return l.Dead(standIn) },
				func(standIn int) func() { return l.Frozen(standIn) },
				func(standIn int) func() { l.Split(standIn); return l.Heal },
				func(standIn int) func() {
					l.Cut("the stand-in's replies", func(from, to int) bool { return from == standIn && to == guest })
					return l.Heal
				},
			}
			rng.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
			for _, fault := range faults {
				standIn := standInOf(t, l, guest, nobody)
				lab.Linger(rng, time.Second)
				mend := fault(standIn)
				standInOf(t, l, guest, standIn)
				mend()
				l.AwaitReady(standIn)
			}
			// Its last writes are now on the small side alone, and the next stand-in must be given them.
			l.Split(guest, standInOf(t, l, guest, nobody))
			lab.Linger(rng, 6*time.Second)
			l.Heal()
			standInOf(t, l, guest, nobody)
			l.Kill(guest)
			start()
			standInOf(t, l, guest, nobody)
			lab.Linger(rng, 2*time.Second)
			free()
			l.AwaitReady(guest)
		}
		run.check("passed read", "passed observe", "passed relay", "passed derive", "passed retract")
	})
}
