package tally

import (
	"cmp"
	"context"
	"math"
	"slices"

	"tallowreach.example/echomem/internal/index"
	"tallowreach.example/echomem/internal/lineage"
	"tallowreach.example/echomem/internal/store/seqset"
)

// A finding that loses all its claims needs no repair: it is dead once its Representative
// is dropped. One that loses only some is thinned. Its head gets a Representative that
// stays, and each run of survivors gets a mark at its end, since no link leads there
// any more. Its sums no longer tell its numbers, so readers go over its claims.
//
// Thinning changes no answer. So it is done beforehand, a little at a time, and the
// writer is held for the drop itself only as long as the latest claims take, and the findings that lose their eldest.

// DropPlan is what dropping some claims needs of the tally.
type DropPlan struct {
	followed uint64      // the claims that it allows for
	dead     *seqset.Set // findings
	doomed   *seqset.Set // claims; its owner may take some out
	raised   []uint64    // the thinned findings whose Eldest was doomed
	// The repairs that have been found and not yet made.
	marks []mark
	thin  []thinning
}

// repairsInBatch bounds a plan's memory.
const repairsInBatch = 64 << 10

type mark struct{ finding, seq uint64 }

type thinning struct{ finding, representative uint64 }

// PlanDrop works out the repairs, and has them made a batch at a time. The doomed must include every
// held claim that cites one of them, and no retraction that withdraws anything.
func (ix *Index) PlanDrop(ctx context.Context, doomed *seqset.Set, repair func(*DropPlan) error) (_ *DropPlan, err error) {
	p := &DropPlan{followed: ix.Claims(), dead: new(seqset.Set), doomed: doomed}
	if doomed.Len() == 0 {
		return p, nil
	}
	flush := func() error {
		// Their heads are read in this order.
		slices.SortFunc(p.thin, func(a, b thinning) int { return cmp.Compare(a.finding, b.finding) })
		return repair(p)
	}
	goOn := func(seq uint64) bool {
		if len(p.marks)+len(p.thin) == repairsInBatch {
			err = flush()
		} else if seq%looksAtContext == 0 {
			err = ctx.Err()
		}
		return err == nil
	}
	scanErr := ix.EachRowIn(doomed, func(r *Row) bool {
		p.dead.Add(r.Finding)
		if !r.Starts() && !doomed.Contains(r.link) && !ix.held.WasDropped(r.link) {
			p.marks = append(p.marks, mark{r.Finding, r.link})
		}
		return goOn(r.Seq)
	})
	if err != nil || scanErr != nil {
		return nil, cmp.Or(err, scanErr)
	}
	// Of the findings that lose a claim, those live in which an observation or a derivation stays.
	var r Row
	scanErr = ix.scanRowsBy(sweptAtOnce, sweptAtOnce, p.dead.Min(), p.followed, func(seq uint64, b *rawRow) bool {
		if p.dead.Contains(b.finding(seq)) && !doomed.Contains(seq) {
			b.decode(seq, &r)
			if r.States() {
				p.thin = append(p.thin, thinning{r.Finding, seq})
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

// FollowDrop adds to a plan the repairs for some claims that have been spared, and for those that have come since it last looked.
func (ix *Index) FollowDrop(p *DropPlan, spared []uint64) error {
	stays := func(r *Row) bool {
		if r.States() && p.dead.Remove(r.Finding) {
			p.thin = append(p.thin, thinning{r.Finding, r.Seq})
		}
		return true
	}
	for _, seq := range spared {
		r, err := ix.Row(seq)
		if err != nil {
			return err
		}
		p.marks = append(p.marks, mark{r.Finding, seq})
		stays(&r)
	}
	from := p.followed
	p.followed = ix.Claims()
	return ix.EachRow(from, p.followed, stays)
}

// Repaired reports whether all the repairs that have been found are made.
func (p *DropPlan) Repaired() bool { return len(p.marks)+len(p.thin) == 0 }

// looksAtContext is how many seqs a long scan passes between looks at its context.
const looksAtContext = 1024

// eachHead calls fn for the findings of [from, to) that have had several claims, until it returns false.
func (ix *Index) eachHead(from, to uint64, fn func(finding uint64, h *Head) bool) (err error) {
	var h Head
	scanErr := ix.heads.Scan(seqKey(nil, from), seqKey(nil, to), func(key, value []byte) bool {
		if len(key) != 8 { // a base
			return true
		}
		h, err = ix.parseHead(seqOfKey(key), value, true)
		return err == nil && fn(seqOfKey(key), &h)
	})
	return cmp.Or(err, scanErr)
}

// Repair makes up to so many of a plan's repairs.
func (w *Writer) Repair(p *DropPlan, most int) (err error) {
	w.Look()
	for ; most > 0 && len(p.marks) > 0; most, p.marks = most-1, p.marks[1:] {
		w.post(listOfMarks, p.marks[0].finding, p.marks[0].seq, nil)
	}
	for ; most > 0 && len(p.thin) > 0 && err == nil; most, p.thin = most-1, p.thin[1:] {
		err = w.thin(p, p.thin[0])
	}
	return err
}

// thin cuts a finding loose from its steps so far. The sets of its sum may lie in the
// records of dropped claims, so it keeps copies, from which the next step follows. Nor can that step compare its method with the last one's.
func (w *Writer) thin(p *DropPlan, t thinning) error {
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
		if err := cmp.Or(errOwn, errCited, w.enterMethod(t.finding, &h, last.Method)); err != nil {
			return err
		}
		w.heads.Put(baseKey(t.finding), appendSet(appendSet(nil, own), cited))
	}
	if !h.Thinned() {
		first, err := w.Row(t.finding)
		if err != nil {
			return err
		}
		h.Topic = Topic(first.link)
		w.voidCoveringEntries(t.finding, &h)
	}
	if h.LastStep != t.finding && p.doomed.Contains(h.Eldest.Seq) {
		p.raised = append(p.raised, t.finding)
	}
	h.Representative, h.Floor = t.representative, w.Claims()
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

// Drop makes the last repairs, in the turn in which the ledger drops the doomed. The plan must be up to date.
func (w *Writer) Drop(p *DropPlan) error {
	err := w.Repair(p, math.MaxInt)
	for i := 0; i < len(p.raised) && err == nil; i++ {
		err = w.raiseSortKey(p.raised[i], p.doomed)
	}
	w.findingCount -= p.dead.Len()
	return err
}
