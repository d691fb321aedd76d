package query

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/lineage"
	"tallowreach.example/echomem/internal/store/seqset"
	"tallowreach.example/echomem/internal/store/tally"
)

// The step cache of a large finding is folded: it omits the observations that make no difference to the numbers, as counting.Fold
// picks them. Ten million runs of one crash by five agents then take a few thousand claims of memory.
//
// A new step is appended as in any step cache, unless it may bear on an omitted claim. Then the cache is folded again, which
// costs as much as it holds. If an origin has retracted, or has lost one of its extremes, all its steps are read again too.

// fold is what a folded step cache knows of the steps that it omits. It serves the readers of the same records, at any seq from one on.
type fold struct {
	from, next  uint64 // it has every step of [from, next)
	signerTable counting.SignerTable
	edition     uint64

	extremes counting.Extremes
	guards   []uint64
	// omitted counts the steps of each enrolment that it lacks. entangled has their origins, and those with a claim in the group of an extreme.
	omitted   map[uint32]int
	entangled lineage.Set
	ownPieces ownPieces
	resolves  []counting.Claim // with their retractions. While it omits any step, no more can be appended.

	kept      int   // the claims that it had at first
	unsaved   int   // the steps that it and those before it have read since one was saved
	namesDone int   // no omitted step has one of the first so many names
	walks     walks // finds the names beneath new conclusions
}

// folds is the folded step caches of one finding, in order of from. There are several, since a watch may be far behind other readers.
type folds []*StepCache

const mostFolds = 6

// at returns a step cache for the steps below a seq.
func (f *folds) at(v *View, parts []*Stage, end uint64, signerTable *counting.SignerTable) (*StepCache, error) {
	var base *StepCache
	for _, d := range *f {
		if d.fold.from > end || d.fold.edition > v.Tally.Edition {
			continue
		}
		if base == nil || d.fold.serves(v, signerTable) || !base.fold.serves(v, signerTable) {
			base = d
		}
	}
	if base != nil && base.fold.serves(v, signerTable) {
		if err := base.follow(v, parts, end, signerTable); !errors.Is(err, errMustFold) {
			return base, err
		}
	}
	d, err := v.foldFrom(base, parts, end, signerTable, nil)
	if err == nil && v.hasRecordsOf(signerTable) {
		f.add(d, base)
	}
	return d, err
}

// add takes a new one, and if need be forgets the one that lies nearest after another.
func (f *folds) add(d, base *StepCache) {
	all := append(*f, d)
	slices.SortStableFunc(all, func(a, b *StepCache) int { return cmp.Compare(a.fold.from, b.fold.from) })
	spare, leastGap, before := -1, ^uint64(0), uint64(0)
	for i, other := range all {
		if gap := other.fold.from - before; other != d && other != base && gap < leastGap {
			spare, leastGap = i, gap
		}
		before = other.fold.from
	}
	if len(all) > mostFolds {
		all = slices.Delete(all, spare, spare+1)
	}
	*f = all
}

func (f *fold) serves(v *View, signerTable *counting.SignerTable) bool {
	return v.hasRecordsOf(signerTable) && f.edition == v.Tally.Edition && f.signerTable.Applied() == signerTable.Applied()
}

var errMustFold = errors.New("a step cannot just be appended")

// follow appends the steps below a seq, or as many as it can before it returns errMustFold.
func (d *StepCache) follow(v *View, parts []*Stage, end uint64, signerTable *counting.SignerTable) error {
	f := d.fold
	if f.next >= end {
		return nil
	}
	room := f.kept + max(f.kept, v.Index.LargeAfter()/2) - len(d.Claims)
	steps, reach, err := v.nextSteps(parts, f.next, end, room)
	for i := 0; i < len(steps) && err == nil; i++ {
		var c counting.Claim
		f.next = steps[i].Seq
		if c, err = d.runs.number(v, &steps[i]); err == nil {
			err = cmp.Or(d.checkApart(v, &c, signerTable), d.checkNewNames(v, parts))
		}
		if err == nil {
			d.Claims = append(d.Claims, c)
		}
	}
	if err != nil {
		return err
	} else if f.next = reach; reach < end {
		return errMustFold
	}
	return nil
}

