package tally

import (
	"slices"
	"sync"
	"time"
)

// RecentWindow is how far back a Meter's recent figures go, less up to a sampleEvery.
const RecentWindow = 5 * time.Minute

const sampleEvery = RecentWindow / 5

// Usage is how much an enrolment has signed.
type Usage struct{ Claims, Bytes uint64 }

// Meter keeps each enrolment's Usage. A claim is recent by when this node accepted
// it, which its signer cannot choose. It is safe for concurrent use.
type Meter struct {
	mu      sync.Mutex
	totals  []Usage
	samples []sample // oldest first
	// blindBefore, unless it is zero, is when the Meter was given claims of unknown age.
	blindBefore time.Time
}

// sample is the totals just before the claims that came at some time.
type sample struct {
	taken  time.Time
	totals []Usage
}

func (m *Meter) add(now time.Time, entries []*Entry) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.samples) == 0 || now.Sub(m.samples[len(m.samples)-1].taken) >= sampleEvery {
		m.samples = append(m.recent(now), sample{now, slices.Clone(m.totals)})
	}
	for _, e := range entries {
		for int(e.signer) >= len(m.totals) {
			m.totals = append(m.totals, Usage{})
		}
		m.totals[e.signer].Claims++
		m.totals[e.signer].Bytes += uint64(e.Size)
	}
}

// recent drops the samples that are too old.
func (m *Meter) recent(now time.Time) []sample {
	m.samples = slices.DeleteFunc(m.samples, func(s sample) bool { return now.Sub(s.taken) > RecentWindow })
	return m.samples
}

// Restart makes nothing so far recent.
func (m *Meter) Restart(now time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.samples = nil
	if len(m.totals) > 0 {
		m.blindBefore = now
	}
}

// Window returns how far back the recent figures go. It is short after a restart or a refill.
func (m *Meter) Window(now time.Time) time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return min(now.Sub(m.blindBefore), RecentWindow)
}

// Read returns each enrolment's usage, in all and recently.
func (m *Meter) Read(now time.Time) (all, recent []Usage) {
	m.mu.Lock()
	defer m.mu.Unlock()
	all, recent = slices.Clone(m.totals), make([]Usage, len(m.totals))
	if samples := m.recent(now); len(samples) > 0 {
		copy(recent, all)
		for i, before := range samples[0].totals {
			recent[i] = Usage{all[i].Claims - before.Claims, all[i].Bytes - before.Bytes}
		}
	}
	return all, recent
}
