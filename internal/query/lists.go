package query

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"tallowreach.example/echomem/internal/store/tally"
)

// list yields seqs, each with a key from which the list can be taken up again,
// from a key on and until fn returns false. An empty key is the start.
type list func(from []byte, fn func(key []byte, seq uint64) bool) error

func emptyList([]byte, func([]byte, uint64) bool) error { return nil }

// keyedBySeq makes a list of something that starts at any seq, and by default at first.
func keyedBySeq(first uint64, each func(from uint64, fn func(seq uint64) bool) error) list {
	return func(from []byte, fn func([]byte, uint64) bool) error {
		start := first
		if len(from) == 8 {
			start = binary.BigEndian.Uint64(from)
		} else if len(from) != 0 {
			return ErrBadCursor
		}
		var key [8]byte
		return each(start, func(seq uint64) bool { return fn(binary.BigEndian.AppendUint64(key[:0], seq), seq) })
	}
}

func bySeq(f tally.Falling) list { return keyedBySeq(math.MaxUint64, f) }

// FallingOf lists some findings, which it sorts.
func FallingOf(findings []uint64) tally.Falling {
	slices.Sort(findings)
	return fallingOfSorted(slices.Compact(findings))
}

func fallingOfSorted(findings []uint64) tally.Falling {
	return func(from uint64, fn func(uint64) bool) error {
		end := sort.Search(len(findings), func(i int) bool { return findings[i] > from })
		for _, finding := range slices.Backward(findings[:end]) {
			if !fn(finding) {
				break
			}
		}
		return nil
	}
}

// findShortest returns whichever of some lists is clearly the shortest, or else the first. The first so many
// are too dear to measure. It reads ever more of each of the others until one ends. A key costs far less than the finding behind it.
func findShortest(lists []list, dear int) (choice uint64, err error) {
	for most := 1 << 8; len(lists) > 1 && most <= 1<<14; most <<= 3 {
		for i := dear; i < len(lists); i++ {
			n := 0
			if err := lists[i](nil, func([]byte, uint64) bool { n++; return n < most }); err != nil || n < most {
				return uint64(i), err
			}
		}
	}
	return 0, nil
}

// gather returns a list's seqs, and whether that is all of them: it stops at most.
func (l list) gather(most int) (seqs []uint64, all bool, err error) {
	err = l(nil, func(_ []byte, seq uint64) bool { seqs = append(seqs, seq); return len(seqs) < most })
	return seqs, len(seqs) < most, err
}
