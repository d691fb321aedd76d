package store

import "testing"

func TestWhatDamageStrandedLeavesThePoolWhenItIsOld(t *testing.T) {
	w := newWorld(t, 1, 4)
	fs, root := w.damagedRoot(w.asNode)
	s := open(t, w.asNode(fs))
	pending := w.relay(1, w.observe(2, "never sent"))
	_, err := s.Ingest(blocksOf(pending), IngestOptions{Copy: true})
	must(t, err)
	afterACut := func(horizon uint64) uint64 {
		collect(t, s, sweepTo(horizon, 1))
		s.ExpireStranded(t.Context())
		return s.Stats().Pending
	}
	restart := func() {
		must(t, s.Sync())
		fs = fs.Crash(nil)
		s = open(t, w.asNode(fs))
	}
	setLost(t, s, false)
	w.equal("pending while they are young", afterACut(root.id.Clock()), uint64(51))
	setLost(t, s, true)
	restart() // a store is found lost only as it starts
	w.equal("pending while a peer may have the ancestor", afterACut(w.now()), uint64(51))
	restart()
	ingest(t, s, w.observe(3, "since"))
	setLost(t, s, false)
	collect(t, s, sweepTo(w.now(), 1))
	eventually(t, func() bool { return s.Waiting() == 1 })
	s.ExpireStranded(t.Context())
	restart()
	w.equal("pending and left out, after a power cut", []uint64{s.Stats().Pending, s.LeftOut()}, []uint64{1, 0})
	_, cached, err := s.PendingIDs()
	must(t, err)
	w.equal("the copy of a pending claim", cached[0], pending.id)

	ingest(t, s, root)
	s.ExpireStranded(t.Context())
	restart()
	w.equal("left out, once the ancestor has come after all", s.LeftOut() > 0, true)
	must(t, s.TakeLeftOut(t.Context(), w.now()))
	w.equal("held", s.Stats().Claims, uint64(52))
}
