package workload

import (
	"math/rand/v2"
	"time"
)

// A burst has burstFactor times the mean rate, and bursts take burstShare of the time.
const (
	burstFactor = 4
	burstShare  = 0.1
)

// bursts varies a rate and keeps its mean. A burst lasts 2 to 4 s. The zero value is a steady rate.
type bursts struct {
	rng           *rand.Rand
	from, to, end time.Time // the burst, and the end of the stretch that it is in
}

// factor returns what to multiply the mean rate by. Times must not go back.
func (b *bursts) factor(now time.Time) float64 {
	if b.rng == nil {
		return 1
	}
	if now.After(b.end) {
		length := 2*time.Second + time.Duration(b.rng.Int64N(int64(2*time.Second)))
		stretch := time.Duration(float64(length) / burstShare)
		b.from = now.Add(time.Duration(b.rng.Int64N(int64(stretch - length))))
		b.to, b.end = b.from.Add(length), now.Add(stretch)
	}
	if now.After(b.from) && now.Before(b.to) {
		return burstFactor
	}
	return (1 - burstFactor*burstShare) / (1 - burstShare)
}
