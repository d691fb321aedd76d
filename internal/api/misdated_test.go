package api

import (
	"encoding/json"
	"net/url"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/identity"
)

func TestAVoidCoversWhatWasMadeInItsSpanAndDatedJustBefore(t *testing.T) {
	n, since, request := newTestNode(t), time.Now(), observe("s", "v")
	must(n.server.Registry.Add(must(n.lab.Authority.RaiseLevel(identity.NamedVoidLevel))))
	request.At = since.Add(-time.Second)
	n.publish(n.ann, request)
	equal(t, "the misdated claims", len(must(n.bob.PreviewVoid(t.Context(), "ann", since, time.Now().Add(time.Minute))).Misdated.Named), 1)

	// The command of 0.5.0 reads only this, and would take a reply without it for one that leaves nothing to void.
	var former struct{ Misdated struct{ Spans []client.Span } }
	asked := url.Values{"agent": {"ann"}, "since": {since.Format(time.RFC3339Nano)}, "until": {time.Now().Add(time.Minute).Format(time.RFC3339Nano)}}
	reply := n.get("/v1/preview/void?" + asked.Encode())
	wantFields(t, reply, 200, `{"claims":1}`)
	if json.Unmarshal([]byte(reply.text), &former) == nil {
		t.Error("that command takes the reply")
	}
}
