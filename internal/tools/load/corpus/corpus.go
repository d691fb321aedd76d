// Package corpus makes up, from a seed, bodies of claims that compress as real ones do.
//
// Its vocabulary is open and drifts: a few words and phrases are always common, most are rare, and the rare ones are
// replaced as bodies are written. So a dictionary that was learned from earlier bodies helps, but less and less.
package corpus

import (
	"math"
	"math/rand/v2"
)

// A Kind is a kind of text.
type Kind string

// At its default level, on 64 KiB, zstd shrinks these about 4.6, 7 and 2.6 times.
const (
	Logs    Kind = "logs"    // a sanitizer's reports
	Scanner Kind = "scanner" // a static analyser's messages
	Prose   Kind = "prose"   // an agent's notes
)

// Kinds lists them.
var Kinds = []Kind{Logs, Scanner, Prose}

const longestBody = 32 << 10

// Writer writes bodies. It is not safe for concurrent use.
type Writer struct {
	rng     *rand.Rand
	salt    uint64
	written uint64
	buf     []byte
}

// New returns a Writer. Two seeds share only the commonest words and the fixed parts of each format.
func New(seed uint64) *Writer {
	return &Writer{rng: rand.New(rand.NewPCG(seed, 1)), salt: mix(seed, 1)}
}

// Body returns the next body.
func (w *Writer) Body(kind Kind) string {
	w.buf = w.buf[:0]
	w.written++
	switch kind {
	case Logs:
		w.report()
	case Scanner:
		w.message()
	case Prose:
		w.notes()
	}
	return string(w.buf[:min(len(w.buf), longestBody)])
}

// logNormal draws a size.
func (w *Writer) logNormal(median, spread float64) int {
	return int(median * math.Exp(spread*w.rng.NormFloat64()))
}

// dice are repeatable draws: a thing that is made from the same dice reads the same each time it appears.
type dice uint64

func (w *Writer) fresh() *dice { return new(dice(w.rng.Uint64())) }

func (d *dice) next() uint64 {
	*d += 0x9e3779b97f4a7c15
	return mix(uint64(*d), 0)
}

func (d *dice) below(n int) int { return int(d.next() % uint64(n)) }

// rank draws from 1 to 2^bits by Zipf's law: each doubling is as likely as the last.
func (d *dice) rank(bits int) uint64 {
	floor := uint64(1) << d.below(bits)
	return floor + d.next()%floor
}

func (d *dice) pick(from ...string) string { return from[d.below(len(from))] }

// mix hashes two numbers, with SplitMix64's last step.
func mix(a, b uint64) uint64 {
	h := a + b*0xd1342543de82ef95
	h = (h ^ h>>30) * 0xbf58476d1ce4e5b9
	h = (h ^ h>>27) * 0x94d049bb133111eb
	return h ^ h>>31
}

// A series is things of one sort, by rank. The first fixed never change. Each of the rest is replaced after lifetime bodies.
type series struct{ name, fixed, lifetime uint64 }

// member returns the dice of the thing that now has a rank.
func (w *Writer) member(s series, rank uint64) dice {
	h := mix(s.name, rank)
	if rank <= s.fixed {
		return dice(h)
	}
	return dice(mix(h^w.salt, (w.written+h%s.lifetime)/s.lifetime))
}
