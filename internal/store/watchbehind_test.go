package store

import (
	"fmt"
	"testing"

	"tallowreach.example/echomem/internal/disk/disktest"
)

func TestAWatchThatIsBehindPaysLittleForVoidsOfOtherFindings(t *testing.T) {
	work := func(voids uint64) float64 {
		w := newWorld(t, 1, 4)
		s := open(t, Options{FS: disktest.New(), Dir: "data", Signers: w})
		for i := range 200 {
			w.observe(1, fmt.Sprint(i))
			w.retract(2, w.observe(2, fmt.Sprint(i)))
		}
		ingest(t, s, w.claims...)
		q := WatchQuery{Threshold: Threshold{MinCount: 1}}
		start, err := s.Watch(q, "")
		must(t, err)
		start.Close()
		for i := range voids {
			w.void("agent-003", 2*i+1, 2*i+2)
			s.SignersChanged()
		}
		return testing.AllocsPerRun(1, func() {
			watch, err := s.Watch(q, start.Position())
			must(t, err)
			defer watch.Close()
			for told := 0; told < 200; {
				events, err := watch.Next(t.Context())
				must(t, err)
				told += len(events)
			}
		})
	}
	if one, many := work(1), work(40); many > 4*one {
		t.Errorf("it allocates %v times behind one void, and %v behind forty", one, many)
	}
}
