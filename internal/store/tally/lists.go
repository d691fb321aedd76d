package tally

import (
	"bytes"
	"encoding/binary"
	"slices"

	"tallowreach.example/echomem/internal/index"
)

// list yields seqs in the order of their keys, from a key on, until fn returns
// false. An empty key is the start.
type list func(from []byte, fn func(key []byte, seq uint64) bool) error

// tableList lists the keys of a table in [low, high).
func tableList(table *index.Table, low, high []byte, seqOf func(key, value []byte) uint64) list {
	return func(from []byte, fn func([]byte, uint64) bool) error {
		if bytes.Compare(from, low) < 0 {
			from = low
		}
		if high != nil && bytes.Compare(from, high) >= 0 {
			return nil
		}
		return table.Scan(from, high, func(key, value []byte) bool { return fn(key, seqOf(key, value)) })
	}
}

// above returns the lowest key above all that start with prefix, or nil if there is none.
func above(prefix []byte) []byte {
	for i, b := range slices.Backward(prefix) {
		if b != 0xff {
			return append(slices.Clone(prefix[:i]), b+1)
		}
	}
	return nil
}

func (ix *indexes) postingList(kind listKind, number uint64) list {
	key := postingKey(kind, number, 0)
	prefix := key[:listPrefixSize]
	return tableList(ix.postings, prefix, above(prefix), func(key, _ []byte) uint64 { return postedSeq(key) })
}

// findingList lists a finding's first claim and then one of its posting lists.
func (ix *indexes) findingList(kind listKind, finding uint64) list {
	first := postingKey(kind, finding, finding)
	return concat(func(from []byte, fn func([]byte, uint64) bool) error {
		if bytes.Compare(from, first[:]) <= 0 {
			fn(first[:], finding)
		}
		return nil
	}, ix.postingList(kind, finding))
}

// concat joins lists, each of whose keys are above those of the one before.
func concat(lists ...list) list {
	return func(from []byte, fn func([]byte, uint64) bool) error {
		more := true
		for _, l := range lists {
			err := l(from, func(key []byte, seq uint64) bool {
				more = fn(key, seq)
				return more
			})
			if err != nil || !more {
				return err
			}
		}
		return nil
	}
}

// shortest lists whichever of some lists is clearly the shortest, or else the
// first. Its keys start with that choice, so later pages keep to it.
func shortest(lists []list) list {
	return func(from []byte, fn func([]byte, uint64) bool) (err error) {
		var choice byte
		if len(from) > 0 {
			choice, from = from[0], from[1:]
		} else if choice, err = findShortest(lists); err != nil {
			return err
		}
		if int(choice) >= len(lists) {
			return ErrBadCursor
		}
		chosen := []byte{choice}
		return lists[choice](from, func(key []byte, seq uint64) bool {
			chosen = append(chosen[:1], key...)
			return fn(chosen, seq)
		})
	}
}

// findShortest reads ever more of each list until one ends. A key costs far less than the finding behind it.
func findShortest(lists []list) (choice byte, err error) {
	for most := 1 << 8; len(lists) > 1 && most <= 1<<14; most <<= 3 {
		for i, l := range lists {
			n := 0
			if err := l(nil, func([]byte, uint64) bool { n++; return n < most }); err != nil || n < most {
				return byte(i), err
			}
		}
	}
	return 0, nil
}

// numberList lists the numbers from first to last, rising or falling by step.
func numberList(first, last, step int64) list {
	return func(from []byte, fn func([]byte, uint64) bool) error {
		n := first
		if len(from) == 8 {
			n = int64(binary.BigEndian.Uint64(from))
		}
		var key [8]byte
		for ; (n-first)*step >= 0 && (last-n)*step >= 0; n += step {
			if key = seqBytes(uint64(n)); !fn(key[:], uint64(n)) {
				break
			}
		}
		return nil
	}
}

// visit calls fn for up to readStep entries of a list from a key on, while fn
// takes them. It returns the key of the first that was not taken, or nil at the end.
func (l list) visit(from []byte, fn func(seq uint64) (taken bool, err error)) (next []byte, err error) {
	visited := 0
	scanErr := l(from, func(key []byte, seq uint64) bool {
		taken := false
		if visited++; visited <= readStep {
			taken, err = fn(seq)
		}
		if !taken {
			next = slices.Clone(key)
		}
		return taken && err == nil
	})
	if err == nil {
		err = scanErr
	}
	return next, err
}
