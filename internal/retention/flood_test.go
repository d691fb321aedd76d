package retention

import (
	"fmt"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/identity/identitytest"
	"tallowreach.example/echomem/internal/store"
)

func TestAVoidedFloodStaysUntilOtherClaimsNeedItsRoom(t *testing.T) {
	const flood, total = 10_001, 40_100
	lab := identitytest.NewLab(t)
	lab.AddNode("node", "127.0.0.1:1")
	ada, bo := lab.AddAgent("ada", "node"), lab.AddAgent("bo", "node")
	registry := lab.Registry()
	l := &loneStore{t: t, Collector: &Collector{store: openStore(t, registry)}}
	l.latest = identity.Policy{Issued: 1, Retention: identity.Retention{Claims: 1, AtLeast: time.Hour, KeepCount: 1, Step: time.Second, Bound: identity.Bound{Total: total}}}
	l.restart()
	publish := func(by *identity.AgentKey, claims int, age time.Duration) {
		blocks, at := make([]claim.Block, claims), uint64(time.Now().Add(-age).UnixMicro())
		for i := range blocks {
			name := fmt.Sprint(age, i)
			block, _, err := claim.Seal(claim.Claim{Lab: registry.Lab(), Enrolment: by.Enrolment(), At: at + uint64(i), Kind: claim.Observe, Subject: name, Verdict: "v", Key: claim.Digest{1, byte(i), byte(i >> 8)}}, by.Key)
			l.must(err)
			blocks[i] = block
		}
		_, err := l.store.Ingest(blocks, store.IngestOptions{})
		l.must(err)
	}
	want := func(when string, claims uint64) {
		l.head, l.grewAt, l.droppedAt = l.store.Head(), time.Time{}, time.Time{} // it has long been quiet
		if l.settle(); l.store.Stats().Claims != claims {
			t.Fatalf("%s, %d claims stay, and %d should", when, l.store.Stats().Claims, claims)
		}
	}
	publish(ada, 10, 100*time.Hour)
	publish(bo, flood, 50*time.Hour)
	_, err := registry.Add(lab.Void("bo", 0, uint64(time.Now().UnixMicro())))
	l.must(err)
	l.store.SignersChanged()
	publish(ada, 1, 3*time.Minute)
	want("with room to spare", 10+flood+1)
	publish(ada, total-12, 2*time.Minute)
	want("with the others just under the total", flood+total-1)
	publish(ada, 15, time.Minute)
	want("with the others over it", total+4)
}
