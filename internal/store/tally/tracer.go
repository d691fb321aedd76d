package tally

import (
	"encoding/binary"
	"hash/maphash"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/index"
	"tallowreach.example/echomem/internal/lineage"
	"tallowreach.example/echomem/internal/similar"
	"tallowreach.example/echomem/internal/store/seqset"
)

// Tracer says what the index keeps for whom, so that the room of dropped claims can be taken back.
// One serves one Reclaim, during which nothing is dropped.
type Tracer struct {
	// These sets of findings spare a look at each one's head. The outliving live though their first claim has gone. The thinned
	// are those that have lost a claim, and the loose those of them whose Floor is above every dropped claim.
	outliving, thinned, loose seqset.Set
	surveyed                  bool
}

func (t *Tracer) survey(ix *Index) (err error) {
	if !t.surveyed {
		err = ix.eachHead(0, ix.held.Whole, func(finding uint64, h *Head) bool {
			if !h.Thinned() || ix.held.WasDropped(h.Representative) {
				return true
			}
			t.thinned.Add(finding)
			if h.Representative != finding {
				t.outliving.Add(finding)
			}
			if h.Floor >= ix.held.Whole {
				t.loose.Add(finding)
			}
			return true
		})
	}
	t.surveyed = err == nil
	return err
}

// Sifter returns what tells the dead part of a table, or nil if it has none or cannot judge. Besides whole entries, that is
// the dropped among the many findings of a catalogue's block, and among the many claims of a page's posting.
func (t *Tracer) Sifter(p Pinned, table string) index.Sifter {
	ix := Read(p)
	if t.survey(&ix) != nil {
		return nil
	}
	dead := func(finding uint64) bool { return ix.held.WasDropped(finding) && !t.outliving.Contains(finding) }
	var rest []byte
	switch table {
	case "findings":
		return index.Unless(func(_, value []byte) bool { return dead(findingIn(value)) })
	case "heads", "runs", "folds":
		return index.Unless(func(key, _ []byte) bool { return dead(seqOfKey(key)) })
	case "subjects":
		return index.Unless(func(key, _ []byte) bool { return dead(findingOfSubjectKey(key)) })
	case "births":
		return index.Unless(func(key, _ []byte) bool { return dead(parseSortKey(key).Finding) })
	case "cards":
		return index.Unless(func(key, _ []byte) bool {
			finding, step := parseCoveringEntryKey(key)
			return ix.held.WasDropped(finding) || step != ofBystander && ix.held.WasDropped(step)
		})
	case "steplists":
		return index.Unless(func(key, _ []byte) bool {
			finding, list, step := parseStepListKey(key)
			if list == ListOfStart {
				return dead(finding)
			}
			return ix.held.WasDropped(step.Seq)
		})
	case "links":
		return index.Unless(func(key, _ []byte) bool { return ix.deadLinkEntry(key, dead) })
	case "catalogue":
		return catalogueSifter(ix.codec, dead)
	case similar.Table.Name:
		return similar.Sifter(dead)
	case "filters":
		return index.Unless(ix.mostlyDropped)
	case "postings":
		living, err := ix.livingBlocks(dead)
		if err != nil {
			return nil
		}
		return func(key, value []byte) (_ []byte, lives bool) {
			kind, number, seq := parsePostingKey(key)
			switch kind {
			case listOfMarks, listOfConclusions, listOfRetractions, listOfTags, listOfAbout:
				return value, !ix.held.WasDropped(seq)
			case listOfSortKeyMoves:
				return value, !dead(number)
			case listOfSigners:
				rest, lives = appendPlaces(rest[:0], seq, value, ix.held.WasDropped)
				return rest, lives
			case listOfCitations:
				rest = appendCitations(rest[:0], seq, value, ix.held.WasDropped)
				return rest, len(rest) > 0
			case listOfFirstLevel:
				return value, slices.ContainsFunc(findingsAfter(nil, seq, value), func(finding uint64) bool { return !dead(finding) })
			case listOfBlocks, listOfVerdict:
				return value, !ix.held.WasDropped(seq) || !ix.Closed(seq) || living.mayHave(listedBlock{kind, number, seq})
			}
			return value, !dead(seq)
		}
	}
	return nil
}

// catalogueSifter takes the dead findings out of each block. It leaves a malformed one for a reader to find.
func catalogueSifter(c codec, dead func(finding uint64) bool) index.Sifter {
	var room BlockRoom
	var rest Block
	return func(key, value []byte) ([]byte, bool) {
		b, err := parseStored(seqOfKey(key), value)
		lost := false
		for finding := range b.verdicts {
			lost = lost || dead(finding)
		}
		if err != nil || !lost || b.expand(c, &room) != nil {
			return value, true
		}
		rest = Block{b.first, b.first, rest.entries[:0], rest.subjects[:0]}
		b.Each(func(finding uint64, verdict uint32, folded []byte) {
			if !dead(finding) {
				rest.add(finding, verdict, folded)
			}
		})
		room.stored = rest.appendStored(c, room.stored[:0])
		return room.stored, !rest.empty()
	}
}

