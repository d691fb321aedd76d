package tally

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
)

// A citation leads from a parent to its child. Like signers, citations are posted in bulk: the children are cut into
// sheets of seqs, and a full sheet has one posting for each bucket of parents. So a reader scans one bucket, from
// the parent's sheet on. The last sheet has no postings yet, and is read from its claims' notes.
//
// A posted citation is 2 bytes of its parent's seq, above those that chose the bucket, and 2 of the child's place in the sheet.
const mostSheet, citationBuckets, citationSize = 1 << 12, 1 << 7, 4

type citation struct {
	parent uint32 // the low bits of its seq
	place  uint16
}

// sheetOf returns the first seq of a seq's sheet. A small store's sheets are its pages.
func sheetOf(seq uint64) uint64 { return max(pageOf(seq), seq&^(mostSheet-1)) }

// cite notes what a claim that has just been given its row rests on, and what it is about.
func (w *Writer) cite(e *Entry) {
	for i := range e.Claim.About {
		w.post(listOfAbout, aboutNumber(&e.Claim.About[i]), e.Seq, nil)
	}
	w.addCitations(e.Seq, e.Parents)
	if sheetOf(e.Seq+1) == e.Seq+1 {
		w.postCitations(sheetOf(e.Seq))
	}
}

func (w *Writer) addCitations(child uint64, parents []uint64) {
	place := uint16(child - sheetOf(child))
	for _, parent := range parents {
		w.citations = append(w.citations, citation{uint32(parent), place})
	}
}

func (w *Writer) postCitations(sheet uint64) {
	// A counting sort.
	var ends [citationBuckets + 1]int
	for _, c := range w.citations {
		ends[c.parent%citationBuckets+1] += citationSize
	}
	for bucket := range citationBuckets {
		ends[bucket+1] += ends[bucket]
	}
	sorted := make([]byte, citationSize*len(w.citations))
	for _, c := range w.citations {
		end := &ends[c.parent%citationBuckets]
		binary.BigEndian.PutUint32(sorted[*end:], c.parent/citationBuckets<<16|uint32(c.place))
		*end += citationSize
	}
	start := 0
	for bucket, end := range ends[:citationBuckets] {
		if end > start {
			w.post(listOfCitations, uint64(bucket), sheet, sorted[start:end])
		}
		start = end
	}
	w.citations = w.citations[:0]
	if cap(w.citations) > 4*mostSheet { // after wide derivations
		w.citations = nil
	}
}

// loadCitations reads those of the last sheet.
func (w *Writer) loadCitations() error {
	return w.eachInLastSheet(func(c *counting.Linked) bool {
		w.addCitations(c.Seq, c.Parents)
		return true
	})
}

func (ix *Index) eachInLastSheet(fn func(*counting.Linked) bool) error {
	s := stretch{rows: make([]Row, 0, ix.Claims()-sheetOf(ix.Claims()))}
	var c counting.Linked
	err := s.read(ix, sheetOf(ix.Claims()), ix.Claims(), mostSeq)
	for i, more := 0, true; i < len(s.rows) && more && err == nil; i++ {
		err = link(&c, &s.rows[i], s.notes)
		more = err == nil && fn(&c)
	}
	return err
}

// appendCitations appends a sheet's posting without some of its children.
func appendCitations(b []byte, sheet uint64, value []byte, without func(seq uint64) bool) []byte {
	for ; len(value) >= citationSize; value = value[citationSize:] {
		if !without(childIn(sheet, value)) {
			b = append(b, value[:citationSize]...)
		}
	}
	return b
}

func childIn(sheet uint64, posted []byte) uint64 {
	return sheet + uint64(binary.BigEndian.Uint16(posted[2:]))
}

// EachOn calls fn, in order and from a seq on, for the held claims that may have a parent, until it returns false.
// The few others have one whose seq differs from it by a multiple of 2^23.
func (ix *Index) EachOn(parent, from uint64, fn func(seq uint64) bool) error {
	from = max(from, parent+1)
	more := true
	offer := func(child uint64) {
		if child >= from && ix.held.Holds(child) {
			more, from = fn(child), child+1
		}
	}
	err := ix.eachPosting(listOfCitations, parent%citationBuckets, sheetOf(from), func(sheet uint64, value []byte) bool {
		for ; more && len(value) >= citationSize; value = value[citationSize:] {
			if binary.BigEndian.Uint16(value) == uint16(parent/citationBuckets) {
				offer(childIn(sheet, value))
			}
		}
		return more
	})
	if err != nil || !more {
		return err
	}
	return ix.eachInLastSheet(func(c *counting.Linked) bool {
		if slices.Contains(c.Parents, parent) {
			offer(c.Seq)
		}
		return more
	})
}

// aboutNumber names the list of the claims about an id, which has no seq unless it is held.
func aboutNumber(id *claim.ID) uint64 { return xxhash.Sum64(id[:]) >> (64 - 37) }

// EachAbout calls fn, in order and from a seq on, for the held observations and derivations that may be about an id, until it returns false.
func (ix *Index) EachAbout(id *claim.ID, from uint64, fn func(seq uint64) bool) error {
	return ix.eachPosting(listOfAbout, aboutNumber(id), from, func(seq uint64, _ []byte) bool { return !ix.held.Holds(seq) || fn(seq) })
}
