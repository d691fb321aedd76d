package tally

import (
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/standing"
)

// sweptAtOnce is how many seqs' rows, and notes, EachBack reads at a time.
const sweptAtOnce = 2 << 10

// EachBack calls fn for every held claim, last first, until it returns false. It reads
// the columns in bulk, and so costs little more for old survivors than for the rest.
func (ix *Index) EachBack(fn func(*standing.Linked) bool) error {
	var notes []byte
	raw, rows := make([]byte, sweptAtOnce*rowSize), make([]Row, 0, sweptAtOnce)
	var c standing.Linked
	for last, ok := ix.held.Prev(ix.Claims()); ok; {
		first := ix.held.Next(last - min(last, sweptAtOnce-1))
		raw = raw[:(last+1-first)*rowSize]
		if err := ix.rows.ReadAt(raw, first*rowSize); err != nil {
			return err
		}
		rows = rows[:0]
		for seq := range ix.held.Each(first, last+1) {
			rows = append(rows, Row{})
			(*rawRow)(raw[(seq-first)*rowSize:]).decode(seq, &rows[len(rows)-1])
		}
		base, err := ix.readNotes(&notes, rows)
		for i := len(rows) - 1; i >= 0 && err == nil; i-- {
			if err = link(&c, &rows[i], notes, base); err == nil && !fn(&c) {
				return nil
			}
		}
		if err != nil {
			return err
		}
		last, ok = ix.held.Prev(first)
	}
	return nil
}

// readNotes reads from the first note of some rows to the end of the last.
func (ix *Index) readNotes(notes *[]byte, rows []Row) (first noteRef, err error) {
	var last *Row
	for i := range rows {
		if r := &rows[i]; r.note != 0 {
			if last = r; first == 0 {
				first = r.note
			}
		}
	}
	if last == nil {
		return 0, nil
	}
	_, size, err := ix.readParents(nil, last)
	if size += int(last.note - first); err != nil {
		return 0, err
	}
	*notes = slices.Grow((*notes)[:0], size)[:size]
	return first, ix.notes.ReadAt(*notes, uint64(first)-1)
}

func link(c *standing.Linked, r *Row, notes []byte, base noteRef) error {
	c.Finding, c.Kind, c.Claim, c.Parents = r.Finding, r.Kind, r.claim(), c.Parents[:0]
	if r.note == 0 {
		return nil
	}
	var n [mostNumbers]uint64
	count := r.noteNumbers()
	rest, err := readNumbers(notes[min(int(r.note-base), len(notes)):], n[:count+1])
	if r.Role != standing.Bystander {
		c.Run, c.Clock = uint32(min(n[0], 1)), r.At+n[1]
	}
	if r.Role == standing.Retraction {
		c.Target = uint32(n[3])
	}
	parents := int(min(n[count], claim.MaxParents))
	if c.Parents = slices.Grow(c.Parents, parents)[:parents]; err == nil {
		_, err = readNumbers(rest, c.Parents)
	}
	for i, distance := range c.Parents {
		c.Parents[i] = r.Seq - distance
	}
	return err
}
