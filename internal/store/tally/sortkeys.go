package tally

import (
	"cmp"
	"encoding/binary"
	"math"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/index"
	"tallowreach.example/echomem/internal/store/seqset"
)

// Seqs differ from node to node, so lists that callers see go by sort keys. A key starts with the lowest clock of its finding's
// held observations and derivations. That falls when an older one comes, and rises when the oldest is dropped. The "births"
// table has an entry for each sort key that a living finding has had, so a reader can keep to the order of one epoch.

// SortKey is a finding's place among all. Start is the first bytes of its id.
type SortKey struct{ Clock, Start, Finding uint64 }

// Newest comes before every sort key.
var Newest = SortKey{math.MaxUint64, math.MaxUint64, mostSeq}

// Compare puts the newer first.
func (a SortKey) Compare(b SortKey) int {
	return cmp.Or(cmp.Compare(b.Clock, a.Clock), cmp.Compare(b.Start, a.Start), cmp.Compare(b.Finding, a.Finding))
}

// StartOf returns the Start of a finding's sort keys.
func StartOf(id *claim.FindingID) uint64 { return binary.BigEndian.Uint64(id[:]) }

// unkeptOfStart is the bits of a Start that the index leaves out. It matters only among sort keys of one clock.
const unkeptOfStart = 48

func keptOf(start uint64) uint64 { return start >> unkeptOfStart << unkeptOfStart }

func (k *findingKey) start() uint64 { return keptOf(binary.BigEndian.Uint64(k[:])) }

// Rough returns the first of the places that the index cannot tell from this one.
func (a SortKey) Rough() SortKey { return SortKey{a.Clock, a.Start | (1<<unkeptOfStart - 1), mostSeq} }

func (a SortKey) appendKey(key []byte) []byte {
	return falling.append(binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(key, ^a.Clock), uint16(^a.Start>>unkeptOfStart)), a.Finding)
}

// Epoch names a snapshot of a store by the claims that it has accepted and dropped. It only rises.
func Epoch(claims, dropped uint64) uint64 { return claims + dropped }

// Eldest is the claim that gives a finding its sort key.
type Eldest struct {
	Seq, Clock uint64
	Since      uint64 // the epoch at which the sort key last moved, or 0
}

// unkeptOfBound is the bits of a clock that a bound leaves out: about 17 s.
const unkeptOfBound = 24

// appendBound appends a rough clock that no sort key of the finding has exceeded, or nothing if its sort key has moved.
func (e Eldest) appendBound(b []byte) []byte {
	if e.Since != 0 {
		return b
	}
	return binary.AppendUvarint(b, e.Clock>>unkeptOfBound)
}

// boundIn undoes appendBound, unless a drop may have raised the sort key since.
func (ix *Index) boundIn(finding uint64, b []byte) (clock uint64, known bool) {
	rough, size := binary.Uvarint(b)
	return rough<<unkeptOfBound | (1<<unkeptOfBound - 1), size > 0 && finding >= ix.raisedBelow
}

// EachSortKey calls fn, newest first and from one on, for the Rough sort keys that findings have or have had, until it returns false.
func (ix *Index) EachSortKey(from SortKey, fn func(rough SortKey, finding uint64) bool) error {
	return ix.sortKeys.Scan(from.Rough().appendKey(nil), nil, func(key, _ []byte) bool {
		b := parseSortKey(key)
		return fn(b.Rough(), b.Finding)
	})
}

func parseSortKey(key []byte) SortKey {
	finding, _ := falling.cut(key[8+2:])
	return SortKey{^binary.BigEndian.Uint64(key), uint64(^binary.BigEndian.Uint16(key[8:])) << unkeptOfStart, finding}
}

// SortClockAt returns the clock of a living finding's sort key at an epoch, or of its first if it is younger than that.
func (ix *Index) SortClockAt(finding uint64, h *Head, epoch uint64) (clock uint64, err error) {
	if h.LastStep == finding {
		first, err := ix.Step(finding)
		return first.Clock, err
	}
	clock = h.Eldest.Clock
	if h.Eldest.Since > epoch {
		err = ix.eachPosting(listOfSortKeyMoves, finding, epoch+1, func(_ uint64, was []byte) bool {
			clock, _ = binary.Uvarint(was)
			return false
		})
	}
	return clock, err
}

func (w *Writer) postSortKey(b SortKey) {
	w.scratch = b.appendKey(w.scratch[:0])
	w.sortKeys.Put(w.scratch, nil)
}

// updateEldest brings a head's Eldest up to date for the step that follows another.
func (w *Writer) updateEldest(finding uint64, h *Head, before, s *Step) {
	if h.LastStep == finding {
		h.Eldest = Eldest{Seq: finding, Clock: before.Clock}
	}
	if !s.States() {
		return
	}
	h.Start = w.entry.finding.start()
	if s.Clock < h.Eldest.Clock {
		w.moveSortKey(finding, h, Eldest{s.Seq, s.Clock, Epoch(s.Seq+1, w.tip.Dropped)})
	}
}

func (w *Writer) moveSortKey(finding uint64, h *Head, to Eldest) {
	w.post(listOfSortKeyMoves, finding, to.Since, appendNumbers(nil, h.Eldest.Clock))
	w.postSortKey(SortKey{to.Clock, h.Start, finding})
	h.Eldest = to
}

// eldestOf works out the eldest of a finding's claims, leaving some out.
func (ix *Index) eldestOf(finding uint64, without *seqset.Set) (eldest Eldest, err error) {
	eldest.Clock = math.MaxUint64
	listErr := ix.EachInFinding(finding, 0, func(r *Row) bool {
		if r.States() && !without.Contains(r.Seq) {
			var s Step
			if s, err = ix.StepOf(r); s.Clock < eldest.Clock {
				eldest = Eldest{Seq: r.Seq, Clock: s.Clock}
			}
		}
		return err == nil
	})
	return eldest, cmp.Or(err, listErr)
}

// raiseSortKey gives a finding the sort key that it will have once some claims are dropped.
func (w *Writer) raiseSortKey(finding uint64, doomed *seqset.Set) error {
	h, headErr := w.Head(finding)
	eldest, err := w.eldestOf(finding, doomed)
	if err = cmp.Or(headErr, err); err != nil {
		return err
	}
	eldest.Since = Epoch(w.Claims(), w.tip.Dropped+doomed.Len())
	w.raisedBelow = max(w.raisedBelow, finding+1)
	w.moveSortKey(finding, &h, eldest)
	w.putHead(finding, &h, &index.Hint{})
	return nil
}
