package simulation

import (
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/test/lengthy"
)

// Every node is in the trees, but no pull ends, so none has the witness that another has stored in a backlog.
func TestALateLabMakesNoCutSoItsWitnessesMeet(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 5})
	w.twins = map[int32]int32{}
	w.run(grace)
	for _, n := range w.all {
		n.tamper = func(message wire.Message) wire.Message {
			if _, answers := message.(*wire.Compared); answers {
				return &wire.Records{}
			}
			return message
		}
	}
	first := int32(len(w.claims))
	each(w.all, func(n *node) { w.keep(n, 1) })
	w.twins[first], w.twins[first+4] = first+4, first
	w.run(10 * time.Second)
	w.batch(w.all[2], 200) // so that the witnesses are not among the newest
	w.run(10 * time.Second)
	w.retain(100, 5*time.Second)
	w.run(3 * grace)
	each(w.all, func(n *node) { n.tamper = nil })
	w.within(time.Minute, "ready", w.allReady)
	w.run(2 * grace)
	w.must(unless(w.horizon > w.claims[first].id.Clock()))
	w.settle(grace)
}

// One node fails at each start, so the trees' members are never still.
func TestNodesThatAreHeldBackAskOthersThoughOneKeepsRestarting(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 12})
	w.run(10 * time.Second)
	w.rootsHide(func(message wire.Message) wire.Message {
		switch m := message.(type) {
		case *wire.Stream:
			m.Gap = 1 << 40
		case *wire.Compared:
			return &wire.Records{}
		}
		return message
	})
	failing := w.all[6]
	w.every(4*time.Second, func() {
		failing.kill()
		w.after(2*time.Second, failing.start)
	})
	w.run(time.Second)
	w.all[1].publish()
	w.within(60*time.Second, "agreed", w.agreeAmong(len(w.claims), func(n *node) bool { return isHonest(n) && n != failing }))
}

// Only one leaf can dial across, and only one node. It is meanwhile kept level with a third side, over a slow link.
func TestOneLinkIsFoundByANodeThatIsBusyWithAnother(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := running(t, setup{nodes: 100, rate: 20})
	const finder, near, far = 60, 61, 62
	apart := func(from, to int) bool { return from%3 != to%3 }
	between := func(from, to, other int) bool { return from+to == finder+other && (from == finder || to == finder) }
	delay := w.delay
	w.delay = func(from, to int) time.Duration {
		if between(from, to, near) {
			return 250 * time.Millisecond
		}
		return delay(from, to)
	}
	w.firewalled = func(from, to int) bool { return from == far && to == finder }
	w.split(func(from, to int) bool { return apart(from, to) && !between(from, to, near) })
	w.run(40 * time.Second)
	w.split(func(from, to int) bool { return apart(from, to) && !between(from, to, near) && !between(from, to, far) })
	w.within(time.Minute, "agreed", w.agreeOn(len(w.claims)))
}

func TestOneLinkJoinsTwoSidesWhileNodesKeepRestarting(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	w := running(t, setup{nodes: 100, rate: 20})
	apart := func(from, to int) bool { return from%2 != to%2 }
	for _, n := range w.all[90:92] {
		w.every(4*time.Second, func() {
			n.kill()
			w.after(2*time.Second, n.start)
		})
	}
	w.split(apart)
	w.run(15 * time.Second)
	w.firewalled = func(from, to int) bool { return from == 61 && to == 60 }
	w.split(func(from, to int) bool {
		return apart(from, to) && (from != 60 || to != 61) && (from != 61 || to != 60)
	})
	w.within(time.Minute, "agreed", w.agreeAmong(len(w.claims), func(n *node) bool { return n.rank/2 != 45 }))
}
