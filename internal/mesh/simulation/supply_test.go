package simulation

import (
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/wire"
)

// A puller whose Fetch ended would take itself to be in sync.
func TestAFetchWhoseClaimsExpireIsNotAnsweredWithoutThem(t *testing.T) {
	t.Parallel()
	const claims = 10_000
	w := running(t, setup{nodes: 2})
	w.fill(w.all[0], claims)
	w.run(3 * time.Second)
	log, n := w.all[0].store.log, w.all[1]
	held, empty := slices.Clone(log), 0
	w.all[0].lie(func(message wire.Message) wire.Message {
		if _, is := message.(*wire.Supply); is && blocksIn(message) == 0 {
			empty++
		} else if is { // they are still found by id, as if each went just after that
			copy(log, slices.Repeat([]int32{dropped}, len(log)))
		}
		return message
	})
	n.wipe()
	n.start()
	w.within(time.Second, "expired", func() error { return unless(log[0] == dropped) })
	w.run(100 * time.Millisecond)
	atMost(t, "Supplies that passed over their claims", empty, 0)
	copy(log, held) // for the world's last checks
}
