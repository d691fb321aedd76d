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
		gap, size := binary.Uvarint(b)
		if size <= 0 {
			return ErrMalformed
		}
		n += gap
		fn(n)
		b = b[size:]
	}
	return nil
}
