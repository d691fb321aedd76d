package tally

import (
	"encoding/binary"
	"slices"

	"tallowreach.example/echomem/claim"
)

// A claim's note ends with its parents: how far back each lies, after their number if it is a derivation. Only a collector reads them.

func appendParents(b []byte, finding uint64, e *Entry) []byte {
	if e.Claim.Kind == claim.Observe {
		return b
	} else if e.Claim.Kind != claim.Derive {
		return binary.AppendUvarint(b, back(finding, e.Seq, e.Parents[0]))
	}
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
	const longest = mostNoteBytes + claim.MaxParents*binary.MaxVarintLen64
	for room := make([]byte, mostNoteBytes); ; room = make([]byte, 8*len(room)) {
		b, err := ix.noteBytes(r.note, room)
		if err != nil {
			return dst, 0, err
		}
		rest, err := readSparse(b, nil)
		if err != nil {
			return dst, 0, err
		}
		if all, rest, err := cutParents(dst, r, rest); err == nil || len(room) >= longest {
			return all, len(b) - len(rest), err
		}
	}
}

// cutParents undoes appendParents.
func cutParents(dst []uint64, r *Row, b []byte) (_ []uint64, rest []byte, err error) {
	if r.Kind == claim.Observe {
		return dst, b, nil
	}
	var first [1]uint64
	if b, err = readNumbers(b, first[:]); err != nil || r.Kind != claim.Derive {
		return append(dst, backTo(r.Finding, r.Seq, first[0])), b, err
	}
	n := int(min(first[0], claim.MaxParents))
	dst = slices.Grow(dst, n)[:len(dst)+n]
	parents := dst[len(dst)-n:]
	rest, err = readNumbers(b, parents)
	for i := range parents {
		parents[i] = r.Seq - parents[i]
	}
	return dst, rest, err
}
