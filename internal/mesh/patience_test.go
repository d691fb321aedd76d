package mesh

import (
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/wire"
)

func TestAFrameThatIsSlowToComeIsNoSilence(t *testing.T) {
	t.Parallel()
	l, honest, enrolled := labWithRogue(t)
	r := enrolled.open(honest[0], wire.Tree)
	block, _ := l.seal(l.observation(enrolled.agent, 60_000), enrolled.agent)
	frame := frameOf(&wire.Stream{Blocks: packed(block)})
	const pieces = 100
	for piece := range slices.Chunk(frame, len(frame)/pieces) {
		time.Sleep((links.MaxSilence + 2*time.Second) / pieces)
		_, err := r.conn.Write(piece)
		l.must(err)
	}
	l.agree(1, honest...)
}

func TestTheLastOfTwoQuickMovesNeedsNoSecondTelling(t *testing.T) {
	t.Parallel()
	l, honest, enrolled := labWithRogue(t)
	r := enrolled.open(honest[0], wire.Repair) // a move could end a link of a tree
	for _, host := range []string{"mistyped", "corrected"} {
		time.Sleep(time.Microsecond) // so that each is issued after the last
		move, err := enrolled.key.Address(enrolled.address, host)
		l.must(err)
		r.send(&wire.Records{Records: [][]byte{move}})
	}
	for _, n := range honest {
		l.eventually("told of the last move", func() bool {
			moved, _ := n.registry.View().Node(enrolled.key.Name())
			return moved.Host == "corrected"
		})
	}
}
