package query

import (
	"cmp"
	"slices"
	"sort"
	"sync"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/store/tally"
)

// listFamily is the lists of a large finding that are read together.
type listFamily uint8

const (
	listsOfSteps    listFamily = iota // by signer, role and name
	listsOfEvidence                   // by who gave which piece
	listsOfLikes                      // by hash and ending
)

// earlyLists is the entries that some lists of a large finding would have, if it had been large from its start. It never changes.
type earlyLists struct {
	steps []tally.Listed // in the order of their clocks
	// Each entry has a list, in order, and the place of a step. There may be a million, so they take only ten bytes each.
	lists  []tally.StepList
	places []uint16
}

type earlyKey struct {
	finding, dropped uint64
	family           listFamily
}

// earlyListCache keeps those of the large findings that were last asked about.
type earlyListCache struct {
	mu      sync.Mutex
	kept    map[earlyKey]*earlyLists
	entries int
}

const mostEarlyEntries = 1 << 22

func (c *earlyListCache) get(key earlyKey) *earlyLists {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.kept[key]
}

func (c *earlyListCache) put(key earlyKey, e *earlyLists) {
	c.mu.Lock()
	defer c.mu.Unlock()
	entries := 16 + 2*len(e.steps) + len(e.lists)
	if c.entries += entries; c.kept == nil || c.entries > mostEarlyEntries {
		c.kept, c.entries = map[earlyKey]*earlyLists{}, entries
	}
	c.kept[key] = e
}

// stepLists reads one family of the lists of one large finding.
type stepLists struct {
	v       *View
	finding uint64
	early   *earlyLists
	steps   uint64 // about so many, in those of an excerpt
	// crowded is nil, or has a bit for each list with several steps, and for some others.
	crowded []uint64
}

// findCrowded goes once over all the lists. To look up a name takes about as long as to pass fifty, and most runs are reported once.
func (l *stepLists) findCrowded() error {
	const mostWords = 1 << 20
	crowded := make([]uint64, min(l.steps/8+1, mostWords))
	add := func(list tally.StepList) { crowded[uint64(list)/64%uint64(len(crowded))] |= 1 << (list % 64) }
	for _, list := range l.early.lists {
		add(list)
	}
	err := l.v.Index.EachCrowdedList(l.finding, add)
	if err == nil {
		l.crowded = crowded
	}
	return err
}

// isLone is true only of a list that has at most one step.
func (l *stepLists) isLone(list tally.StepList) bool {
	return l.crowded != nil && l.crowded[uint64(list)/64%uint64(len(l.crowded))]>>(list%64)&1 == 0
}

func (v *View) listsOf(finding uint64, family listFamily) (_ *stepLists, err error) {
	key := earlyKey{finding, v.Dropped, family}
	early := v.earlyLists.get(key)
	if early == nil {
		if early, err = v.readEarlyLists(finding, family); err != nil {
			return nil, err
		}
		v.earlyLists.put(key, early)
	}
	return &stepLists{v: v, finding: finding, early: early}, nil
}

func (v *View) readEarlyLists(finding uint64, family listFamily) (*earlyLists, error) {
	var start uint64
	var steps []tally.Step
	err := v.Index.EachListed(finding, tally.ListOfStart, 0, func(l tally.Listed) bool { start = l.Seq; return false })
	if err == nil {
		err = v.eachStep(finding, 0, start, func(s *tally.Step) error { steps = append(steps, *s); return nil })
	}
	slices.SortStableFunc(steps, func(a, b tally.Step) int { return cmp.Compare(a.Clock, b.Clock) })
	type entry struct {
		list  tally.StepList
		place uint16
	}
	var entries []entry
	var mu sync.Mutex
	err = cmp.Or(err, v.sideBySide(len(steps), readerShare, func(w worker, from, to int) (err error) {
		var own []entry
		for i := from; i < to && err == nil; i++ {
			err = w.eachListOf(&steps[i], family, func(list tally.StepList) { own = append(own, entry{list, uint16(i)}) })
		}
		mu.Lock()
		defer mu.Unlock()
		entries = append(entries, own...)
		return err
	}))
	e := &earlyLists{steps: make([]tally.Listed, len(steps))}
	for i := range steps {
		e.steps[i] = tally.Listed{Clock: steps[i].Clock, Seq: steps[i].Seq}
	}
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Or(cmp.Compare(a.list, b.list), cmp.Compare(a.place, b.place)) })
	entries = slices.Compact(entries)
	e.lists, e.places = make([]tally.StepList, len(entries)), make([]uint16, len(entries))
	for i := range entries {
		e.lists[i], e.places[i] = entries[i].list, entries[i].place
	}
	return e, err
}

