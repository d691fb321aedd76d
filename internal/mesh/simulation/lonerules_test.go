package simulation

import (
	"maps"
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/health"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// Each scenario here leaves one rule to work alone, where in an ordinary lab others would hide its absence.

func TestPublishesWaitTogetherWhileTwoConfirmsAreUnanswered(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 2})
	keeper, n, asked := w.all[0], w.all[1], 0
	w.window, n.tamper = 1000, func(message wire.Message) wire.Message {
		if confirm, is := message.(*wire.Confirm); is && !confirm.Unasked {
			asked++
		}
		return message
	}
	keeper.thawsAt = w.now + 100*time.Millisecond
	var last int32
	for range 90 {
		last = n.publish()
		w.run(time.Millisecond)
	}
	atMost(t, "Confirms sent during one slow flush", asked, 2)
	w.storedWithin(100*time.Millisecond, last)
}

// No watermark crosses between the zones, but second copies still can.
func TestAZoneThatAnswersOnlyOnCopyLinksIsNotLost(t *testing.T) {
	t.Parallel()
	w := placedIn(t, setup{}, true, 0, 0, 1)
	w.firewalled = func(int, int) bool { return true }
	far := w.all[2]
	for _, id := range slices.Sorted(maps.Keys(far.ends)) {
		if e := far.ends[id]; e.purpose != wire.Copy {
			e.lose(errReset)
		}
	}
	for range 100 {
		w.run(100 * time.Millisecond)
		w.must(w.onlyWarned(health.Zones, "", nobody))
	}
	w.storedWithin(time.Second, w.all[0].publish())
}

// The second root's way up the first tree is slow, so the first root gets a few claims as blocks of the second tree.
func TestTheFirstRootSendsOnAFewBlocksFromTheSecondTree(t *testing.T) {
	t.Parallel()
	w := largeLab(t)
	first, second := w.all[0], w.all[w.nodes-1]
	above, usual := second.uplink().rank, w.delay
	w.delay = func(from, to int) time.Duration {
		if from == second.rank && to == above {
			return 400 * time.Millisecond
		}
		return usual(from, to)
	}
	named, blocks := 0, 0
	first.tamper = func(message wire.Message) wire.Message {
		if stream, is := message.(*wire.Stream); is {
			named += len(stream.Before)
		}
		return message
	}
	second.tamper = func(message wire.Message) wire.Message {
		if stream, is := message.(*wire.Stream); is && len(stream.Before) > 0 {
			blocks += blocksIn(message)
		}
		return message
	}
	for range 20 {
		w.batch(second, 1)
		w.run(100 * time.Millisecond)
	}
	atMost(t, "the fewest blocks in the second tree", 1, blocks)
	atMost(t, "claims that the first root only named", named, 0)
}
