package mesh

import (
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/wire"
)

func (n *node) strangers() (all []links.Stranger) {
	n.mesh.input(func(time.Duration) { all = n.mesh.machine.Strangers() })
	return all
}

func TestAPeerOfAnotherVersionIsNamedAndLinksOnceUpgraded(t *testing.T) {
	for want, hello := range map[string][]byte{
		"release 0.2.0 or older, which speaks version 3":  {0, 0, 0, 5, 1, 3, 1, 1, 1},
		`release "v9.0.0", which speaks versions 8 to 9 `: frameOf(&wire.Hello{Lowest: 8, Highest: 9, Release: "v9.0.0"}),
	} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			l, honest, other := labWithRogue(t)
			r := other.call(honest[0], l.Registry())
			_, _ = r.conn.Write(hello)
			r.awaitHangUp()
			if got := honest[0].strangers(); len(got) != 1 || !strings.HasPrefix(got[0].String(), other.key.Name()+" runs "+want) {
				t.Errorf("got %v", got)
			}
			other.open(honest[0], wire.Tree) // a peer that had misbehaved would not be adopted
			if got := honest[0].strangers(); len(got) != 0 {
				t.Errorf("once it has linked: %v", got)
			}
		})
	}
}

func TestALinkOutlivesAFrameOfAnUnknownKind(t *testing.T) {
	t.Parallel()
	l, honest, newer := labWithRogue(t)
	r := newer.open(honest[0], wire.Tree)
	_, _ = r.conn.Write([]byte{0, 0, 0, 2, 200, 255})
	block, _ := l.seal(l.observation(newer.agent, 10), newer.agent)
	r.send(&wire.Stream{Through: 1, Blocks: packed(block)})
	l.agree(1, honest...)
}
