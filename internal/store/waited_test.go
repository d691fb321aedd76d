package store

import (
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/manifest"
)

func TestAStoreHasOutlivedOnlyWhatWaitedWasAcceptedAndExpired(t *testing.T) {
	w, fs := newWorld(t, 1, 4), disktest.New()
	s, parent := open(t, w.asNode(fs)), w.observe(0, "s")
	released, purged, unknown := w.relay(1, parent), w.relay(2, w.observe(0, "never sent")), w.relay(3, parent)
	ids := []claim.ID{released.id, purged.id, unknown.id}
	ingest(t, s, released, purged)
	ingest(t, s, parent)
	_, err := s.PurgePending("")
	must(t, err)
	eventually(t, func() bool {
		listed, _ := disk.ReadFile(fs, "data/"+waitedName)
		return len(listed) > 0
	})
	afterARestart := func() []claim.ID {
		must(t, s.Close())
		s = open(t, w.asNode(fs))
		setLost(t, s, false)
		s.SetLapsed(func(uint64) bool { return true })
		return s.Outlived(ids)
	}
	setLost(t, s, false)
	w.equal("while it is held", len(afterARestart()), 0)
	ingest(t, s, w.observe(3, "since"))
	collect(t, s, sweepTo(w.now(), 0))
	w.equal("once it has expired", afterARestart(), ids[:1])
	setLost(t, s, true)
	w.equal("after a loss", len(afterARestart()), 0)
}

func TestOnlyAnOldCopyThatNothingYoungAwaitsIsDiscarded(t *testing.T) {
	w := newWorld(t, 1, 4)
	s, parent := w.open(disktest.New()), w.observe(0, "s")
	stale, own, awaited := w.relay(1, parent), w.relay(2, parent), w.relay(3, parent)
	young := w.derive(0, "young", awaited)
	_, err := s.Ingest(blocksOf(stale, awaited, young), IngestOptions{Copy: true})
	must(t, err)
	ingest(t, s, own)
	s.SetLapsed(func(clock uint64) bool { return clock < young.id.Clock() })
	ids := []claim.ID{stale.id, own.id, awaited.id, young.id}
	s.DiscardCopies(ids)
	held, err := s.Held(ids)
	must(t, err)
	w.equal("what is held", held, []Status{0, Pending, Pending, Pending})
}

func TestOnlyWhatWasNeitherPurgedNorHasLapsedIsUnexplained(t *testing.T) {
	w, fs := newWorld(t, 1, 4), disktest.New()
	s, parent := w.open(fs), w.observe(0, "s")
	purged := w.relay(1, parent)
	old := w.relay(2, purged)
	lost := w.relay(3, old)
	held := w.relay(0, lost)
	ingest(t, s, purged)
	_, err := s.PurgePending("")
	must(t, err)
	s = w.open(fs.Crash(nil))
	ingest(t, s, held)
	ids := []claim.ID{purged.id, old.id, lost.id, held.id}
	w.equal("with no policy", s.Unexplained(ids), ids[1:3])
	s.SetLapsed(func(clock uint64) bool { return clock <= old.id.Clock() })
	w.equal("with a horizon", s.Unexplained(ids), ids[2:3])
}

func TestAStoreHasOutlivedAPendingClaimThatAPeerBrought(t *testing.T) {
	w, fs := newWorld(t, 1, 4), disktest.New()
	s, parent := open(t, w.asNode(fs)), w.observe(0, "s")
	setLost(t, s, false)
	own := w.relay(1, parent)
	ingest(t, s, own)
	_, err := s.Ingest(blocksOf(parent, own), IngestOptions{Source: 2})
	must(t, err)
	settle(t, s)
	collect(t, s, sweepTo(w.now(), 0))
	ids := []claim.ID{own.id}
	eventually(t, func() bool { return len(s.Outlived(ids)) == 1 })
	s.SetLapsed(func(uint64) bool { return false })
	must(t, s.manifest.Update(func(r *manifest.Record) { r.Abandoned = w.now() }))
	w.equal("once the policy has ended", s.Outlived(ids), ids)
}
