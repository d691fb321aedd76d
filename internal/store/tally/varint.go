package tally

import (
	"encoding/binary"
	"fmt"

	"tallowreach.example/echomem/internal/store/ledger"
)

func appendUvarints(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

// readUvarints fills numbers from the start of b, and ignores the rest.
func readUvarints(b []byte, numbers ...*uint64) error {
	for _, n := range numbers {
		var size int
		if *n, size = binary.Uvarint(b); size <= 0 {
			return fmt.Errorf("%w: an entry is cut short", ledger.ErrInconsistent)
		}
		b = b[size:]
	}
	return nil
}