// appendPlaces appends a page's posting without some of its claims, and reports whether any is left.
func appendPlaces(b []byte, page uint64, value []byte, without func(seq uint64) bool) (_ []byte, left bool) {
	var places []byte
	var signer uint32
	end := func() {
		b, places, signer = append(appendNumbers(b, uint64(len(places))), places...), places[:0], signer+1
	}
	for by, seq := range placesIn(page, value) {
		if !without(seq) {
			for signer < by {
				end()
			}
			places, left = binary.BigEndian.AppendUint16(places, uint16(seq-page)), true
		}
	}
	end()
	return b, left
}

// listedBlock is a posting of listOfBlocks or listOfVerdict.
type listedBlock struct {
	kind          listKind
	number, block uint64
}

// blockFilter is a set of them with one hashed bit for each. What it wrongly has differs from one filter to the next.
type blockFilter struct {
	seed maphash.Seed
	bits []byte
}

func (f blockFilter) bit(b listedBlock) (at *byte, mask byte) {
	hash := maphash.Comparable(f.seed, b)
	return &f.bits[hash/8%uint64(len(f.bits))], 1 << (hash % 8)
}

func (f blockFilter) add(b listedBlock)          { at, mask := f.bit(b); *at |= mask }
func (f blockFilter) mayHave(b listedBlock) bool { at, mask := f.bit(b); return *at&mask != 0 }

// livingBlocks returns the postings that lead to a living finding, among the closed blocks that may have lost some. The
// postings are in order of verdict, so looking each up would read the catalogue at random, and many times over.
func (ix *Index) livingBlocks(dead func(finding uint64) bool) (blockFilter, error) {
	f := blockFilter{maphash.MakeSeed(), make([]byte, mostBlock+ix.held.HeldBefore(ix.held.Whole)/2)}
	return f, ix.catalogue.Scan(nil, seqKey(nil, ix.held.Whole), func(key, value []byte) bool {
		block, lives := seqOfKey(key), false
		b, _ := parseStored(block, value) // a malformed one lists nothing
		for finding, verdict := range b.verdicts {
			if !dead(finding) {
				f.add(listedBlock{listOfVerdict, uint64(verdict), block})
				lives = true
			}
		}
		if lives {
			f.add(listedBlock{listOfBlocks, 0, block})
		}
		return true
	})
}

// Extents names the notes and lineage records that a claim wrote or refers to.
func (t *Tracer) Extents(p Pinned, seq uint64, keep func(column string, offset, size uint64)) error {
	ix := Read(p)
	r, err := ix.Row(seq)
	if err != nil {
		return err
	}
	if r.note != 0 {
		_, size, err := ix.readParents(nil, &r)
		keep("notes", r.note.offset(), uint64(size))
		if err != nil {
			return err
		}
	}
	if r.Kind == claim.Observe && r.hasRun {
		run, err := ix.RunOf(&r)
		if err != nil {
			return err
		}
		text, err := ix.Run(run, new(RunText))
		keep("notes", uint64(run)-1, uint64(1+len(text)))
		if err != nil {
			return err
		}
	}
	if r.MayHaveKey() {
		s, err := ix.StepOf(&r)
		if err != nil {
			return err
		}
		for _, ref := range []DigestRef{s.ReportRef, s.KeyRef} {
			if ref != 0 {
				keep("notes", noteRef(ref).offset(), uint64(1+len(claim.Digest{})))
			}
		}
	}
	records := make([]uint64, 0, 4)
	if r.Kind == claim.Derive {
		records = append(records, r.Origins.Ref, uint64(r.Anchor))
	}
	if summed, err := t.keepsSum(&ix, &r); err != nil {
		return err
	} else if summed {
		s, err := ix.StepOf(&r)
		// A set's bases are kept for an ancestor or an earlier step, but for the copies with which a thinned finding goes on.
		for _, set := range []lineage.Origins{s.Own, s.Cited} {
			if !t.thinned.Contains(r.Finding) {
				records = append(records, set.Ref)
			} else if err == nil {
				records, err = ix.Graph.AppendRecords(records, set)
			}
		}
		if err != nil {
			return err
		}
	}
	for _, ref := range records {
		offset, size, err := ix.Graph.Extent(ref)
		if err != nil {
			return err
		}
		keep("lineage", offset, size)
	}
	return nil
}

// keepsSum reports whether a claim is a step whose sum has sets of its own, and may still be read.
func (t *Tracer) keepsSum(ix *Index, r *Row) (bool, error) {
	if err := t.survey(ix); err != nil || r.Role == counting.Bystander || r.Starts() || r.Seq < ix.held.Whole && t.loose.Contains(r.Finding) {
		return false, err
	} else if !t.thinned.Contains(r.Finding) {
		return true, nil
	}
	h, err := ix.Head(r.Finding)
	return r.Seq >= h.Floor, err
}
