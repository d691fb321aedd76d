package tally

import (
	"encoding/binary"
	"slices"

	"tallowreach.example/echomem/claim"
)

// Find returns the finding with an id.
func (ix *Index) Find(id *claim.FindingID) (finding uint64, found bool, err error) {
	var buffer [binary.MaxVarintLen64]byte
	value, found, err := ix.findings.Get(id[:], buffer[:0])
	finding, _ = binary.Uvarint(value)
	return finding, found, err
}

// EachFindingFrom calls fn for the findings in the order of their ids, from an id
// on, until it returns false.
func (ix *Index) EachFindingFrom(id []byte, fn func(id []byte, finding uint64) bool) error {
	return ix.findings.Scan(id, nil, func(key, value []byte) bool {
		finding, _ := binary.Uvarint(value)
		return fn(key, finding)
	})
}

// Head is the part of a finding that changes with each claim.
type Head struct {
	Claims, Relays uint64
	Last, LastStep uint64 // seqs
}

func headKey(finding uint64) (key [8]byte) {
	binary.BigEndian.PutUint64(key[:], finding)
	return key
}

// Head returns a finding's head.
func (ix *Index) Head(finding uint64) (Head, error) {
	var n [4]uint64
	var buffer [len(n) * binary.MaxVarintLen64]byte
	key := headKey(finding)
	value, found, err := ix.heads.Get(key[:], buffer[:0])
	if !found || err != nil {
		return Head{Claims: 1, Last: finding, LastStep: finding}, err
	}
	_, err = readNumbers(value, n[:])
	return Head{n[0], n[1], finding + n[2], finding + n[3]}, err
}

// Each claim links to the one before it in its finding, and every markEvery-th is
// also posted, so that they can be listed forwards from anywhere.
const markEvery = 64

// join makes a claim the last of the finding whose head is h.
func (w *Writer) join(r *Row, h Head) {
	r.link, h.Last = h.Last, r.Seq
	if r.Kind == claim.Relay {
		h.Relays++
	}
	if h.Claims++; h.Claims%markEvery == 0 {
		w.post(listOfMarks, r.Finding, r.Seq, nil)
	}
	w.scratch = binary.BigEndian.AppendUint64(w.scratch[:0], r.Finding)
	w.scratch = appendNumbers(w.scratch, h.Claims, h.Relays, h.Last-r.Finding, h.LastStep-r.Finding)
	w.heads.Put(w.scratch[:8], w.scratch[8:])
}

// EachInFinding calls fn for a finding's claims from a seq on, in order, until it returns false.
func (ix *Index) EachInFinding(finding, from uint64, fn func(*Row) bool) error {
	h, err := ix.Head(finding)
	more := err == nil
	var stretch []Row
	upTo := func(last uint64, _ []byte) bool {
		stretch = stretch[:0]
		for seq := last; seq >= from; {
			var r Row
			if err = ix.readRow(seq, &r); err != nil {
				more = false
				return false
			}
			if stretch, seq = append(stretch, r), r.link; r.Starts() {
				break
			}
		}
		for i := range slices.Backward(stretch) {
			more = more && fn(&stretch[i])
		}
		from = last + 1
		return more
	}
	if h.Claims >= markEvery {
		if err := ix.eachPosting(listOfMarks, finding, from, upTo); err != nil {
			return err
		}
	}
	if more {
		upTo(h.Last, nil)
	}
	return err
}
