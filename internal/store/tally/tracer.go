package tally

import (
	"encoding/binary"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/seqset"
	"tallowreach.example/echomem/internal/store/standing"
)

// Tracer says what the index keeps for whom, so that the room of dropped claims can be taken back.
// One serves one Reclaim, during which nothing is dropped.
type Tracer struct {
	// These sets of findings spare a look at each one's head. The outliving live though their first claim has gone. The thinned
	// are those that have lost a claim, and the loose those of them whose Floor is above every dropped claim.
	outliving, thinned, loose seqset.Set
	surveyed                  bool
	block                     [MostBlock]byte
}

func (t *Tracer) survey(ix *Index) (err error) {
	if !t.surveyed {
		err = ix.eachHead(0, ix.held.Whole, func(finding uint64, h *Head) bool {
			if !h.Thinned() || ix.held.WasDropped(h.Speaker) {
				return true
			}
			if t.thinned.Add(finding); h.Speaker != finding {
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

// Dead returns the test for the entries of a table that no longer matter. An entry that it cannot judge stays.
func (t *Tracer) Dead(p Pinned, table string) func(key, value []byte) bool {
	ix := Read(p)
	if t.survey(&ix) != nil {
		return nil
	}
	dead := func(finding uint64) bool { return ix.held.WasDropped(finding) && !t.outliving.Contains(finding) }
	allDead := func(b Block) bool {
		for l := range b.All {
			if !dead(l.Finding()) {
				return false
			}
		}
		return true
	}
	switch table {
	case "findings":
		return func(_, value []byte) bool { return dead(findingIn(value)) }
	case "heads":
		return func(key, _ []byte) bool { return dead(seqOfKey(key)) }
	case "subjects":
		return func(key, _ []byte) bool { return dead(findingOfSubjectKey(key)) }
	case "catalogue":
		return func(key, value []byte) bool { return allDead(value) || ix.wasWeeded(seqOfKey(key), value, t.block[:]) }
	case "postings":
		return func(key, value []byte) bool {
			kind := listKind(key[0])
			seq := kind.flip(binary.BigEndian.Uint64(key[listPrefixSize:]))
			switch kind {
			case listOfMarks:
				return ix.held.WasDropped(seq)
			case listOfSigners:
				for _, seq := range placesIn(seq, value) {
					if !ix.held.WasDropped(seq) {
						return false
					}
				}
				return true
			case listOfFirstLevel:
				return !slices.ContainsFunc(findingsAfter(nil, seq, value), func(finding uint64) bool { return !dead(finding) })
			case listOfBlocks, listOfVerdict:
				return ix.held.WasDropped(seq) && ix.lacks(seq, kind, uint32(binary.BigEndian.Uint64(key[1:])), t.block[:])
			}
			return dead(seq)
		}
	}
	return nil
}

// wasWeeded reports whether a shorter block has taken the place of one. All weeding must be committed.
func (ix *Index) wasWeeded(block uint64, entries Block, buffer []byte) bool {
	now, err := ix.Block(block, buffer)
	return err == nil && ix.Closed(block) && len(now) > 0 && len(now) < len(entries)
}

// lacks reports whether a block has no living finding or, for listOfVerdict, none with a verdict.
func (ix *Index) lacks(block uint64, kind listKind, verdict uint32, buffer []byte) bool {
	b, err := ix.Block(block, buffer)
	for l := range b.All {
		if (kind == listOfBlocks || l.verdict() == verdict) && ix.lives(l.Finding(), &err) {
			return false
		}
	}
	return err == nil && ix.Closed(block)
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
		if keep("notes", r.note.offset(), uint64(size)); err != nil {
			return err
		}
	}
	if r.Kind == claim.Observe && r.hasRun {
		run, err := ix.runOf(&r)
		if err != nil {
			return err
		}
		text, err := ix.Run(run, new(RunText))
		if keep("notes", uint64(run)-1, uint64(1+len(text))); err != nil {
			return err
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
		if records = append(records, s.Own.Ref, s.Cited.Ref); err != nil {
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
	if err := t.survey(ix); err != nil || r.Role == standing.Bystander || r.Starts() || r.Seq < ix.held.Whole && t.loose.Contains(r.Finding) {
		return false, err
	} else if !t.thinned.Contains(r.Finding) {
		return true, nil
	}
	h, err := ix.Head(r.Finding)
	return r.Seq >= h.Floor, err
}
