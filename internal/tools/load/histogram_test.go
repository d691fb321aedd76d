package load

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestQuantilesAreCloseAndNeverFlattering(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		var h Histogram
		ms := make([]float64, 100*(1+rng.IntN(10)))
		scale := math.Pow(10, 8*rng.Float64())
		for i := range ms {
			us := int(scale * rng.ExpFloat64())
			ms[i] = float64(us) / 1000
			h.Add(time.Duration(us) * time.Microsecond)
		}
		slices.Sort(ms)
		l := h.Latency()
		for _, pair := range [][2]float64{{l.P50, ms[len(ms)/2-1]}, {l.P99, ms[len(ms)*99/100-1]}, {l.Max, ms[len(ms)-1]}} {
			if got, exact := pair[0], pair[1]; got < exact || got > exact*1.016 {
				t.Fatalf("%+v gives %g ms for %g", l, got, exact)
			}
		}
	}
}
