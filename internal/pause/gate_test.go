package pause

import (
	"testing"
	"time"
)

func TestBulkWorkRestsByItsWaitForACore(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		took, ran, waited time.Duration
		floor             float64
		rest              time.Duration
	}{
		"an idle machine":                  {10 * ms, 10 * ms, 0, 0.01, 0},
		"a busy one":                       {15 * ms, 10 * ms, 5 * ms, 0.01, 80 * ms},
		"a slow disk":                      {500 * ms, 10 * ms, 0, 0.01, 0},
		"threads that wait for each other": {10 * ms, 10 * ms, 10 * ms, 0.01, 0},
		"several cores":                    {10 * ms, 30 * ms, 10 * ms, 0.01, 0},
		"down to the floor":                {30 * ms, 10 * ms, 20 * ms, 0.25, 10 * ms},
		"under the floor already":          {1500 * ms, 10 * ms, 1490 * ms, 0.25, 0},
		"a long piece":                     {900 * ms, 300 * ms, 600 * ms, 0.01, longestRest},
	} {
		before := usage{at: time.Now(), ran: time.Hour, waited: time.Minute}
		after := usage{at: before.at.Add(c.took), ran: before.ran + c.ran, waited: before.waited + c.waited}
		if got := restAfter(before, after, c.floor); got != c.rest {
			t.Errorf("%s: rests %v, want %v", name, got, c.rest)
		}
	}
}
