package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/mesh/protocol"
	"tallowreach.example/echomem/internal/mesh/wire"
)

func (w *world) storedWithin(limit time.Duration, c int32) {
	w.t.Helper()
	if w.run(limit); !w.claims[c].stored {
		w.t.Fatalf("rank %d has no second copy of claim %d after %v", w.claims[c].publisher.rank, c, limit)
	}
}

func TestEveryNodeGetsASecondCopyOnAnotherHost(t *testing.T) {
	for _, hosts := range []int{1, 2, 3, 20} {
		t.Run(fmt.Sprint(hosts, " hosts"), func(t *testing.T) {
			t.Parallel()
			w := running(t, setup{nodes: 20, hosts: hosts})
			for _, n := range w.all {
				c := n.publish()
				w.storedWithin(25*time.Millisecond, c)
				w.storedWithin(25*time.Millisecond, n.publish(c))
			}
		})
	}
}

func TestNoSecondCopyWhileTheOtherHostIsAway(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 6, hosts: 2})
	w.split(func(from, to int) bool { return from%2 != to%2 })
	w.run(5 * time.Second)
	c := w.all[2].publish()
	if w.run(time.Minute); w.claims[c].stored {
		t.Fatal("a copy on the same host was taken for a second copy")
	}
	w.heal()
	w.all[2].confirm(c) // a retry, long after the claim has left the ring
	w.storedWithin(time.Second, c)
}

func TestASecondCopyDespiteTheUplink(t *testing.T) {
	for name, fault := range map[string]func(*node){
		"frozen": (*node).pause,
		"killed": (*node).kill,
		"full":   func(n *node) { n.store.full = true },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := running(t, setup{nodes: 20})
			leaf := w.all[19]
			fault(leaf.uplink())
			w.storedWithin(500*time.Millisecond, leaf.publish())
		})
	}
}

func TestASecondCopyNeedsTheAncestorsToo(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 4, hosts: 2})
	n := w.all[2]
	w.split(w.isolate([]*node{n}))
	w.run(10 * time.Second)
	tip := n.publish()
	for range 200 {
		tip = n.publish(tip)
	}
	w.run(10 * time.Second)
	w.heal()
	w.storedWithin(confirmTimeout, n.publish(tip))
}

func TestAWipedNodePublishesAtOnce(t *testing.T) {
	t.Parallel()
	for _, rank := range []int{0, 7} {
		w := running(t, setup{nodes: 10, rate: 100})
		n := w.all[rank]
		n.wipe()
		n.start()
		w.storedWithin(100*time.Millisecond, n.publish())
		w.converge(5 * time.Second)
	}
}

// A Confirm that overtook its claim would be refused, and the claim sent again or offered to a worse peer.
func TestASlowUplinkIsNeverAskedAboutAClaimBeforeItIsSent(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 4, hosts: 1})
	w.run(10 * time.Second) // until the leaf has left any makeshift uplink
	leaf := w.all[3]
	uplink := leaf.uplink()
	uplink.slowness = 5 * time.Millisecond
	uplink.tamper = func(message wire.Message) wire.Message {
		if answer, ok := message.(*wire.Confirmed); ok && slices.Contains(answer.Held, false) {
			t.Errorf("at %v the uplink was asked about a claim that it had not been sent", w.now)
		}
		return message
	}
	w.window = 1 // so a link is often still writing when the next claim comes
	var last int32
	for range 500 {
		last = leaf.publish()
		w.run(w.upTo(2 * time.Millisecond))
	}
	w.storedWithin(100*time.Millisecond, last)
	if uplink.blocksReceived != 500 {
		t.Errorf("the uplink received %d blocks for 500 claims", uplink.blocksReceived)
	}
}

func TestABatchThatIsSlowToSendGetsItsSecondCopy(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 4, hosts: 2})
	n := w.all[2] // its uplink is on its own host
	w.storedWithin(time.Second, n.publish())
	w.window, w.delay = 1, func(int, int) time.Duration { return 150 * time.Millisecond }
	var last int32
	ids := make([]claim.ID, protocol.MaxConfirmIDs)
	for i := range ids {
		last = w.newClaim(n, nil)
		n.ingest(last, protocol.Local{})
		ids[i] = w.claims[last].id
	}
	n.input(func(now time.Time) { n.confirms[n.machine.Confirm(now, ids)] = last })
	w.storedWithin(confirmTimeout, last)
}
