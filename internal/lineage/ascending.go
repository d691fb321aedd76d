package lineage

import (
	"encoding/binary"
	"iter"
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
