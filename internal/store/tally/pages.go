package tally

import (
	"encoding/binary"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"tallowreach.example/echomem/claim"
)

// A posting for each claim's signer and each finding's verdict would cost more than
// all the counting. So those lists are written a page of seqs at a time, from the
// rows: one posting for each signer or verdict, which holds its places in the page.
// Readers scan the rows of the last page, which is not full yet.
//
// Pages double in length from the least to the most, so that a small store has some too.
const leastPage, mostPage = 1 << 6, 1 << 15

// pageOf returns the first seq of a seq's page.
func pageOf(seq uint64) uint64 {
	if seq >= mostPage {
		return seq &^ (mostPage - 1)
	}
	return (1 << bits.Len64(seq) >> 1) &^ (leastPage - 1)
}

// verdictNumber names a verdict's list, however it is spelt. Verdicts may share one, so readers check.
func verdictNumber(verdict string) uint64 {
	return xxhash.Sum64String(claim.NormalVerdict(verdict)) >> 8
}

// postPage posts the page that ends before a seq.
func (w *Writer) postPage(end uint64) error {
	page := pageOf(end - 1)
	bySigner, byVerdict := make([][]byte, len(w.signers.ids)), map[uint64][]byte{}
	err := w.scanRows(page, end, true, func(seq uint64, b *rawRow) bool {
		place := uint16(seq - page)
		bySigner[b.signer()] = binary.BigEndian.AppendUint16(bySigner[b.signer()], place)
		if verdict := b.field(atLink); b.field(atFinding) == seq {
			byVerdict[verdict] = binary.BigEndian.AppendUint16(byVerdict[verdict], place)
		}
		return true
	})
	for signer, places := range bySigner {
		if places != nil {
			w.post(listOfSigner, uint64(signer), page, places)
		}
	}
	for verdict, places := range byVerdict {
		w.post(listOfVerdict, verdict, page, places)
	}
	return err
}

// EachBy calls fn for an enrolment's claims from a seq on, in order, until it returns false.
func (ix *Index) EachBy(enrolment uint32, from uint64, fn func(seq uint64) bool) error {
	more := true
	err := ix.eachPosting(listOfSigner, uint64(enrolment), pageOf(from), func(page uint64, places []byte) bool {
		for ; more && len(places) > 1; places = places[2:] {
			seq := page + uint64(binary.BigEndian.Uint16(places))
			more = seq < from || fn(seq)
		}
		return more
	})
	if err != nil || !more {
		return err
	}
	return ix.scanRows(max(from, pageOf(ix.Claims())), ix.Claims(), true, func(seq uint64, b *rawRow) bool {
		return b.signer() != enrolment || fn(seq)
	})
}

// WithVerdict lists every finding that could have a verdict.
func (ix *Index) WithVerdict(verdict string) Falling {
	number := verdictNumber(verdict)
	return func(from uint64, fn func(uint64) bool) error {
		more := true
		err := ix.scanRows(pageOf(ix.Claims()), ix.above(from), false, func(seq uint64, b *rawRow) bool {
			more = b.field(atFinding) != seq || b.field(atLink) != number || fn(seq)
			return more
		})
		if err != nil || !more {
			return err
		}
		return ix.eachPosting(listOfVerdict, number, from, func(page uint64, places []byte) bool {
			for i := len(places) - 2; more && i >= 0; i -= 2 {
				finding := page + uint64(binary.BigEndian.Uint16(places[i:]))
				more = finding > from || fn(finding)
			}
			return more
		})
	}
}
