package api

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestLargeBatchesAreSignedInTurnAndSmallOnesAtOnce(t *testing.T) {
	withPipedNode(t, func(t *testing.T, n *pipedNode) {
		n.server.limits.signing = newLimits(1000, 1).signing
		end := must(n.server.limits.signing.Take(t.Context(), "cat"))
		var waiting []net.Conn
		for range 3 {
			waiting = append(waiting, n.send("ann", "POST /v1/claims/batch", batchOf(2, largeItem)))
		}
		equal(t, "a small batch", replyOn(n.send("bob", "POST /v1/claims/batch", padded(0))).status, 200)
		synctest.Wait()
		equal(t, "claims stored during another's turn", n.store.Stats().Claims, 1)
		end()
		for _, conn := range waiting {
			equal(t, "one that waited", replyOn(conn).status, 200)
		}
	})
}

func TestABatchThatStopsArrivingHoldsNoTurnAndNoPlaceInTheWindow(t *testing.T) {
	for _, arrived := range []int{2 * smallBatch, turnBytes + 2*smallBatch} {
		withPipedNode(t, func(t *testing.T, n *pipedNode) {
			n.server.limits.signing = newLimits(1000, 1).signing
			body := padded(2 * turnBytes)
			slow := n.begin("bob", "POST /v1/claims/batch", len(body))
			must(io.WriteString(slow, body[:arrived]))
			time.Sleep(2 * slowUpload)
			equal(t, "it gave up its place", n.mesh.yielded.Load(), true)
			equal(t, "another's batch", replyOn(n.send("ann", "POST /v1/claims/batch", batchOf(2, largeItem))).status, 200)
			must(io.WriteString(slow, body[arrived:]))
			equal(t, "the slow one", replyOn(slow).status, 200)
		})
	}
}
