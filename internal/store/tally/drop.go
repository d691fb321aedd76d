package tally

import (
	"cmp"
	"context"
	"slices"

	"tallowreach.example/echomem/internal/index"
	"tallowreach.example/echomem/internal/lineage"
	"tallowreach.example/echomem/internal/store/seqset"
)

// A finding that loses all its claims needs no repair: it is dead once its Speaker
// is dropped. One that loses only some is thinned. Its head gets a Speaker that
// stays, and each run of survivors gets a mark at its end, since no link leads there
// any more. Its sums no longer tell its numbers, so readers go over its claims.
//
// Thinning changes no answer. So it is done beforehand, a little at a time, and the
// writer is held for the drop itself only as long as the latest claims take.

// DropPlan is what is left to do once the Repairs for dropping some claims are made.
type DropPlan struct {
	doomed *seqset.Set
	claims uint64      // when it was made
	dead   *seqset.Set // findings
}

// DropMark is the claims and withdrawals that the choice of a drop may have heeded.
// How a thinned finding stood before those can no longer be told.
type DropMark struct{ Claims, Withdrawals uint64 }

// Repairs is a batch of those that can be made beforehand.
type Repairs struct {
	marks []mark
	thin  []thinning
}

// repairsInBatch bounds a plan's memory.
const repairsInBatch = 64 << 10

type mark struct{ finding, seq uint64 }

type thinning struct{ finding, speaker uint64 }

// PlanDrop works out the repairs, and has them made a batch at a time. The doomed must include every
// held claim that cites one of them, and no retraction that withdraws anything.
func (ix *Index) PlanDrop(ctx context.Context, doomed *seqset.Set, repair func(*Repairs) error) (_ *DropPlan, err error) {
	p := &DropPlan{doomed: doomed.Clone(), claims: ix.Claims(), dead: new(seqset.Set)}
	if doomed.Len() == 0 {
		return p, nil
	}
	var batch Repairs
	flush := func() error {
		// Their heads are read in this order.
		slices.SortFunc(batch.thin, func(a, b thinning) int { return cmp.Compare(a.finding, b.finding) })
		defer func(was Repairs) { batch = Repairs{was.marks[:0], was.thin[:0]} }(batch)
		return repair(&batch)
	}
	goOn := func(seq uint64) bool {
		if len(batch.marks)+len(batch.thin) == repairsInBatch {
			err = flush()
		} else if seq%looksAtContext == 0 {
			err = ctx.Err()
		}
		return err == nil
	}
	scanErr := ix.EachRowIn(doomed, func(r *Row) bool {
		if p.dead.Add(r.Finding); !r.Starts() && !doomed.Contains(r.link) && !ix.held.WasDropped(r.link) {
			batch.marks = append(batch.marks, mark{r.Finding, r.link})
		}
		return goOn(r.Seq)
	})
	if err != nil || scanErr != nil {
		return nil, cmp.Or(err, scanErr)
	}
	// Of the findings that lose a claim, those live in which an observation or a derivation stays.
	var r Row
	scanErr = ix.scanRows(p.dead.Min(), p.claims, func(seq uint64, b *rawRow) bool {
		if p.dead.Contains(b.field(atFinding)) && !doomed.Contains(seq) {
			if b.decode(seq, &r); r.States() {
				batch.thin = append(batch.thin, thinning{r.Finding, seq})
				p.dead.Remove(r.Finding)
			}
		}
		return goOn(seq)
	})
	if err != nil || scanErr != nil {
		return nil, cmp.Or(err, scanErr)
	}
	return p, flush()
}

// looksAtContext is how many seqs a long scan passes between looks at its context.
const looksAtContext = 1024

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
func (ix *Index) speaker(finding uint64, doomed *seqset.Set) (seq uint64, found bool, err error) {
	err = ix.EachInFinding(finding, 0, func(r *Row) bool {
		seq, found = r.Seq, r.States() && !doomed.Contains(r.Seq)
		return !found
	})
	return seq, found, err
}

// Thin makes up to so many of a batch's repairs, and reports whether that was the last of them.
func (w *Writer) Thin(p *Repairs, most int) (done bool, err error) {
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
	if !h.needsBase(t.finding) && h.LastStep != t.finding {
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

// needsBase reports whether the finding's last step may no longer be read. One that has no other step lives by its first, whose sets are its own.
func (h *Head) needsBase(finding uint64) bool { return h.LastStep < h.Floor && h.LastStep != finding }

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
	if !h.needsBase(finding) {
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
func (w *Writer) Drop(p *DropPlan, doomed *seqset.Set) (err error) {
	w.look()
	var joined []uint64
	p.doomed.Subtract(doomed)
	for spared := range p.doomed.From(0) {
		r, err := w.Row(spared)
		if err != nil {
			return err
		}
		w.post(listOfMarks, r.Finding, r.Seq, nil)
		joined = append(joined, r.Finding)
	}
	err = w.EachRow(p.claims, w.Claims(), func(r *Row) bool { joined = append(joined, r.Finding); return true })
	for _, finding := range joined {
		if err == nil && p.dead.Remove(finding) {
			t := thinning{finding: finding}
			if t.speaker, _, err = w.speaker(finding, doomed); err == nil {
				err = w.thin(t)
			}
		}
	}
	w.findingCount, w.lastDrop = w.findingCount-p.dead.Len(), DropMark{p.claims, w.signers.Census.Heeded()}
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
	buffer := make([]byte, MostBlock)
	for ; most > 0 && p.dead.Len() > 0 && err == nil; most-- {
		finding, w := p.dead.Max(), Weeded{}
		var b Block
		listErr := ix.EachBlock(finding, func(block uint64) bool {
			w.block = block
			b, err = ix.Block(block, buffer)
			return false
		})
		w.entries = make(Block, 0, len(b))
		for l := range b.All {
			if !p.dead.Contains(l.Finding()) && ix.lives(l.Finding(), &err) {
				w.entries = append(w.entries, l...)
			}
		}
		for dead, ok := p.dead.Next(w.block); ok; dead, ok = p.dead.Next(dead) {
			p.dead.Remove(dead)
		}
		if len(w.entries) > 0 && ix.Closed(w.block) {
			weeded = append(weeded, w)
		}
		err = cmp.Or(err, listErr)
	}
	return slices.Clip(weeded), p.dead.Len() == 0, err
}

// Replace stores weeded blocks.
func (w *Writer) Replace(weeded []Weeded) {
	for _, b := range weeded {
		w.catalogue.Put(seqKey(nil, b.block), b.entries)
	}
}
