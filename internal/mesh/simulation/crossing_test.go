package simulation

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// In a heal, frames name claims that each end has pulled or forgotten, so asking for them is slow and brings nothing.
func TestFramesThatWaitInVainHoldUpNeitherWatermarksNorACut(t *testing.T) {
	t.Parallel()
	w := expiring(t, setup{nodes: 12})
	w.rate = 100
	for _, n := range w.all {
		n.tamper = func(message wire.Message) wire.Message {
			if stream, ok := message.(*wire.Stream); ok && stream.Heartbeat != nil {
				stream.Before = append(slices.Clip(stream.Before), wire.KeyOf(claim.MakeID(0, sha256.Sum256(fmt.Append(nil, w.rand.Uint64())))))
			}
			return message
		}
	}
	w.run(10 * time.Second)
	w.noLapses()
	last := w.horizon
	w.within(grace, "a drop", func() error { return unless(w.horizon > last) })
	w.within(2*time.Second, "one cut", w.oneCut)
	w.noLapses()
}

// The first witness is dated long ago, so it comes and goes within seconds.
func TestAClaimThatHasJustBeenDroppedIsTakenBack(t *testing.T) {
	t.Parallel()
	w := expiring(t, setup{nodes: 10})
	away, early := w.all[7], w.all[0]
	markIn := func(d time.Duration) {
		for _, n := range w.all {
			n.marking = d
		}
	}
	markIn(0)
	away.kill()
	w.run(grace + 5*time.Second)
	markIn(never) // the cut after the next also waits a grace for the node that is away, and is to be marked only at its end
	w.awaitCut(grace)
	w.run(grace - 3*time.Second)
	first := w.newClaim(early, nil)
	w.claims[first].id = claim.MakeID(w.horizon, sha256.Sum256(w.claims[first].block.Payload))
	w.byID[w.claims[first].id] = first
	early.ingest(first)
	early.confirm(first)
	early.publish() // the workload sometimes cites the newest claim, which rightly keeps that
	away.ingest(first)
	w.within(time.Second, "spread", func() error { return unless(w.all[1].store.holds(first)) })
	markIn(0)
	w.run(2 * time.Second)
	markIn(never) // after a further cut all would compare, and so find the claim anyway
	away.marking = 0
	w.within(3*time.Second, "dropped", func() error { return unless(!early.store.holds(first) && !w.all[1].store.holds(first)) })
	early.second(first)
	away.start()
	w.within(time.Second, "covered", func() error { return errors.Join(w.oneCut(), w.oneTree()) })
	w.must(w.agreeOn(int(first) + 1)())
}

// Markings are slow on purpose, so they end far apart.
func TestACutWaitsForMarkingsThatAreMerelySlower(t *testing.T) {
	t.Parallel()
	w := expiring(t, setup{nodes: 4})
	w.rate = 5
	w.retain(100, 5*time.Second) // so that no marking is under way
	for i, n := range w.all {
		n.marking = grace + time.Duration(i)*grace/2
	}
	last := w.horizon
	w.within(4*grace, "a drop", func() error { return unless(w.horizon > last) })
	w.within(time.Second, "one cut", w.oneCut)
}

// Nodes do not agree on when a heal began, so they tire of it at different times.
func TestAllMarkOnceOneHasTiredOfAHeal(t *testing.T) {
	t.Parallel()
	w := expiring(t, setup{nodes: 4})
	w.rate = 5
	feign := func(n *node) {
		n.tamper = func(message wire.Message) wire.Message {
			if stream, ok := message.(*wire.Stream); ok && stream.Heartbeat != nil {
				stream.Heartbeat.Healing = 4 * time.Second
			}
			return message
		}
	}
	for _, n := range w.all {
		feign(n)
	}
	w.run(50 * time.Second)
	late := w.all[3]
	late.kill()
	late.marking = 5 * time.Second
	late.start()
	feign(late)
	last := w.horizon
	w.within(2*time.Minute, "a drop", func() error { return unless(w.horizon > last) })
	w.within(time.Second, "one cut", w.oneCut)
}
