package tally

import (
	"bytes"

	"tallowreach.example/echomem/claim"
)

// TagSize is how many bytes of each claim's hash the tags column holds. People
// shorten an id to the start of its hash, by which the table of ids is not sorted.
const TagSize = 2

const tagsInRead = 64 << 10

func (w *Writer) appendTags(entries []*Entry) {
	w.scratch = w.scratch[:0]
	for _, e := range entries {
		w.scratch = append(w.scratch, e.ID[claim.IDSize-len(e.ID.Hash()):][:TagSize]...)
	}
	w.tags.Append(w.scratch)
}

// Tag returns the start of a held claim's hash.
func (ix *Index) Tag(seq uint64) (tag [TagSize]byte, err error) {
	err = ix.tags.ReadAt(tag[:], seq*TagSize)
	return tag, err
}

// EachTagged calls fn for the claims whose hash starts with a tag, until it returns false.
func (ix *Index) EachTagged(tag [TagSize]byte, fn func(seq uint64) bool) error {
	return ix.scan(ix.tags, TagSize, 0, ix.Claims(), tagsInRead, func(first uint64, tags []byte) bool {
		for at := 0; ; at++ {
			i := bytes.Index(tags[at:], tag[:])
			if i < 0 {
				return true
			}
			at += i
			if seq := first + uint64(at/TagSize); at%TagSize == 0 && !ix.held.WasDropped(seq) && !fn(seq) {
				return false
			}
		}
	})
}
