package tally

import (
	"bytes"
	"cmp"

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

// tag returns the start of a held claim's hash.
func (ix *Index) tag(seq uint64) (tag [TagSize]byte, err error) {
	err = ix.tags.ReadAt(tag[:], seq*TagSize)
	return tag, err
}

// EachTagged calls fn for the claims whose hash starts with a tag, until it returns false.
func (ix *Index) EachTagged(tag [TagSize]byte, fn func(seq uint64) bool) error {
	return ix.scan(ix.tags, TagSize, 0, ix.Claims(), tagsInRead/8, tagsInRead, func(first uint64, tags []byte) bool {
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

// Past so many of a finding's claims, each is posted under its tag.
const mostUntagged = 63

func appendTagList(key []byte, finding uint64, tag []byte) []byte {
	return append(listOfTags.appendKey(key, finding), tag[:TagSize]...)
}

// postTag is for the claim in hand, which has joined the finding whose head is h.
func (w *Writer) postTag(r *Row, h *Head) {
	hash := w.entry.ID.Hash()
	if h.Claims > mostUntagged {
		w.scratch = rising.append(appendTagList(w.scratch[:0], r.Finding, hash[:]), r.Seq)
		w.postings.Put(w.scratch, nil)
	}
}

// EachTaggedIn is EachTagged for one finding. It may give a claim twice.
func (ix *Index) EachTaggedIn(finding uint64, tag [TagSize]byte, fn func(seq uint64) bool) (err error) {
	read, more := 0, true
	walkErr := ix.EachInFinding(finding, 0, func(r *Row) bool {
		var own [TagSize]byte
		own, err = ix.tag(r.Seq)
		read, more = read+1, err == nil && (own != tag || fn(r.Seq))
		return more && read < mostUntagged
	})
	if err = cmp.Or(err, walkErr); err != nil || !more || read < mostUntagged {
		return err
	}
	return eachAfter(ix.postings, appendTagList(nil, finding, tag[:]), rising, 0, func(seq uint64, _ []byte) bool {
		return ix.held.WasDropped(seq) || fn(seq)
	})
}
