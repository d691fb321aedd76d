package tally

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
)

// A posting for each claim's signer would cost as much as all the counting. So
// those lists are written a page of seqs at a time: one posting for
// each group of signers, which holds each one's places in the page, after their
// size. The signers of the last page, which is not full yet, are in the State.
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

// loadPage reads the signers of the last page. A claim that is not held gets any.
func (w *Writer) loadPage() error {
	first := pageOf(w.Claims())
	w.page = make([]uint32, w.Claims()-first)
	return w.scanRows(first, w.Claims(), func(seq uint64, b *rawRow) bool { w.page[seq-first] = b.signer(); return true })
}

// turnPage posts the last page, which is full, and starts another.
func (w *Writer) turnPage() {
	page, signers := pageOf(w.Claims()-1), w.page
	w.page = make([]uint32, 0, min(2*len(signers), mostPage))
	// A counting sort: first each signer's claims are counted, and then its places are filled in.
	ends := make([]int32, len(w.signers.ids)+1)
	for _, signer := range signers {
		ends[signer+1] += 2
	}
	for i := 1; i < len(ends); i++ {
		ends[i] += ends[i-1]
	}
	sorted := make([]byte, 2*len(signers))
	for i, signer := range signers {
		binary.BigEndian.PutUint16(sorted[ends[signer]:], uint16(i))
		ends[signer] += 2
	}
	var value []byte
	first, start := 0, int32(0)
	for ends := range slices.Chunk(ends[:len(w.signers.ids)], signersInGroup) {
		value = value[:0]
		if ends[len(ends)-1] > start {
			for _, end := range ends {
				value, start = append(appendNumbers(value, uint64(end-start)), sorted[start:end]...), end
			}
			w.post(listOfSigners, uint64(first/signersInGroup), page, value)
		}
		first += len(ends)
	}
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
			more = more && (signer != enrolment%signersInGroup || seq < from || !ix.held.Holds(seq) || fn(seq))
		}
		return more
	})
	if err != nil || !more {
		return err
	}
	first := pageOf(ix.Claims())
	for i, signer := range ix.page {
		if seq := first + uint64(i); signer == enrolment && seq >= from && ix.held.Holds(seq) && !fn(seq) {
			break
		}
	}
	return nil
}
