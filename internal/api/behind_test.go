package api

import (
	"net/http"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
)

func TestANodeThatIsBehindPromisesNothingThatRestsOnAnOldMissingParent(t *testing.T) {
	n, horizon := newTestNode(t), lastWeek.Add(time.Hour)
	held := n.publish(n.ann, dated(observe("held", "v"), lastWeek))
	cite := func(at time.Time) rawReply {
		return n.post("/v1/claims", toJSON(relay(claim.MakeID(uint64(at.UnixMicro()), [32]byte{1}).String())))
	}
	n.server.Collector.SetBounds(uint64(horizon.UnixMicro()), uint64(horizon.UnixMicro()))
	wantProblem(t, cite(lastWeek), http.StatusServiceUnavailable, "")
	equal(t, "citing a young claim that is missing", cite(horizon).status, http.StatusAccepted)
	wantProblem(t, n.post("/v1/claims", toJSON(dated(observe("late", "v"), lastWeek))), http.StatusGone, "at")
	n.publish(n.bob, relay(held.ID))
	n.collectTo(horizon)
	wantProblem(t, cite(lastWeek), http.StatusGone, "parents")
}