// nextSteps returns, in order, up to so many of some findings' steps in [from, to), and the seq below which that is all.
func (v *View) nextSteps(parts []*Stage, from, to uint64, most int) (steps []tally.Step, reach uint64, _ error) {
	for member, p := range parts {
		room := most + 1
		err := v.eachStep(p.Number, from, to, func(s *tally.Step) error {
			s.Member = uint8(member)
			if steps, room = append(steps, *s), room-1; room == 0 {
				return errTooFarBehind
			}
			return nil
		})
		if err != nil && !errors.Is(err, errTooFarBehind) {
			return nil, from, err
		}
	}
	slices.SortFunc(steps, func(a, b tally.Step) int { return cmp.Compare(a.Seq, b.Seq) })
	if len(steps) > most {
		return steps[:most], steps[most].Seq, nil
	}
	return steps, to, nil
}

// checkApart returns errMustFold if a new step may change an extreme, or any claim of a class that has omitted ones.
func (d *StepCache) checkApart(v *View, c *counting.Claim, signerTable *counting.SignerTable) (err error) {
	f := d.fold
	switch {
	case c.Role == counting.Retraction && f.entangled.Has(signerTable.Origin(c.Enrolment)):
		return errMustFold
	case c.Resolves() && len(f.omitted) > 0:
		return errMustFold
	}
	var basis *counting.Basis
	if c.Trace != 0 {
		basis, err = f.walks.basis(v, &d.runs, c, signerTable, c.Seq+1)
	}
	for _, name := range c.AppendAllNames(nil, basis) {
		if int(name) < len(f.guards) && c.Clock < f.guards[name] {
			return cmp.Or(err, errMustFold)
		}
	}
	return err
}

// checkNewNames returns errMustFold if an omitted step has one of the names that have come since the fold.
func (d *StepCache) checkNewNames(v *View, parts []*Stage) error {
	f := d.fold
	if f.namesDone == len(d.runs.names) {
		return nil
	}
	x, err := v.newExcerpt(parts, f.from)
	for ; f.namesDone < len(d.runs.names) && err == nil; f.namesDone++ {
		if err = x.addList(tally.ListOfName(d.runs.names[f.namesDone].digest)); err != nil {
			return err
		}
		for _, c := range x.claims {
			if !d.holds(c.Seq) {
				return errMustFold
			}
		}
		x.claims = x.claims[:0]
	}
	return err
}

// folder makes a fold, from an excerpt that it fills and folds by turns.
type folder struct {
	*excerpt
	signerTable *counting.SignerTable
	// visit, if set, is given each evaluation. Between them they have every step.
	visit func(*StepCache, *Evaluation) error

	counting.Fold
	steps  map[uint32]int // all of each enrolment's
	judged seqset.Set     // the steps that have been in an evaluation
	stale  lineage.Set    // the origins whose omitted steps must be judged again
	kept   int            // by the last fold
	// coming has the names of the next steps after its end, whose groups it keeps.
	coming map[claim.Digest]bool
}

