//go:build linux

package test

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
	"tallowreach.example/echomem/test/lengthy"
)

// A node whose clocks have lost time must not take what its peer sent long ago for fresh.
func TestASlewHidesNoDelay(t *testing.T) {
	lengthy.Test(t)
	t.Parallel()
	for slewed, name := range []string{"first", "second"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lab.Isolate(t, func() { testSlewAndDelay(t, slewed) })
		})
	}
}

func testSlewAndDelay(t *testing.T, slewed int) {
	const late = 7500 * time.Millisecond
	l := lab.New(t, lab.Plan{Nodes: 2, Binary: lab.SkewableBinary(t)})
	delay := l.Delayable()
	l.Start(l.All()...)
	awaitWhole(l)
	lost := sized(4*time.Second, 9*time.Second)
	time.Sleep(time.Until(l.Slew(slewed, -lost)))
	awaitWhole(l)

	writer, reader := agentOf(t, l, 1-slewed, 0), agentOf(t, l, slewed, 0)
	var publishing sync.WaitGroup
	var acknowledged atomic.Int32
	for began := time.Now(); time.Since(began) < late+5*time.Second; time.Sleep(100 * time.Millisecond) {
		delay(slewed, min(late, time.Since(began))) // by degrees, so that the link is never silent
		publishing.Go(func() {
			var published httpapi.Claim
			request := httpapi.Request{Kind: httpapi.Observe, Subject: "s", Verdict: "v"}
			if reply, err := writer.Call(t.Context(), http.MethodPost, "/v1/claims", request, &published); err != nil || reply.Code/100 != 2 {
				return
			}
			acknowledged.Add(1)
			for at := time.Now(); time.Since(at) < late && !t.Failed(); time.Sleep(100 * time.Millisecond) {
				reply, _ := reader.Call(t.Context(), http.MethodGet, "/v1/claims/"+published.ID, nil, nil)
				synced := time.UnixMicro(reply.Coverage().SyncedAt).Add(lost)
				if reply.Code == http.StatusNotFound && reply.Coverage().Full() && synced.Sub(at) > time.Millisecond {
					t.Errorf("404 at 2 of 2, as of %v after the claim was acknowledged", synced.Sub(at))
				}
			}
		})
	}
	publishing.Wait()
	if acknowledged.Load() == 0 {
		t.Error("no publish was taken")
	}
	delay(slewed, 0)
	awaitWhole(l)
}
