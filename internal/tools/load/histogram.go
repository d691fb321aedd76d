package load

import (
	"math"
	"math/bits"
	"time"
)

// subBits sets the precision: 64 buckets for each power of two, within 1.6%.
const subBits = 6

// Histogram counts durations of up to 71 minutes. The zero value is empty.
type Histogram struct {
	Buckets [(32 - subBits + 1) << subBits]uint32
}

// Latency summarises a histogram, in milliseconds. Each figure is rounded up.
type Latency struct {
	N   int     `json:"n"`
	P50 float64 `json:"p50_ms"`
	P99 float64 `json:"p99_ms"`
	Max float64 `json:"max_ms"`
}

// Add counts one duration.
func (h *Histogram) Add(d time.Duration) { h.AddMany(d, 1) }

// AddMany counts one duration n times.
func (h *Histogram) AddMany(d time.Duration, n int) {
	us := uint32(min(max(d.Microseconds(), 0), math.MaxUint32))
	shift := max(bits.Len32(us)-subBits-1, 0)
	h.Buckets[shift<<subBits+int(us>>shift)] += uint32(n)
}

// Merge adds all that other has counted.
func (h *Histogram) Merge(other *Histogram) {
	for i, n := range &other.Buckets {
		h.Buckets[i] += n
	}
}

// Latency summarises what has been counted.
func (h *Histogram) Latency() Latency {
	total := 0
	for _, n := range &h.Buckets {
		total += int(n)
	}
	return Latency{N: total, P50: h.nth((total + 1) / 2), P99: h.nth((total*99 + 99) / 100), Max: h.nth(total)}
}

// nth returns the upper edge of the bucket that holds the nth shortest duration.
func (h *Histogram) nth(rank int) float64 {
	for i, n := range &h.Buckets {
		if rank -= int(n); rank <= 0 {
			shift := max(i>>subBits-1, 0)
			return float64((i-shift<<subBits+1)<<shift-1) / 1000
		}
	}
	return 0
}
