package ledger

import (
	"encoding/binary"
	"fmt"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/index"
	"tallowreach.example/echomem/internal/store/seqset"
)

// Holds reports whether a seq is that of an accepted claim which has not been dropped.
func (t *Tip) Holds(seq uint64) bool {
	if seq >= t.Whole {
		return seq < t.Head.Claims
	}
	return t.survivors.Contains(seq)
}

// Next returns the first held seq from one on, or the head if there is none.
func (t *Tip) Next(seq uint64) uint64 {
	if seq >= t.Whole || t.survivors.Contains(seq) {
		return min(seq, t.Head.Claims)
	} else if next, ok := t.survivors.Next(seq); ok {
		return next
	}
	return t.Whole
}

// Cuts divides the held seqs into stretches of so many. It returns the start of each, and then the head.
func (t *Tip) Cuts(length int) (cuts []uint64) {
	n := 0
	for seq := range t.survivors.From(0) {
		n--
		if n < 0 {
			cuts, n = append(cuts, seq), length-1
		}
	}
	for seq := t.Whole; seq < t.Head.Claims; seq += uint64(length) {
		cuts = append(cuts, seq)
	}
	return append(cuts, t.Head.Claims)
}

// Prev returns the last held seq below one.
func (t *Tip) Prev(seq uint64) (prev uint64, ok bool) {
	if seq = min(seq, t.Head.Claims); seq > t.Whole {
		return seq - 1, true
	}
	return t.survivors.Prev(seq)
}

// HeldBefore returns how many held claims have a lower seq.
func (t *Tip) HeldBefore(seq uint64) uint64 {
	if seq >= t.Whole {
		return seq - t.Dropped
	}
	return t.survivors.Below(seq)
}

// Drop is what a ledger will hold once some claims are gone.
type Drop struct {
	Seqs      *seqset.Set // those claims
	survivors *seqset.Set
	whole     uint64
}

// PlanDrop prepares the next drop, of a copy of a set of held claims.
func (t *Tip) PlanDrop(doomed *seqset.Set) (*Drop, error) {
	d := &Drop{doomed.Clone(), t.survivors.Clone(), min(max(t.Whole, doomed.Max()+1), t.Head.Claims)}
	d.survivors.AddRange(t.Whole, d.whole)
	held := d.survivors.Len()
	d.survivors.Subtract(doomed)
	if held-d.survivors.Len() != doomed.Len() {
		return nil, fmt.Errorf("some of the %d claims to be dropped are not held", doomed.Len())
	}
	return d, nil
}

// ShrinkTo spares the claims that a subset of Seqs lacks, and returns them in order.
func (d *Drop) ShrinkTo(subset *seqset.Set) (spared []uint64) {
	spared = d.Seqs.Beyond(subset)
	for _, seq := range spared {
		d.Seqs.Remove(seq)
		d.survivors.Add(seq)
	}
	return spared
}

// Drop makes the ledger lack some claims. Their places can be read until their rows are dropped too.
func (w *Writer) Drop(d *Drop) {
	t := &w.tip
	t.survivors, t.Whole, t.Dropped, w.unsaved = d.survivors, d.whole, t.Dropped+d.Seqs.Len(), d.survivors
}

// savedInTurn is the bytes of survivors that one turn of the writer takes.
const savedInTurn = 1 << 20

// SaveSurvivors must come between a Drop and the index's next commit, and beside neither. It takes turns of the writer as it needs them.
func (w *Writer) SaveSurvivors(turn func(func(*index.DB)) error) (err error) {
	if w.unsaved == nil {
		return nil
	}
	encoded := w.unsaved.Append(nil)
	for piece := range slices.Chunk(encoded, savedInTurn) {
		if err := turn(func(*index.DB) { w.survivors.Append(piece) }); err != nil {
			return err
		}
	}
	return turn(func(*index.DB) {
		w.survivors.DropBefore(w.tip.SurvivorsAt)
		w.tip.SurvivorsAt, w.unsaved = w.survivors.Len()-uint64(len(encoded)), nil
	})
}

func (w *Writer) loadSurvivors() (err error) {
	encoded := make([]byte, w.survivors.Len()-min(w.tip.SurvivorsAt, w.survivors.Len()))
	if err := w.survivors.ReadAt(encoded, w.tip.SurvivorsAt); err != nil {
		return err
	}
	if w.tip.survivors, err = seqset.Parse(encoded); err != nil {
		return fmt.Errorf("%w: %w", ErrInconsistent, err)
	}
	return nil
}

// EachSpan calls fn, in order, for the stretches of the log that some claims' records fill.
func (s State) EachSpan(seqs *seqset.Set, fn func(blocklog.Span)) error {
	var rows []byte
	var first uint64 // the seq of the first of rows
	var span blocklog.Span
	for seq := range seqs.From(0) {
		if seq >= first+uint64(len(rows)/placeSize) {
			n := min(s.Head.Claims-seq, 1024)
			first, rows = seq, slices.Grow(rows[:0], int(n*placeSize))[:n*placeSize]
			if err := s.places.ReadAt(rows, seq*placeSize); err != nil {
				return err
			}
		}
		p := parsePlace(rows[(seq-first)*placeSize:])
		if p.position != span.To {
			if span.To != 0 {
				fn(span)
			}
			span.From = p.position
		}
		span.To = p.end()
	}
	if span.To != 0 {
		fn(span)
	}
	return nil
}

// LogBytes returns about the room that some held claims take in the log.
func (s State) LogBytes(seqs *seqset.Set) (bytes uint64, err error) {
	err = s.EachSpan(seqs, func(span blocklog.Span) { bytes += uint64(span.To - span.From) })
	return uint64(float64(bytes) * float64(s.log.Bytes()) / float64(max(s.log.PlainBytes(), 1))), err
}

// DeadBut returns a test of whether an entry in the table of ids is that of a dropped claim, and not of one that is picked to stay.
func (t *Tip) DeadBut(stays func(seq uint64) bool) func(_, value []byte) bool {
	return func(_, value []byte) bool {
		seq := seqIn(value)
		return t.WasDropped(seq) && !stays(seq)
	}
}

// withFormer appends the seq that a claim had, if it has been dropped and the table of ids still knows that.
func (w *Writer) withFormer(value []byte, id *claim.ID, h *index.Hint) []byte {
	former, found, known := h.Value()
	if !known {
		former, found, _ = w.ids.Get(id[:], nil) // SeqOf has just read it
	}
	if !found {
		return value
	}
	w.tip.returnsEnd = w.tip.Head.Claims + 1
	return binary.AppendUvarint(value, seqIn(former))
}

// Former returns the seq that a held claim had before it was dropped and accepted again, if that is known.
func (s State) Former(id claim.ID, seq uint64) (former uint64, returned bool, err error) {
	if seq >= s.returnsEnd {
		return 0, false, nil
	}
	value, _, err := s.ids.Get(slices.Clone(id[:]), nil)
	_, n := binary.Uvarint(value)
	former, n = binary.Uvarint(value[max(n, 0):])
	return former, n > 0, err
}

// WasDropped is not Holds, but for seqs beyond the head, which later tips will hold.
func (t *Tip) WasDropped(seq uint64) bool { return seq < t.Whole && !t.survivors.Contains(seq) }
