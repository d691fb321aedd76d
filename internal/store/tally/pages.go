package tally

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
)

// A posting for each claim's signer would cost as much as all the counting. So
// those lists are written a page of seqs at a time, from the rows: one posting for
// each group of signers, which holds each one's places in the page, after their
// size. Readers scan the rows of the last page, which is not full yet.
//
// Pages double in length from the least to the most, so that a small store has some too.
const leastPage, mostPage = 1 << 6, 1 << 15

const signersInGroup = 16

// pageOf returns the first seq of a seq's page.
func pageOf(seq uint64) uint64 {
	if seq >= mostPage {
		return seq &^ (mostPage - 1)
	}
	return (1 << bits.Len64(seq) >> 1) &^ (leastPage - 1)
}

// postPage posts the page that ends before a seq.
func (w *Writer) postPage(end uint64) error {
	page := pageOf(end - 1)
	// A counting sort: first each signer's claims are counted, and then its places are filled in.
	signers, places := make([]uint32, 0, end-page), make([]uint16, 0, end-page)
	ends := make([]int32, len(w.signers.ids)+1)
	err := w.scanRows(page, end, func(seq uint64, b *rawRow) bool {
		signers, places = append(signers, b.signer()), append(places, uint16(seq-page))
		ends[b.signer()+1] += 2
		return true
	})
	for i := 1; i < len(ends); i++ {
		ends[i] += ends[i-1]
	}
	sorted := make([]byte, 2*len(places))
	for i, signer := range signers {
		binary.BigEndian.PutUint16(sorted[ends[signer]:], places[i])
		ends[signer] += 2
	}
	var value []byte
	first, start := 0, int32(0)
	for ends := range slices.Chunk(ends[:len(w.signers.ids)], signersInGroup) {
		if value = value[:0]; ends[len(ends)-1] > start {
			for _, end := range ends {
				value, start = append(appendNumbers(value, uint64(end-start)), sorted[start:end]...), end
			}
			w.post(listOfSigners, uint64(first/signersInGroup), page, value)
		}
		first += len(ends)
	}
	return err
}

// placesIn yields the claims in a page's posting, each after its signer's place in the group.
func placesIn(page uint64, value []byte) iter.Seq2[uint32, uint64] {
	return func(yield func(uint32, uint64) bool) {
		for signer := uint32(0); len(value) > 0; signer++ {
			size, n := binary.Uvarint(value)
			if n <= 0 || size > uint64(len(value)-n) {
				return
			}
			for b := value[n:][:size]; len(b) > 1; b = b[2:] {
				if !yield(signer, page+uint64(binary.BigEndian.Uint16(b))) {
					return
				}
			}
			value = value[n+int(size):]
		}
	}
}

// EachBy calls fn for an enrolment's claims from a seq on, in order, until it returns false.
func (ix *Index) EachBy(enrolment uint32, from uint64, fn func(seq uint64) bool) error {
	more := true
	err := ix.eachPosting(listOfSigners, uint64(enrolment/signersInGroup), pageOf(from), func(page uint64, value []byte) bool {
		for signer, seq := range placesIn(page, value) {
			more = more && (signer != enrolment%signersInGroup || seq < from || ix.held.WasDropped(seq) || fn(seq))
		}
		return more
	})
	if err != nil || !more {
		return err
	}
	return ix.scanRows(max(from, pageOf(ix.Claims())), ix.Claims(), func(seq uint64, b *rawRow) bool {
		return b.signer() != enrolment || fn(seq)
	})
}