// foldFrom returns a folded step cache of the steps below a seq. It starts from another, unless that is nil.
func (v *View) foldFrom(base *StepCache, parts []*Stage, end uint64, signerTable *counting.SignerTable, visit func(*StepCache, *Evaluation) error) (*StepCache, error) {
	x, err := v.newExcerpt(parts, end)
	if err != nil {
		return nil, err
	}
	f := &folder{excerpt: x, signerTable: signerTable, visit: visit, steps: map[uint32]int{}}
	from, unsaved := uint64(0), 0
	if base != nil {
		from = f.startFrom(base)
		unsaved = base.fold.unsaved - base.fold.kept
	}
	if err = f.takeNew(parts, from); err == nil {
		err = f.takeStale(from)
	}
	if err != nil {
		return nil, err
	}
	for _, c := range f.claims {
		f.steps[c.Enrolment]--
	}
	maps.DeleteFunc(f.steps, func(_ uint32, steps int) bool { return steps == 0 })
	made := &fold{
		from: end, next: end, signerTable: *signerTable, edition: v.Tally.Edition,
		extremes: f.Extremes, guards: f.Guards, omitted: f.steps, kept: len(f.claims), namesDone: len(f.runs.names),
		unsaved: unsaved + int(f.judged.Len()),
	}
	for enrolment := range made.omitted {
		made.entangled.Add(signerTable.Origin(enrolment))
	}
	for _, c := range f.claims {
		if c.Resolves() {
			made.resolves = append(made.resolves, c)
		}
		if len(made.omitted) > 0 && f.Guards[cmp.Or(c.Run, c.Report, c.Key)] > 0 {
			made.entangled.Add(signerTable.Origin(c.Enrolment))
		}
	}
	return &StepCache{Claims: f.claims, runs: f.runs, fold: made}, nil
}

// startFrom takes the claims of an earlier fold, and returns the seq from which it lacks steps.
func (f *folder) startFrom(base *StepCache) uint64 {
	claims := base.Claims[:base.below(f.end)]
	f.replace(claims, &base.runs, func(int) bool { return true })
	f.Extremes, f.kept = base.fold.extremes, len(f.claims)
	maps.Copy(f.steps, base.fold.omitted)
	for i := range claims {
		c := &claims[i]
		f.steps[c.Enrolment]++
		if !base.fold.serves(f.v, f.signerTable) && !f.signerTable.SaysTheSame(&base.fold.signerTable, c.Enrolment) {
			f.unsettle(c)
			f.stale.Add(f.signerTable.Origin(c.Enrolment))
		}
	}
	return min(base.fold.next, f.end)
}

// unsettle notes whose omitted steps another may have changed, beyond those of its group.
func (f *folder) unsettle(c *counting.Claim) {
	if c.Role == counting.Retraction {
		f.stale.Add(f.signerTable.Origin(c.Enrolment))
	} else if c.Resolves() {
		for enrolment := range f.steps {
			f.stale.Add(f.signerTable.Origin(enrolment))
		}
	}
}

// takeNew takes in the steps from a seq on.
func (f *folder) takeNew(parts []*Stage, from uint64) (err error) {
	ahead := false
	for _, large := range []bool{false, true} { // no list leads to the steps of a small finding, so it must have those first
		for member := 0; member < len(parts) && err == nil; member++ {
			if large != (f.lists[member] != nil) {
				continue
			}
			err = f.v.eachStep(parts[member].Number, from, f.end, func(s *tally.Step) error {
				if f.steps[s.Enrolment]++; from > 0 {
					f.unsettle(&s.Claim)
				}
				if large && f.isFull() && !ahead {
					ahead = true
					if err := f.lookAhead(); err != nil {
						return err
					}
				}
				return f.take(member, s, large)
			})
		}
	}
	if from > 0 && err == nil {
		err = f.expect(parts)
	}
	return cmp.Or(err, f.foldNow())
}

// expect asks for the groups of the next steps. A watch that follows a second import of an old log would else fold again at each run.
func (f *folder) expect(parts []*Stage) error {
	steps, _, err := f.v.nextSteps(parts, f.end, f.v.Head.Claims, f.v.Index.LargeAfter()/8)
	for i := 0; i < len(steps) && err == nil; i++ {
		var c counting.Claim
		c, err = f.runs.number(f.v, &steps[i])
		for _, name := range c.AppendAllNames(nil, nil) {
			f.coming = marked(f.coming, f.runs.names[name-1].digest)
		}
	}
	return err
}

// lookAhead prepares for folding before all the new steps are in. It takes those that bear on the claims in hand, or may on any.
func (f *folder) lookAhead() error {
	f.namesDone, f.claimsDone, f.originsDone = 0, 0, nil
	err := f.addList(tally.ListOfResolves)
	for enrolment := uint32(0); int(enrolment) < f.signerTable.Len() && err == nil; enrolment++ {
		err = f.addList(tally.ListOfDeriver(enrolment))
	}
	return err
}

