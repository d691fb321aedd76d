package tally

import (
	"encoding/binary"
	"iter"
	"math/bits"
)

// A posting for each claim's signer would cost as much as all the counting. So
// those lists are written a page of seqs at a time, from the rows: one posting for
// each signer, which holds its places in the page. Readers scan the rows of the
// last page, which is not full yet.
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
	start := int32(0)
	for signer, end := range ends {
		if end > start {
			w.post(listOfSigner, uint64(signer), page, sorted[start:end])
		}
		start = end
	}
	return err
}

func placesIn(page uint64, places []byte) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for b := places; len(b) > 1 && yield(page+uint64(binary.BigEndian.Uint16(b))); b = b[2:] {
		}
	}
}

// EachBy calls fn for an enrolment's claims from a seq on, in order, until it returns false.
func (ix *Index) EachBy(enrolment uint32, from uint64, fn func(seq uint64) bool) error {
	more := true
	err := ix.eachPosting(listOfSigner, uint64(enrolment), pageOf(from), func(page uint64, places []byte) bool {
		for seq := range placesIn(page, places) {
			more = more && (seq < from || ix.held.WasDropped(seq) || fn(seq))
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
