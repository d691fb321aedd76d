package tally

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"tallowreach.example/echomem/internal/store/ledger"
)

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

// readNumbers fills numbers from the start of b, and returns the rest.
func readNumbers(b []byte, numbers []uint64) (rest []byte, err error) {
	at := 0
	for i := range numbers {
		if at < len(b) && b[at] < 0x80 { // most are small
			numbers[i], at = uint64(b[at]), at+1
			continue
		}
		n, size := binary.Uvarint(b[at:])
		if size <= 0 {
			return nil, errCutShort
		}
		numbers[i], at = n, at+size
	}
	return b[at:], nil
}

var errCutShort = fmt.Errorf("%w: an entry is cut short", ledger.ErrInconsistent)

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

// appendSparse appends numbers of which many are 0: a bit for each of the others, and then those. The likeliest should come first.
func appendSparse(b []byte, numbers ...uint64) []byte {
	var mask uint64
	for i, n := range numbers {
		mask |= bit(n != 0) << i
	}
	for b = binary.AppendUvarint(b, mask); mask != 0; mask &= mask - 1 {
		b = binary.AppendUvarint(b, numbers[bits.TrailingZeros64(mask)])
	}
	return b
}

// readSparse undoes appendSparse, into numbers that are 0, and returns the rest. It passes over any for which there is no room.
func readSparse(b []byte, numbers []uint64) (rest []byte, err error) {
	mask, size := binary.Uvarint(b)
	for ; size > 0; mask &= mask - 1 {
		b = b[size:]
		if mask == 0 {
			return b, nil
		}
		var n uint64
		n, size = binary.Uvarint(b)
		if i := bits.TrailingZeros64(mask); i < len(numbers) {
			numbers[i] = n
		}
	}
	return nil, errCutShort
}

// direction is how the numbers in some keys sort. Each is big-endian, with its length in its first three bits.
type direction uint64

const (
	rising  direction = 0
	falling direction = 1<<64 - 1
)

// append takes a number above every seq for the least such.
func (d direction) append(key []byte, n uint64) []byte {
	n = min(n, mostSeq+1)
	size := (bits.Len64(n) + 3 + 7) / 8
	return binary.BigEndian.AppendUint64(key, (uint64(size-1)<<61|n<<(64-8*size))^uint64(d))[:len(key)+size]
}

// cut returns the number at the start of a key, and the rest.
func (d direction) cut(key []byte) (n uint64, rest []byte) {
	if len(key) == 0 {
		return 0, nil
	}
	first := key[0] ^ byte(d)
	size := min(int(first>>5)+1, len(key))
	n = uint64(first & 31)
	for _, b := range key[1:size] {
		n = n<<8 | uint64(b^byte(d))
	}
	return n, key[size:]
}

// back returns how far before a claim another of its finding lies, or 0 for the first, which is the likeliest.
func back(finding, seq, other uint64) uint64 { return (seq - other) * bit(other != finding) }

// backTo undoes back.
func backTo(finding, seq, distance uint64) uint64 {
	if distance == 0 {
		return finding
	}
	return seq - distance
}

// zigzag maps a difference that is near 0, on either side, to a small number.
func zigzag(difference uint64) uint64 { return difference<<1 ^ uint64(int64(difference)>>63) }

func unzigzag(n uint64) uint64 { return n>>1 ^ -(n & 1) }

// timeBase is about the time of an index's first claim, or 0 while it has none. Times are stored as distances from it.
type timeBase uint64

func (b timeBase) short(clock uint64) uint64 { return zigzag(clock - uint64(b)) }

func (b timeBase) clock(short uint64) uint64 { return uint64(b) + unzigzag(short) }
