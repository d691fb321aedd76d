package next

import (
	"testing"
	"time"
)

func TestManyFiltersKeepFewCandidates(t *testing.T) {
	d, now, full := New(nil, "n"), time.Now(), map[uint64]*candidate{}
	for seq := range uint64(mostCandidates) {
		full[seq] = nil
	}
	for want := range mostBacklogs {
		d.backlogs[Filter{Want: want}] = &backlog{usedAt: now, candidates: full}
	}
	d.forgetBacklogs(now)
	if kept := len(d.backlogs) * mostCandidates; kept != mostCandidatesInAll {
		t.Errorf("%d candidates are kept", kept)
	}
}
