package simulation

import (
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/wire"
)

func TestAHolderIsSentEachMissingAncestorOnce(t *testing.T) {
	t.Parallel()
	const depth = 20
	w := running(t, setup{nodes: 2, noTree: true})
	w.run(3 * time.Second)
	n, sent := w.all[0], 0
	last := w.batch(n, 1)[0]
	for range depth {
		last = w.newClaim(n, []int32{last})
		n.ingest(last)
	}
	n.tamper = func(message wire.Message) wire.Message {
		if _, is := message.(*wire.Confirm); is {
			sent += blocksIn(message)
		}
		return message
	}
	n.confirm(last)
	w.within(time.Second, "stored", func() error { return unless(w.claims[last].stored) })
	atMost(t, "blocks sent", sent, depth+1)
}
