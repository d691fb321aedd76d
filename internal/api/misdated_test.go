package api

import (
	"testing"
	"time"
)

func TestAVoidCoversWhatWasMadeInItsSpanAndDatedJustBefore(t *testing.T) {
	n, since, request := newTestNode(t), time.Now(), observe("s", "v")
	request.At = since.Add(-time.Second)
	n.publish(n.ann, request)
	equal(t, "the misdated claims", len(must(n.bob.PreviewVoid(t.Context(), "ann", since, time.Now().Add(time.Minute))).Misdated.Named), 1)
}
