package tally

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/standing"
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
	case r.Role == standing.Bystander:
		return 1
	case r.Starts():
		return firstStepNumbers
	}
	return stepNumbers
}

// Reach bounds how far back a claim's oldest parent lies, to within a quarter. It is 0 without parents.
type Reach byte

// reachOf keeps a distance's length in bits, and the two bits after its first.
func reachOf(distance uint64) Reach {
	if distance < 8 {
		return Reach(distance)
	}
	shift := bits.Len64(distance) - 3
	return Reach(uint64(shift)<<2 + distance>>shift)
}

// Most returns the greatest distance with this Reach.
func (r Reach) Most() uint64 {
	if r < 8 {
		return uint64(r)
	}
	return uint64(r&3+5)<<(r>>2-1) - 1
}

// EachReaching calls fn for the held claims of [from, to) that have parents, with a seq
// below which none of those lies, until it returns false. It reads 3 bytes a claim.
func (ix *Index) EachReaching(from, to uint64, fn func(seq, oldest uint64) bool) error {
	return ix.scan(ix.tags, tagRow, from, to, tagsInRead, func(seq uint64, tags []byte) bool {
		for ; len(tags) >= tagRow; seq, tags = seq+1, tags[tagRow:] {
			if reach := Reach(tags[TagSize]); reach != 0 && !ix.held.WasDropped(seq) && !fn(seq, seq-min(seq, reach.Most())) {
				return false
			}
		}
		return true
	})
}
