package tally

import (
	"encoding/binary"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
)

// A claim's note ends with its parents: how many, and how far back each lies. Only a collector reads them.

func appendParents(b []byte, e *Entry) []byte {
	b = binary.AppendUvarint(b, uint64(len(e.Parents)))
	for _, parent := range e.Parents {
		b = binary.AppendUvarint(b, e.Seq-parent)
	}
	return b
}

// Parents appends the seqs of a claim's parents to dst.
func (ix *Index) Parents(dst []uint64, seq uint64) ([]uint64, error) {
	r, err := ix.Row(seq)
	if err != nil || r.Kind == claim.Observe {
		return dst, err
	}
	dst, _, err = ix.readParents(dst, &r)
	return dst, err
}

// readParents also returns the size of the whole note, which the row must have.
func (ix *Index) readParents(dst []uint64, r *Row) (_ []uint64, size int, err error) {
	var buffer [mostNumbers * binary.MaxVarintLen64]byte
	var numbers [mostNumbers]uint64
	b, err := ix.noteBytes(r.note, buffer[:])
	if err != nil {
		return dst, 0, err
	}
	rest, err := readNumbers(b, numbers[:r.noteNumbers()+1])
	size, n := len(b)-len(rest), int(min(numbers[r.noteNumbers()], claim.MaxParents))
	if err == nil && len(rest) < n*binary.MaxVarintLen64 {
		b, err = ix.noteBytes(r.note, make([]byte, size+n*binary.MaxVarintLen64))
	}
	if err != nil {
		return dst, 0, err
	}
	dst = slices.Grow(dst, n)[:len(dst)+n]
	parents := dst[len(dst)-n:]
	rest, err = readNumbers(b[size:], parents)
	for i := range parents {
		parents[i] = r.Seq - parents[i]
	}
	return dst, len(b) - len(rest), err
}

// noteNumbers returns how many numbers the row's note has before its parents.
func (r *Row) noteNumbers() int {
	switch {
	case r.Kind == claim.Relay:
		return inheritanceNumbers
	case r.Role == counting.Bystander:
		return 1
	case r.Starts():
		return firstStepNumbers + int(bit(r.Concludes())+extraNumbers*bit(r.extended))
	}
	return stepNumbers + int(extraNumbers*bit(r.extended))
}
