package store

import (
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
)

func TestACopyThatIsPublishedHereOutlastsTheHorizon(t *testing.T) {
	w, fs := newWorld(t, 1, 2), disktest.New()
	s, parent := w.open(fs), w.observe(0, "s")
	published, mere := w.relay(0, parent), w.relay(1, parent)
	_, err := s.Ingest(blocksOf(published, mere), IngestOptions{Copy: true})
	must(t, err)
	ingest(t, s, published)
	must(t, s.Close())
	s = w.open(fs)
	discarded, err := s.DiscardCopies(func(claim.ID) bool { return true })
	must(t, err)
	w.equal("copies discarded", discarded, 1)
	_, err = s.Claim(published.id)
	must(t, err)
}
