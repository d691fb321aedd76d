package tally

import (
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/index"
	"tallowreach.example/echomem/internal/lineage"
	"tallowreach.example/echomem/internal/similar"
)

// Ahead does the reading for some entries that need not wait for the writer. Its memory is used again.
//
// What a claim needs is a chain of cache misses or disk reads: a parent's row, its finding's
// head, that finding's last step, its sets. So each link is taken for all the entries
// together, and asks for the memory of the next.
type Ahead struct {
	readings []reading
	parents  []Row
	steps    []Step
	filings  []byte
	terms    []similar.Term
	sets     lineage.Shelf
	buffer   []byte
}

// reading is what was read for one entry. The store may have changed since, so Apply
// uses a part only if it is of the claim or the finding that Apply has come to.
type reading struct {
	parents   []Row       // one that has not been read has no Kind
	inherited Inheritance // a relay's parent's, if that has been read
	finding   index.Hint
	// joins is the key of the finding that head is a hint for, if hasHead.
	joins   [8]byte
	hasHead bool
	head    index.Hint
	last    *Step
	filing  filing         // if it may start a finding
	terms   []similar.Term // likewise
	sets    *lineage.Shelf
}

// leastLooked is the fewest entries whose misses overlap enough to pay for the passes.
const leastLooked = 4

// Look prepares verified entries for Apply, from any earlier snapshot of the store. Their
// Seq is not set yet, and a parent that is not accepted at that snapshot is ledger.Unknown.
func (a *Ahead) Look(p Pinned, entries []*Entry) error {
	if len(entries) < leastLooked {
		return nil
	}
	ix := new(Read(p))
	a.start(ix, entries)
	err := ix.findings.Look(len(entries), func(i int) ([]byte, *index.Hint) {
		if e := entries[i]; e.states() {
			return e.finding[:], &e.read.finding
		}
		return nil, nil
	})
	for i := 0; i < len(entries) && err == nil; i++ {
		err = a.place(ix, entries[i])
	}
	if err == nil {
		err = ix.heads.Look(len(entries), func(i int) ([]byte, *index.Hint) {
			if r := &a.readings[i]; r.hasHead {
				return r.joins[:], &r.head
			}
			return nil, nil
		})
	}
	for i := 0; i < len(entries) && err == nil; i++ {
		err = a.follow(ix, entries[i])
	}
	if err == nil {
		err = a.readSteps(ix)
	}
	if err != nil {
		return err
	}
	return ix.Graph.Shelve(&a.sets)
}

// start gives each entry an empty reading.
func (a *Ahead) start(ix *Index, entries []*Entry) {
	parents := 0
	for _, e := range entries {
		for _, seq := range e.Parents {
			if seq < ix.Claims() {
				ix.rows.Prefetch(seq * rowSize)
			}
		}
		parents += len(e.Parents)
	}
	a.readings, a.parents = slices.Grow(a.readings[:0], len(entries))[:len(entries)], slices.Grow(a.parents[:0], parents)[:parents]
	a.steps, a.filings = slices.Grow(a.steps[:0], len(entries)), a.filings[:0]
	a.terms = a.terms[:0]
	a.sets.Clear()
	clear(a.readings)
	rows := a.parents
	for i, e := range entries {
		e.read = &a.readings[i]
		e.read.parents, e.read.sets, rows = rows[:len(e.Parents)], &a.sets, rows[len(e.Parents):]
	}
}

// place reads an entry's parents, and notes the finding that it joins or prepares the one that it starts.
func (a *Ahead) place(ix *Index, e *Entry) error {
	r := e.read
	for i, seq := range e.Parents {
		parent := &r.parents[i]
		if seq >= ix.Claims() {
			parent.Kind = 0
		} else if err := ix.readRow(seq, parent); err != nil {
			return err
		} else if len(e.Parents) > 1 {
			ix.Graph.Want(parent.Origins, &a.sets)
			ix.prefetchOldest(parent)
		}
	}
	if !e.states() {
		if parent := &r.parents[0]; parent.Kind != 0 {
			r.join(parent.Finding)
			if parent.Kind == claim.Relay || parent.hasRun {
				ix.notes.Prefetch(parent.note.offset())
			}
		}
	} else if value, found, _ := r.finding.Value(); found {
		r.join(findingIn(value))
	} else {
		start := len(a.filings)
		a.filings = appendFiling(a.filings, &e.Claim)
		r.filing, start = a.filings[start:], len(a.terms)
		a.terms = appendTerms(a.terms, &e.Claim)
		r.terms = a.terms[start:]
	}
	return nil
}

func (r *reading) join(finding uint64) {
	seqKey(r.joins[:0], finding)
	r.hasHead = true
}

// follow reads what a derivation or a relay inherits, and notes the step that another claim will follow.
func (a *Ahead) follow(ix *Index, e *Entry) (err error) {
	r := e.read
	if _, err := ix.labelOf(r.parents, &a.buffer); err != nil || !r.hasHead {
		return err
	}
	if e.Claim.Kind == claim.Relay {
		r.inherited, err = ix.Inheritance(&r.parents[0])
		return err
	}
	value, found, known := r.head.Value()
	h, err := ix.parseHead(seqOfKey(r.joins[:]), value, found)
	if err == nil && known && h.LastStep >= h.Floor && !ix.held.WasDropped(h.LastStep) {
		a.steps = a.steps[:len(a.steps)+1]
		r.last = &a.steps[len(a.steps)-1]
		r.last.Seq = h.LastStep
		ix.rows.Prefetch(h.LastStep * rowSize)
	}
	return err
}

func (a *Ahead) readSteps(ix *Index) (err error) {
	var rows [32]Row
	for steps := range slices.Chunk(a.steps, len(rows)) {
		for i := range steps {
			if err := ix.readRow(steps[i].Seq, &rows[i]); err != nil {
				return err
			} else if rows[i].note != 0 {
				ix.notes.Prefetch(rows[i].note.offset())
			}
		}
		for i := range steps {
			if steps[i], err = ix.StepOf(&rows[i]); err != nil {
				return err
			}
			ix.Graph.Want(steps[i].Cited, &a.sets)
			if steps[i].Own != steps[i].Cited {
				ix.Graph.Want(steps[i].Own, &a.sets)
			}
		}
	}
	return nil
}

// empty makes the reading know nothing of an entry with so many parents.
func (r *reading) empty(parents int) *reading {
	r.parents, r.hasHead, r.finding, r.filing = slices.Grow(r.parents[:0], parents)[:parents], false, index.Hint{}, nil
	for i := range r.parents {
		r.parents[i].Kind = 0
	}
	return r
}

// headHint returns the hint for a finding's head, which may know nothing.
func (r *reading) headHint(finding uint64) *index.Hint {
	if !r.hasHead || seqOfKey(r.joins[:]) != finding {
		r.hasHead, r.head = false, index.Hint{}
	}
	return &r.head
}
