package tally

import (
	"cmp"
	"context"
	"slices"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"tallowreach.example/echomem/internal/index"
	"tallowreach.example/echomem/internal/lineage"
)

// A finding that loses all its claims needs no repair: it is dead once its Speaker
// is dropped. One that loses only some is thinned. Its head gets a Speaker that
// stays, and each run of survivors gets a mark at its end, since no link leads there
// any more. Its sums no longer tell its numbers, so readers go over its claims.
//
// Thinning changes no answer. So it is done beforehand, a little at a time, and the
// writer is held for the drop itself only as long as the latest claims take.

// DropPlan is the repairs that dropping some claims needs.
type DropPlan struct {
	doomed *roaring64.Bitmap
	claims uint64 // when it was made
	marks  []mark
	thin   []thinning
	dead   *roaring64.Bitmap // findings
}

// DropMark is the claims and withdrawals that the choice of a drop may have heeded.
// How a thinned finding stood before those can no longer be told.
type DropMark struct{ Claims, Withdrawals uint64 }

type mark struct{ finding, seq uint64 }

type thinning struct{ finding, speaker uint64 }

// PlanDrop works out the repairs, in time linear in the doomed. They must include every
// held claim that cites one of them, and no retraction that withdraws anything.
func (ix *Index) PlanDrop(ctx context.Context, doomed *roaring64.Bitmap) (*DropPlan, error) {
	p := &DropPlan{doomed: doomed.Clone(), claims: ix.Claims(), dead: roaring64.New()}
	touched, marked := roaring64.New(), roaring64.New()
	stays := func(seq uint64) bool { return !doomed.Contains(seq) && !ix.held.WasDropped(seq) }
	if doomed.IsEmpty() {
		return p, nil
	}
	err := ix.EachRow(doomed.Minimum(), doomed.Maximum()+1, func(r *Row) bool {
		if !doomed.Contains(r.Seq) {
			return true
		}
		if touched.Add(r.Finding); !r.Starts() && stays(r.link) {
			p.marks = append(p.marks, mark{r.Finding, r.link})
			marked.Add(r.Finding)
		}
		return true
	})
	if err != nil {
		return nil, err
	}
	// A finding without a head has one claim.
	p.dead = touched
	listErr := ix.eachHead(touched.Minimum(), touched.Maximum()+1, func(finding uint64, h *Head) bool {
		if !touched.Contains(finding) {
			return true
		}
		speaker, lives := h.Speaker, stays(h.Speaker)
		if !lives && (h.Thinned() || stays(h.Last) || marked.Contains(finding)) {
			speaker, lives, err = ix.speaker(finding, doomed)
		}
		if lives {
			p.thin = append(p.thin, thinning{finding, speaker})
			p.dead.Remove(finding)
		}
		err = cmp.Or(err, ctx.Err())
		return err == nil
	})
	return p, cmp.Or(err, listErr)
}

// eachHead calls fn for the findings of [from, to) that have had several claims, until it returns false.
func (ix *Index) eachHead(from, to uint64, fn func(finding uint64, h *Head) bool) (err error) {
	var h Head
	scanErr := ix.heads.Scan(seqKey(nil, from), seqKey(nil, to), func(key, value []byte) bool {
		if len(key) != 8 { // a base
			return true
		}
		h, err = parseHead(seqOfKey(key), value, true)
		return err == nil && fn(seqOfKey(key), &h)
	})
	return cmp.Or(err, scanErr)
}

// speaker returns a finding's first observation or derivation that is not doomed.
func (ix *Index) speaker(finding uint64, doomed *roaring64.Bitmap) (seq uint64, found bool, err error) {
	err = ix.EachInFinding(finding, 0, func(r *Row) bool {
		seq, found = r.Seq, r.States() && !doomed.Contains(r.Seq)
		return !found
	})
	return seq, found, err
}

// Thin makes up to so many of a plan's repairs, and reports whether that was the last of them.
func (w *Writer) Thin(p *DropPlan, most int) (done bool, err error) {
	w.look()
	for ; most > 0 && len(p.marks) > 0; most, p.marks = most-1, p.marks[1:] {
		w.post(listOfMarks, p.marks[0].finding, p.marks[0].seq, nil)
	}
	for ; most > 0 && len(p.thin) > 0 && err == nil; most, p.thin = most-1, p.thin[1:] {
		err = w.thin(p.thin[0])
	}
	return len(p.marks)+len(p.thin) == 0, err
}

