package pack

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
)

// A dictionary outlives the claims that it was made from, and goes to peers and backups. So its text is only repeats:
// stretches that each stand whole in three claims. They are in order of worth, which does not tell what stood beside them.

// gramSize is the length of the strings by which repeats are found and valued.
const gramSize = 8

// gramAt hashes the gram at a place to a number below a size.
func gramAt(text []byte, at, size int) uint64 {
	return (binary.LittleEndian.Uint64(text[at:]) * multiplier >> 32) * uint64(size) >> 32
}

// repeat is a stretch of a sample's text.
type repeat struct{ from, to, worth int32 }

// repeatsIn finds the repeats in the text of some claims, each of which lies between two bounds. It also counts, by
// hash, the claims that repeat each gram.
func repeatsIn(text []byte, bounds []int) (all []repeat, counts []uint16) {
	counts = make([]uint16, len(text)/8+1<<16)
	seen := make([][2]int32, len(counts)) // a gram's place in each of the last two claims that had it, or 0
	for i := range len(bounds) - 1 {
		start, end := bounds[i], bounds[i+1]
		covered := start
		for at := start; at+gramSize <= end; at++ {
			gram := gramAt(text, at, len(counts))
			earlier := seen[gram]
			if int(earlier[0]) >= start {
				continue
			}
			seen[gram] = [2]int32{int32(at), earlier[0]}
			if at+gramSize > covered && !sameGram(text, at, earlier[0]) {
				continue
			}
			counts[gram] = min(counts[gram], math.MaxUint16-1) + 1
			if at+gramSize <= covered || !sameGram(text, at, earlier[1]) {
				continue
			}
			before, after := at-start, end-at
			for _, other := range earlier {
				next, _ := slices.BinarySearch(bounds, int(other)+1)
				before = commonSuffix(text[at-before:at], text[bounds[next-1]:other])
				after = commonPrefix(text[at:at+after], text[other:bounds[next]])
			}
			for len(all) > 0 && int(all[len(all)-1].from) >= at-before {
				all = all[:len(all)-1]
			}
			covered = at + after
			all = append(all, repeat{from: int32(at - before), to: int32(covered)})
		}
	}
	return all, counts
}

func sameGram(text []byte, at int, other int32) bool {
	return other > 0 && [gramSize]byte(text[at:]) == [gramSize]byte(text[other:])
}

func commonSuffix(a, b []byte) (n int) {
	for n < min(len(a), len(b)) && a[len(a)-1-n] == b[len(b)-1-n] {
		n++
	}
	return n
}

// cover joins up to so many bytes of a text's repeats, the best last. A repeat is worth its grams that no longer one has.
func cover(text []byte, bounds []int, room int) (picked []byte) {
	const bytesPerGram = 20 // the most room that one is worth
	all, counts := repeatsIn(text, bounds)
	slices.SortFunc(all, func(a, b repeat) int { return cmp.Compare(b.to-b.from, a.to-a.from) })
	taken := all[:0]
	for _, r := range all {
		var worth, fresh int32
		for at := r.from; at+gramSize <= r.to; at++ {
			count := counts[gramAt(text, int(at), len(counts))]
			worth, fresh = worth+int32(8*math.Sqrt(float64(count))), fresh+int32(min(count, 1))
		}
		if fresh*bytesPerGram < r.to-r.from {
			continue
		}
		taken = append(taken, repeat{r.from, r.to, worth / (r.to - r.from)})
		for at := r.from; at+gramSize <= r.to; at++ {
			counts[gramAt(text, int(at), len(counts))] = 0
		}
	}
	slices.SortFunc(taken, func(a, b repeat) int {
		return cmp.Or(cmp.Compare(a.worth, b.worth), bytes.Compare(text[a.from:a.to], text[b.from:b.to]))
	})
	for _, r := range taken {
		picked = append(picked, text[r.from:r.to]...)
	}
	return picked[max(0, len(picked)-room):]
}
