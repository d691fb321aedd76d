package simulation

import (
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/wire"
)

// traffic is what one node has sent.
type traffic struct{ blocks, comparedBytes int }

// countTraffic counts what each rank sends from now on.
func (w *world) countTraffic() []traffic {
	sent := make([]traffic, w.nodes)
	for _, n := range w.all {
		n.tamper = func(message wire.Message) wire.Message {
			sent[n.rank].blocks += len(wire.Blocks(message))
			if compared, ok := message.(*wire.Compared); ok {
				sent[n.rank].comparedBytes += len(compared.Answer)
			} else if compare, ok := message.(*wire.Compare); ok {
				sent[n.rank].comparedBytes += len(compare.Request)
			}
			return message
		}
	}
	return sent
}

// importSome has each of some nodes in turn import a claim, a thousand times a second.
func (w *world) importSome(claims int, nodes ...*node) {
	for i := range claims {
		n := nodes[i%len(nodes)]
		n.ingest(w.newClaim(n, w.chooseParents(n)), nil)
		if i%100 == 99 {
			w.run(100 * time.Millisecond)
		}
	}
}

func TestAHealSharesOutTheServing(t *testing.T) {
	t.Parallel()
	const missing = 20_000
	w := running(t, setup{nodes: 16})
	w.split(func(from, to int) bool { return from%2 != to%2 })
	w.importSome(2*missing, w.all[14], w.all[15])
	w.run(5 * time.Second)
	sent := w.countTraffic()
	for _, n := range w.all {
		n.slowness = 400 * time.Millisecond // so that a pull outlasts the joining of the trees, as a long one does
	}
	w.heal()
	w.converge(20 * time.Second)
	for _, s := range sent {
		atMost(t, "blocks sent for each missing", float64(s.blocks)/missing, 3)
	}
}

func TestABacklogCrossesTheTreeWithoutComparing(t *testing.T) {
	t.Parallel()
	const claims = 5000
	w := running(t, setup{nodes: 30, backdated: true})
	w.importSome(claims, w.all[w.nodes-1])
	w.converge(time.Second)
	sent := w.countTraffic()
	w.importSome(claims, w.all[w.nodes-1], w.all[w.nodes-2])
	w.converge(time.Second)
	total := 0
	for _, s := range sent {
		total += s.comparedBytes
	}
	atMost(t, "bytes compared for each claim and node", float64(total)/claims/float64(w.nodes), 10)
}

func TestOffersThatAreNeverSuppliedHoldNobodyBack(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 16, rate: 2})
	liar, invented := w.all[0], byte(0)
	liar.tamper = func(message wire.Message) wire.Message {
		if wave, ok := message.(*wire.Wave); ok && len(wave.Blocks) == 0 && w.rand.IntN(2) == 0 {
			invented++
			return &wire.Offer{Prefixes: []wire.Prefix{{7: 1, 13: invented}}}
		}
		return message
	}
	w.run(10 * time.Second)
	w.importSome(500, w.all[2])
	w.converge(10 * time.Second)
	if invented == 0 {
		t.Error("nothing was offered")
	}
}