// eachListOf calls fn with those of a family's lists that a step belongs in.
func (w worker) eachListOf(s *tally.Step, family listFamily, fn func(tally.StepList)) error {
	names, err := w.Index.NamesOf(s)
	if err != nil || family == listsOfSteps {
		tally.EachListOfStep(&s.Claim, names, fn)
		return err
	}
	h, err := w.log.Load(s.Seq)
	if family == listsOfEvidence {
		tally.EachListOfEvidence(&s.Claim, h.Evidence, names[0], fn)
	} else {
		tally.EachListOfLikes(h.Evidence, fn)
	}
	return err
}

// eachStep calls fn for a finding's steps in [from, to), in order, until it fails. Their sums may be left out.
func (v *View) eachStep(finding, from, to uint64, fn func(*tally.Step) error) (err error) {
	listErr := v.Index.EachStepIn(finding, from, to, func(s *tally.Step) bool { err = fn(s); return err == nil })
	return cmp.Or(err, listErr)
}

// each calls fn for the steps of a list from a clock on, in the order of their clocks, until it returns false or fails.
func (l *stepLists) each(list tally.StepList, fromClock uint64, fn func(tally.Listed) (more bool, err error)) (err error) {
	early := l.early
	stepAt := func(i int) tally.Listed { return early.steps[early.places[i]] }
	next := sort.Search(len(early.lists), func(i int) bool {
		return cmp.Or(cmp.Compare(early.lists[i], list), cmp.Compare(stepAt(i).Clock, fromClock)) >= 0
	})
	more := true
	give := func(step tally.Listed) {
		if more && !l.v.WasDropped(step.Seq) {
			more, err = fn(step)
			more = more && err == nil
		}
	}
	giveEarly := func(untilClock uint64) {
		for ; more && next < len(early.lists) && early.lists[next] == list && stepAt(next).Clock <= untilClock; next++ {
			give(stepAt(next))
		}
	}
	listErr := l.v.Index.EachListed(l.finding, list, fromClock, func(step tally.Listed) bool {
		giveEarly(step.Clock)
		give(step)
		return more
	})
	giveEarly(^uint64(0))
	return cmp.Or(err, listErr)
}

// eachStep is each for the whole of a list, with the steps read.
func (l *stepLists) eachStep(list tally.StepList, fromClock uint64, fn func(*tally.Step) error) error {
	return l.each(list, fromClock, func(listed tally.Listed) (bool, error) {
		s, err := l.v.Index.Step(listed.Seq)
		if err == nil {
			err = fn(&s)
		}
		return true, err
	})
}

// eachStepBy calls fn, in no order, for at least those steps of a finding that an origin signed, and whose clocks are not below one.
// The names of the claims are left out.
func (v *View) eachStepBy(s *Stage, origin string, fromClock uint64, fn func(*counting.Claim) error) error {
	if !v.Index.Large(&s.Head) {
		return v.WithStepCache(s, func(d *StepCache, n int) (err error) {
			for i := 0; i < n && err == nil; i++ {
				err = fn(&d.Claims[i])
			}
			return err
		})
	}
	lists, err := v.listsOf(s.Number, listsOfSteps)
	for _, enrolment := range v.SignerTable.Enrolments(origin) {
		if err == nil {
			err = lists.eachStep(tally.ListOfSigner(enrolment), fromClock, func(s *tally.Step) error { return fn(&s.Claim) })
		}
	}
	return err
}

// listedTies is Ties for a large finding.
func (v *View) listedTies(finding uint64, origin string, run claim.Digest, clock uint64) (tied bool, err error) {
	lists, err := v.listsOf(finding, listsOfSteps)
	if err != nil {
		return false, err
	}
	err = lists.each(tally.ListOfName(run), clock, func(step tally.Listed) (bool, error) {
		if step.Clock != clock {
			return false, nil
		}
		s, stepErr := v.Index.Step(step.Seq)
		names, err := v.Index.NamesOf(&s)
		tied = (names[0] == run || names[1] == run) && v.SignerTable.Name(s.Enrolment) != origin
		return !tied, cmp.Or(stepErr, err)
	})
	return tied, err
}
