package traffic

import (
	"math/rand/v2"
	"time"
)

const (
	// MaxBurst is the highest Options.Burst that leaves traffic between the bursts.
	MaxBurst = 6

	// A run is cut into equal periods of about usualPeriod. Each has one burst,
	// at a random moment, which takes between these shares of it.
	usualPeriod                 = 20 * time.Second
	shortestBurst, longestBurst = 0.05, 0.15
)

// arrivals gives the rate at each moment. It has its own random numbers, so a
// seed puts the bursts at the same times whatever the lab answers.
type arrivals struct {
	opts   *Options
	rng    *rand.Rand
	period time.Duration

	periodEnd            time.Duration
	burstStart, burstEnd time.Duration
	calm                 float64 // outside this period's burst, as a share of the mean rate
}

func newArrivals(opts *Options) *arrivals {
	periods := max(1, (opts.Duration+usualPeriod/2)/usualPeriod)
	return &arrivals{opts: opts, rng: rand.New(rand.NewPCG(opts.Seed, 2)), period: opts.Duration / periods, periodEnd: opts.Ramp}
}

// rate returns the claims a second at now, which must not go back.
func (a *arrivals) rate(now time.Duration) float64 {
	if now < a.opts.Ramp {
		return a.opts.Rate * (0.1 + 0.9*now.Seconds()/a.opts.Ramp.Seconds())
	}
	for now >= a.periodEnd {
		share := shortestBurst + (longestBurst-shortestBurst)*a.rng.Float64()
		a.burstStart = a.periodEnd + time.Duration(a.rng.Float64()*(1-share)*float64(a.period))
		a.burstEnd = a.burstStart + time.Duration(share*float64(a.period))
		a.calm = (1 - share*a.opts.Burst) / (1 - share)
		a.periodEnd += a.period
	}
	if a.burstStart <= now && now < a.burstEnd {
		return a.opts.Rate * a.opts.Burst
	}
	return a.opts.Rate * a.calm
}
