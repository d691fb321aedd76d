package tally

import (
	"bytes"
	"slices"

	"tallowreach.example/echomem/claim"
)

// TagSize is how many bytes of each claim's hash the tags column holds. People
// shorten an id to the start of its hash, by which the table of ids is not sorted.
const TagSize = 2

func (w *Writer) appendTags(entries []*Entry) {
	w.scratch = w.scratch[:0]
	for _, e := range entries {
		w.scratch = append(w.scratch, e.ID[claim.IDSize-len(e.ID.Hash()):][:TagSize]...)
	}
	w.tags.Append(w.scratch)
}

// EachTagged calls fn for the claims whose hash starts with a tag, until it returns false.
func (ix *Index) EachTagged(tag [TagSize]byte, fn func(seq uint64) bool) error {
	const step = 256 << 10
	var buffer []byte
	for offset := ix.tags.First(); offset < ix.tags.Len(); offset += step {
		size := int(min(step, ix.tags.Len()-offset))
		buffer = slices.Grow(buffer[:0], size)[:size]
		if err := ix.tags.ReadAt(buffer, offset); err != nil {
			return err
		}
		for at := 0; ; at++ {
			i := bytes.Index(buffer[at:], tag[:])
			if i < 0 {
				break
			}
			if at += i; at%TagSize == 0 && !fn((offset+uint64(at))/TagSize) {
				return nil
			}
		}
	}
	return nil
}
