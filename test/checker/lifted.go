package checker

import (
	"time"

	"tallowreach.example/echomem/test/history"
)

// A resolve whose `at` would give it an id from before the horizon gets the present as its clock instead.

// judgeLifted wants such a horizon, and a clock from between the first attempt and any reply that shows it.
func (k *checker) judgeLifted(v view, c *claim) {
	slack := k.ClockError + k.mostWrong() + datingSlack
	if !v.mayBeBeforeHorizon(c.lifted) {
		k.fail(Survives, v.Event, "id %s for a resolve with the clock %016x, which no horizon can have passed", c.id, int64(c.lifted))
	} else if c.clock < c.sent.Add(-slack) || c.clock.Add(-slack) > v.End {
		k.fail(Survives, v.Event, "id %s for a resolve that was first sent at %v, so its clock is not from when it was signed", c.id, c.sent)
	}
}

// datingSlack allows for a node's estimate of the lab's time, by which it dates claims.
const datingSlack = time.Second

// mostWrong bounds how far any clock was set or slewed, either way. A node may go by its peers'.
func (m *model) mostWrong() time.Duration {
	return largestSum(m.skewed) + largestSum(m.slewed)
}

func largestSum(byNode map[string][]*history.Event) (largest time.Duration) {
	for _, changes := range byNode {
		var sum time.Duration
		for _, e := range changes {
			sum += e.Skew.Abs()
		}
		largest = max(largest, sum)
	}
	return largest
}
