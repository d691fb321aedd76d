package simulation

import (
	"errors"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/protocol"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// overloadedWithin has the nodes publish batches at a rate for d, and reports whether n ever says that it is overloaded.
func (w *world) overloadedWithin(d time.Duration, rate int, n *node) (overloaded bool) {
	const perSecond = 50
	for end := w.now + d; w.now < end && !overloaded; w.run(time.Second / perSecond) {
		for _, publisher := range w.awake() {
			for range rate / perSecond / w.nodes {
				publisher.ingest(w.newClaim(publisher, nil), protocol.Local{})
			}
			publisher.publish()
		}
		overloaded = n.status().Overloaded
	}
	return overloaded
}

// keepCatchingUp wipes n, and has no peer say that it is ready.
func (w *world) keepCatchingUp(n *node) {
	for _, peer := range w.all {
		peer.tamper = func(message wire.Message) wire.Message {
			if answer, ok := message.(*wire.Compared); ok {
				answer.Ready = false
			}
			return message
		}
	}
	n.wipe()
	n.start()
}

// startHealing has n pull many old claims that only a neighbour holds.
func (w *world) startHealing(n, neighbour *node) {
	w.backdated = true
	for range 2000 {
		neighbour.ingest(w.newClaim(neighbour, nil), nil)
	}
	w.backdated = false
	before := n.status().Repaired
	w.within(time.Second, "healing", func() error {
		if n.status().Repaired == before {
			return errors.New("it has pulled nothing")
		}
		return nil
	})
	w.run(500 * time.Millisecond) // until its next wave
}

func TestAnUplinkThatNeverConfirmsIsNotOverloadAtTheUsualRate(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 3, hosts: 1})
	w.all[2].uplink().tamper = func(message wire.Message) wire.Message {
		if _, ok := message.(*wire.Confirmed); ok {
			return &wire.Want{}
		}
		return message
	}
	if w.overloadedWithin(10*time.Second, 1333, w.all[2]) {
		t.Error("it refuses publishes that another peer would confirm")
	}
}

func TestOnlyALateTreeUnderHeavyTrafficIsOverload(t *testing.T) {
	const usual, heavy = 1333, 12_000
	slowUplink := func(w *world, n *node) { n.uplink().slowness = time.Second }
	for name, c := range map[string]struct {
		rate  int
		fault func(*world, *node)
		want  bool
	}{
		"heavy traffic that the uplink cannot take": {heavy, slowUplink, true},
		"heavy traffic that it can":                 {heavy, func(*world, *node) {}, false},
		"a slow uplink":                             {usual, slowUplink, false},
		"cut off":                                   {heavy, func(w *world, n *node) { w.split(w.isolate([]*node{n})) }, false},
		"a frozen uplink":                           {heavy, func(w *world, n *node) { n.uplink().pause() }, false},
		"a healing uplink":                          {heavy, func(w *world, n *node) { w.startHealing(n.uplink(), n); slowUplink(w, n) }, false},
		"catching up":                               {heavy, func(w *world, n *node) { slowUplink(w, n); w.keepCatchingUp(n) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := running(t, setup{nodes: 3, hosts: 1})
			w.run(10 * time.Second) // until the leaf has left any makeshift uplink
			leaf := w.all[2]
			w.overloadedWithin(200*time.Millisecond, c.rate, leaf)
			c.fault(w, leaf)
			if got := w.overloadedWithin(2*time.Second, c.rate, leaf); got != c.want {
				t.Fatalf("overloaded: got %t, want %t", got, c.want)
			}
			if w.run(5 * time.Second); w.overloadedWithin(time.Second, 0, leaf) {
				t.Error("still overloaded, with hardly any traffic")
			}
		})
	}
}
