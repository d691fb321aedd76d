package api

import (
	"io"
	"testing"

	"tallowreach.example/echomem/client"
)

func TestAFreshReadNeedsWordFromTheLab(t *testing.T) {
	n := newTestNode(t)
	id := n.publish(n.ann, observe("s", "v")).ID
	fresh := n.ann.With(client.Fresh(), client.RetryFor(0))
	equal(t, "with word", must(fresh.Claim(t.Context(), id)).ID, id)

	n.mesh.alone.Store(true)
	_, readErr := fresh.Claim(t.Context(), id)
	_, streamErr := fresh.Feed(soon(t), "")
	for name, err := range map[string]error{"a read": readErr, "a stream": streamErr, "an export": fresh.Export(t.Context(), io.Discard)} {
		equal(t, name, client.TypeOf(err), client.ProblemNotFresh)
	}
	must(n.ann.Claim(t.Context(), id))
	must(fresh.With(client.Stale()).Claim(t.Context(), id))

	n.mesh.catchingUp.Store(true)
	_, err := fresh.Claim(t.Context(), id)
	equal(t, "while it catches up", client.TypeOf(err), client.ProblemCatchingUp)
}
