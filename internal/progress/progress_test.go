package progress

import (
	"math"
	"testing"
	"time"
)

func TestAReportInWords(t *testing.T) {
	for want, r := range map[string]Report{
		"0% done":                      {Left: 10},
		"90% done":                     {Done: 90, Left: 10, Elapsed: time.Minute},
		"25% done, about 30 s left":    {Done: 25, Left: 75, Gained: 25, Elapsed: 10 * time.Second},
		"80% done, about 20 min left":  {Done: 80, Left: 20, Gained: 1, Elapsed: time.Minute},
		"99% done, about 1 s left":     {Done: 1e6, Left: 1, Gained: 1e6, Elapsed: time.Second},
		"0% done, about 1000.0 h left": {Done: 1, Left: math.MaxUint64, Gained: 1, Elapsed: time.Hour},
		"50% done, about 2.5 h left":   {Done: 5, Left: 5, Gained: 2, Elapsed: time.Hour},
	} {
		if got := r.String(); got != want {
			t.Errorf("%#v is %q, want %q", r, got, want)
		}
	}
}