// thin cuts a finding loose from its steps so far. The sets of its sum may lie in the
// records of dropped claims, so it keeps copies, from which the next step follows.
func (w *Writer) thin(t thinning) error {
	h, err := w.Head(t.finding)
	if err != nil {
		return err
	}
	if h.LastStep >= h.Floor {
		last, err := w.Step(h.LastStep)
		if err != nil {
			return err
		}
		own, errOwn := w.Graph.Members(last.Own)
		cited, errCited := w.Graph.Members(last.Cited)
		if err := cmp.Or(errOwn, errCited); err != nil {
			return err
		}
		w.heads.Put(baseKey(t.finding), appendSet(appendSet(nil, own), cited))
	}
	h.Speaker, h.Floor = t.speaker, w.Claims()
	w.putHead(t.finding, &h, &index.Hint{})
	return nil
}

func baseKey(finding uint64) []byte { return append(seqKey(nil, finding), 0) }

func appendSet(b []byte, set lineage.Set) []byte {
	b = appendNumbers(b, uint64(set.Len()))
	for enrolment := range set.All() {
		b = appendNumbers(b, uint64(enrolment))
	}
	return b
}

// lastStep returns the step from which a finding's next one follows.
func (w *Writer) lastStep(finding uint64, h *Head) (s Step, err error) {
	if h.LastStep >= h.Floor {
		return w.Step(h.LastStep)
	}
	b, _, err := w.heads.Get(baseKey(finding), nil)
	s.Seq, s.Steps = h.LastStep, 1
	for _, origins := range []*lineage.Origins{&s.Own, &s.Cited} {
		var set lineage.Set
		var n, enrolment [1]uint64
		if err == nil {
			b, err = readNumbers(b, n[:])
		}
		for ; n[0] > 0 && err == nil; n[0]-- {
			b, err = readNumbers(b, enrolment[:])
			set.Add(uint32(enrolment[0]))
		}
		*origins = w.Graph.Keep(set)
	}
	return s, err
}

// Drop makes the last repairs, in the turn in which the ledger drops the doomed.
// They are those of the plan, less any that were spared since.
func (w *Writer) Drop(p *DropPlan, doomed *roaring64.Bitmap) (err error) {
	w.look()
	var joined []uint64
	for i := roaring64.AndNot(p.doomed, doomed).Iterator(); i.HasNext(); {
		r, err := w.Row(i.Next())
		if err != nil {
			return err
		}
		w.post(listOfMarks, r.Finding, r.Seq, nil)
		joined = append(joined, r.Finding)
	}
	err = w.EachRow(p.claims, w.Claims(), func(r *Row) bool { joined = append(joined, r.Finding); return true })
	for _, finding := range joined {
		if err == nil && p.dead.CheckedRemove(finding) {
			t := thinning{finding: finding}
			if t.speaker, _, err = w.speaker(finding, doomed); err == nil {
				err = w.thin(t)
			}
		}
	}
	w.findingCount, w.lastDrop = w.findingCount-p.dead.GetCardinality(), DropMark{p.claims, w.signers.Census.Heeded()}
	return err
}

// Weeded is a block of the catalogue without its dead findings.
type Weeded struct {
	block   uint64
	entries Block
}

// Weed returns up to so many blocks that still list a plan's dead findings beside
// living ones, once it is carried out. Blocks of the dead alone are left to be swept.
func (ix *Index) Weed(p *DropPlan, most int) (weeded []Weeded, done bool, err error) {
	for ; most > 0 && !p.dead.IsEmpty() && err == nil; most-- {
		finding, w := p.dead.Maximum(), Weeded{}
		var b Block
		listErr := ix.EachBlock(finding, func(block uint64) bool {
			w.block = block
			b, err = ix.Block(block, nil)
			return false
		})
		for l := range b.All {
			if !p.dead.Contains(l.Finding()) && ix.lives(l.Finding(), &err) {
				w.entries = append(w.entries, l...)
			}
		}
		if p.dead.RemoveRange(w.block, finding+1); len(w.entries) > 0 && ix.Closed(w.block) {
			weeded = append(weeded, w)
		}
		err = cmp.Or(err, listErr)
	}
	return slices.Clip(weeded), p.dead.IsEmpty(), err
}

// Replace stores weeded blocks.
func (w *Writer) Replace(weeded []Weeded) {
	for _, b := range weeded {
		w.catalogue.Put(seqKey(nil, b.block), b.entries)
	}
}
