package lineage

import (
	"encoding/binary"
	"iter"
	"math"
)

// appendAscending encodes ascending numbers as the gaps between them.
func appendAscending[N ~uint32 | ~uint64](b []byte, numbers iter.Seq[N]) []byte {
	var last N
	for n := range numbers {
		b = binary.AppendUvarint(b, uint64(n-last))
		last = n
	}
	return b
}

// eachAscending decodes what appendAscending wrote.
func eachAscending(b []byte, fn func(uint64)) error {
	var n uint64
	for len(b) > 0 {
		gap, size := uvarint(b)
		if size <= 0 {
			return ErrMalformed
		}
		n += gap
		fn(n)
		b = b[size:]
	}
	return nil
}

// uvarint is binary.Uvarint for a b that is not empty. Most gaps take one byte.
func uvarint(b []byte) (n uint64, size int) {
	if b[0] < 0x80 {
		return uint64(b[0]), 1
	}
	return binary.Uvarint(b)
}

// insertAscending appends to dst an encoded list with some more ascending numbers in it, and says how many of those are new.
func insertAscending(dst, list []byte, numbers []uint32) (_ []byte, added int, err error) {
	var read, written uint64 // the last number taken from the list, and the last in dst
	for i := 0; i <= len(numbers); i++ {
		n := uint64(math.MaxUint64)
		if i < len(numbers) {
			n = uint64(numbers[i])
		}
		// Of the numbers up to n, only the first can have a new gap.
		from, at := 0, 0
		for at < len(list) {
			gap, size := uvarint(list[at:])
			if size <= 0 {
				return dst, 0, ErrMalformed
			} else if read+gap > n {
				break
			}
			read, at = read+gap, at+size
			if from == 0 {
				dst, from = binary.AppendUvarint(dst, read-written), at
			}
			written = read
			if i == len(numbers) {
				at = len(list)
			}
		}
		dst, list = append(dst, list[from:at]...), list[at:]
		if i < len(numbers) && (from == 0 || read != n) {
			dst, written, added = binary.AppendUvarint(dst, n-written), n, added+1
		}
	}
	return dst, added, nil
}
