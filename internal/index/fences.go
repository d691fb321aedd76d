package index

import (
	"bytes"
	"slices"
)

// fences is a rising list of keys, each the lower bound of a block or a part.
type fences struct {
	heads []uint64
	ends  []uint32 // of each key in keys
	keys  []byte
	// These are the first and last heads, and the fences for each step of head between them. compact sets them.
	least, greatest uint64
	density         float64
}

func (f *fences) add(key []byte) {
	f.keys = append(f.keys, key...)
	f.heads, f.ends = append(f.heads, headOf(key)), append(f.ends, uint32(len(f.keys)))
}

// compact gives back the spare room that add leaves.
func (f *fences) compact() {
	last := len(f.heads) - 1
	*f = fences{slices.Clone(f.heads), slices.Clone(f.ends), slices.Clone(f.keys), f.heads[0], f.heads[last], float64(last) / (float64(f.heads[last]-f.heads[0]) + 1)}
}

// nearGuess is how far from its guess a fence is first looked for.
const nearGuess = 8

func (f *fences) guess(head uint64) int {
	return int(min(float64(head-min(head, f.least))*f.density, float64(len(f.heads)-1)))
}

func (f *fences) key(i int) []byte {
	if i == 0 {
		return f.keys[:f.ends[0]]
	}
	return f.keys[f.ends[i-1]:f.ends[i]]
}

// floor returns the last fence that is not above key, or 0 if all are. f must
// not be empty.
func (f *fences) floor(key []byte, head uint64) int {
	last := len(f.heads) - 1
	if last == 0 || head > f.greatest {
		return last
	}
	guess := f.guess(head)
	if f.heads[guess] < head && head < f.heads[guess+1] {
		return guess
	}
	from, to := max(guess-nearGuess, 0), min(guess+nearGuess, len(f.heads))
	if from > 0 && f.heads[from] >= head {
		from = 0
	}
	if to < len(f.heads) && f.heads[to-1] <= head {
		to = len(f.heads)
	}
	return from + floorKey(f.heads[from:to], head, func(i int) bool { return bytes.Compare(f.key(from+i), key) <= 0 })
}