// takeStale takes in again the omitted steps of the stale origins, which are below a seq.
func (f *folder) takeStale(below uint64) (err error) {
	all, stale := 0, 0
	for enrolment, steps := range f.steps {
		all, stale = all+steps, stale+steps*Bit(f.isStale(enrolment))
	}
	for member := 0; member < len(f.lists) && err == nil; member++ {
		switch {
		case f.lists[member] == nil:
		case stale > all/8: // a step costs far less among its neighbours than by a list
			err = f.v.eachStep(f.lists[member].finding, 0, below, func(s *tally.Step) error {
				if !f.isStale(s.Enrolment) {
					return nil
				}
				return f.take(member, s, true)
			})
		default:
			err = f.takeStaleByLists(member)
		}
	}
	if err != nil || len(f.claims) == f.kept {
		return err
	}
	return f.foldNow()
}

func (f *folder) isStale(enrolment uint32) bool { return f.stale.Has(f.signerTable.Origin(enrolment)) }

func (f *folder) takeStaleByLists(member int) (err error) {
	for _, enrolment := range slices.Sorted(maps.Keys(f.steps)) {
		if !f.isStale(enrolment) || err != nil {
			continue
		}
		err = f.lists[member].each(tally.ListOfSigner(enrolment), 0, func(step tally.Listed) (bool, error) {
			if step.Seq >= f.end || f.judged.Contains(step.Seq) {
				return true, nil
			}
			s, err := f.v.Index.Step(step.Seq)
			return true, cmp.Or(err, f.take(member, &s, true))
		})
	}
	return err
}

func (f *folder) isFull() bool { return len(f.claims) >= f.kept+max(f.kept, 2*f.v.Index.LargeAfter()) }

// take adds a step that has not been judged yet. It first makes room, if it may.
func (f *folder) take(member int, s *tally.Step, mayFold bool) error {
	if mayFold && f.isFull() {
		if err := f.foldNow(); err != nil {
			return err
		}
	}
	if f.judged.Contains(s.Seq) {
		return nil
	}
	return f.add(member, s)
}

// findCrowded spares most look-ups of names, once it is clear that much of a finding will be judged.
func (f *folder) findCrowded() error {
	judged := f.judged.Len() + uint64(len(f.claims)-f.kept)
	for _, lists := range f.lists {
		if lists != nil && lists.crowded == nil && judged > lists.steps/8 {
			if err := lists.findCrowded(); err != nil {
				return err
			}
		}
	}
	return nil
}

// foldNow evaluates the claims in hand, and omits those that make no difference.
func (f *folder) foldNow() error {
	if err := f.findCrowded(); err != nil {
		return err
	}
	d, r, err := f.evaluate(f.signerTable)
	if err == nil && f.visit != nil {
		err = f.visit(d, r)
	}
	if err != nil {
		return err
	}
	// The latest claims are the likeliest to be copied or overtaken, which then costs no fold. The first is the parent of resolves.
	recent := len(d.Claims) - f.v.Index.LargeAfter()/8
	isComing := func(name uint32) bool { return name != 0 && f.coming[d.runs.names[name-1].digest] }
	wanted := func(i int) bool {
		c := &d.Claims[i]
		return i == 0 || i >= recent || f.lists[c.Member] == nil || isComing(c.Run) || isComing(c.Report) || isComing(c.Key)
	}
	f.Fold = r.Fold(f.Extremes, wanted, d.hashes.order(f.v, &err))
	for _, enrolment := range f.Lost {
		f.stale.Add(f.signerTable.Origin(enrolment))
	}
	for i := range d.Claims {
		f.judged.Add(d.Claims[i].Seq)
	}
	guards := f.Guards
	formerNumbers := f.replace(d.Claims, &d.runs, func(i int) bool { return f.Kept[i] })
	f.Guards, f.kept = make([]uint64, len(formerNumbers)), len(f.claims)
	for number, former := range formerNumbers {
		if int(former) < len(guards) {
			f.Guards[number] = guards[former]
		}
	}
	return err
}
