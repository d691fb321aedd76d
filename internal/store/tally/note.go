package tally

import (
	"encoding/binary"
	"fmt"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/ledger"
)

// noteRef refers to a few numbers, or to the text of a run, in the notes column. 0 is none.
type noteRef uint64

func (r noteRef) offset() uint64 { return uint64(r) - 1 }

// RunRef refers to the text of a run. 0 is none. Equal texts may have different references.
type RunRef noteRef

// A note is sparse numbers, of which the first is a RunRef, and then its claim's parents. mostNoteBytes leaves out all but one of those.
const mostNoteBytes = (len(stepNumbers{}) + 2) * binary.MaxVarintLen64

// appendNote stores the note of the claim that is being applied.
func (w *Writer) appendNote(finding uint64, numbers ...uint64) noteRef {
	w.scratch = appendParents(appendSparse(w.scratch[:0], numbers...), finding, w.entry)
	return noteRef(w.notes.Append(w.scratch) + 1)
}

// noteBytes fills b from the start of a note, as far as the column goes.
func (ix *Index) noteBytes(ref noteRef, b []byte) ([]byte, error) {
	offset := ref.offset()
	if offset >= ix.notes.Len() {
		return nil, fmt.Errorf("%w: no note %d", ledger.ErrInconsistent, ref)
	}
	b = b[:min(uint64(len(b)), ix.notes.Len()-offset)]
	return b, ix.notes.ReadAt(b, offset)
}

// readNote fills numbers, which are 0, from the start of a note.
func (ix *Index) readNote(ref noteRef, numbers []uint64) error {
	const usual = 40 // reading more would often take a second page
	var buffer [mostNoteBytes]byte
	for _, size := range [...]int{usual, mostNoteBytes} {
		b, err := ix.noteBytes(ref, buffer[:size])
		if err != nil {
			return err
		} else if _, err := readSparse(b, numbers); err == nil {
			return nil
		}
	}
	return errCutShort
}

// appendRun stores the text of a run, which is never empty, after its length less one.
func (w *Writer) appendRun(run string) RunRef {
	w.scratch = append(append(w.scratch[:0], byte(len(run)-1)), run...)
	return RunRef(w.notes.Append(w.scratch) + 1)
}

// RunText is room for the text of a run.
type RunText [1 + claim.MaxRun]byte

// Run returns the text of a run, which it keeps in buffer.
func (ix *Index) Run(ref RunRef, buffer *RunText) ([]byte, error) {
	b, err := ix.noteBytes(noteRef(ref), buffer[:])
	if err != nil {
		return nil, err
	}
	if end := int(b[0]) + 2; end <= len(b) {
		return b[1:end], nil
	}
	return nil, fmt.Errorf("%w: run %d is cut short", ledger.ErrInconsistent, ref)
}

// DigestRef refers to a report or a key, which is stored as the text of a run is. 0 is none.
type DigestRef RunRef

// Digest returns a report or a key, or none.
func (ix *Index) Digest(ref DigestRef) (d claim.Digest, err error) {
	if ref == 0 {
		return d, nil
	}
	var room [1 + len(d)]byte
	_, err = ix.noteBytes(noteRef(ref), room[:])
	return claim.Digest(room[1:]), err
}

// RunOf returns the least run among a claim's roots, if one origin signed them all.
func (ix *Index) RunOf(r *Row) (RunRef, error) {
	if !r.hasRun {
		return 0, nil
	}
	var run [1]uint64
	err := ix.readNote(r.note, run[:])
	return RunRef(run[0]), err
}
