package store

import (
	"testing"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
)

func TestAReplayedClaimIsNotPendingToo(t *testing.T) {
	w, fs := newWorld(t, 1, 4), disktest.New()
	s, root := w.open(fs), w.observe(0, "root")
	relay := w.relay(1, root)
	ingest(t, s, relay, w.relay(2, relay), w.relay(1, w.observe(2, "never sent")))
	ingest(t, s, root)
	eventually(t, func() bool { return s.Waiting() == 1 })
	must(t, s.Sync())
	killed := fs.Kill()
	must(t, disk.RemoveAll(killed, "data/"+indexDir))
	report, err := Verify(t.Context(), w.options(killed), nil)
	must(t, err)
	w.equal("the report", report, Report{Claims: 3, Pending: 1})
}
