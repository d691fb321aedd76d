package api

import (
	"testing"
	"time"

	"tallowreach.example/echomem/internal/identity"
)

func TestAVoidCoversWhatWasMadeInItsSpanAndDatedJustBefore(t *testing.T) {
	n, since, request := newTestNode(t), time.Now(), observe("s", "v")
	must(n.server.Registry.Add(must(n.lab.Authority.RaiseLevel(identity.NamedVoidLevel))))
	request.At = since.Add(-time.Second)
	n.publish(n.ann, request)
	equal(t, "the misdated claims", len(must(n.bob.PreviewVoid(t.Context(), "ann", since, time.Now().Add(time.Minute))).Misdated.Named), 1)
}
