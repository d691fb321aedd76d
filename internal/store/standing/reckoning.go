package standing

import (
	"slices"

	"tallowreach.example/echomem/claim"
)

// Role is what a claim can do to the count of its finding.
type Role uint8

// The roles.
const (
	// Bystander is a relay, or a retraction of something that cannot be retracted.
	Bystander Role = iota
	// Own is an observation, or a derivation all of whose roots its own enrolment signed.
	Own
	// Borrowed is any other derivation. It never stands.
	Borrowed
	// Retraction is a retraction of an observation or derivation.
	Retraction
)

// Claim is what the count needs to know of one of a finding's claims.
type Claim struct {
	Seq       uint64 // the caller's name for it
	Clock, At uint64 // of its id, and as it was signed
	Enrolment uint32
	Run       uint32 // equal for equal runs within the finding; 0 if it has none
	Target    uint32 // of a retraction: the enrolment that signed its parent
	Role      Role
}

// Linked is a Claim with its finding and its parents' seqs. Its Run is left 0.
type Linked struct {
	Claim
	Text    uint64 // the caller's reference to its run, or 0. Equal runs may have different ones.
	Finding uint64
	Kind    claim.Kind
	Parents []uint64
}

// Order compares two claims as their ids compare.
type Order func(a, b *Claim) int

// Fate says whether a claim stands, or else the first reason why not.
type Fate uint8

// The fates.
const (
	Inert Fate = iota // its role is not Own
	Stands
	Copied // another origin has a claim of the same run with a lower id
	Retracted
	Voided
	Revoked
)

// FateAlone returns the fate that a claim would have as the only one of its finding.
func (c *Census) FateAlone(claim *Claim) Fate {
	switch {
	case claim.Role != Own:
		return Inert
	case c.Revoked(claim.Enrolment):
		return Revoked
	case c.Voided(claim.Enrolment, claim.At, claim.At):
		return Voided
	}
	return Stands
}

// Numbers is the origins that have a standing claim, and the nodes that those claims were signed on.
type Numbers struct{ Count, Nodes int32 }

// none ends a list of claims.
const none = -1

// Reckoning works out the fates of one finding's claims. It takes them one at a
// time, in any order, and never goes over them all again: a claim costs a
// constant, and a retraction as much as its origin's claims and their runs' copies.
type Reckoning struct {
	fates   []Fate
	links   []links
	history []Numbers // before any claim, and after each
	origins map[uint32]*origin
	nodes   map[uint32]int // standing claims
	runs    map[uint32]run
	numbers Numbers

	// What Extend was last given.
	claims []Claim
	census Census // a copy, since the caller's may lie in something large that a kept Reckoning should not hold on to
	order  Order
}

// A claim that is not revoked, voided or retracted is live. It is in its origin's list, and in its run's.
type links struct{ inOrigin, inRun int32 }

type origin struct {
	standing   int
	live       int32
	retraction int32 // that with the highest id
}

// run is the claims that report one act of observing. The holder is the live one
// with the lowest id. The list may still hold some that have been retracted.
type run struct{ holder, members int32 }

// NewReckoning returns the reckoning of no claims.
func NewReckoning() *Reckoning {
	return &Reckoning{history: []Numbers{{}}, origins: map[uint32]*origin{}, nodes: map[uint32]int{}, runs: map[uint32]run{}}
}

// Extend takes in the claims beyond those that it has, which must come first.
// The census may have more enrolments than before, but must heed the same records.
func (r *Reckoning) Extend(claims []Claim, census *Census, order Order) {
	r.claims, r.census, r.order = claims, *census, order
	for i := len(r.fates); i < len(claims); i++ {
		r.fates, r.links = append(r.fates, Inert), append(r.links, links{none, none})
		switch c := &claims[i]; {
		case c.Role == Own:
			r.state(int32(i))
		case c.Role == Retraction && census.Honours(c.Enrolment, c.Target):
			r.retract(int32(i))
		}
		r.history = append(r.history, r.numbers)
	}
	r.order = nil // it may hold on to much
}

func (r *Reckoning) originOf(i int32) *origin {
	n := r.census.Origin(r.claims[i].Enrolment)
	o := r.origins[n]
	if o == nil {
		o = &origin{live: none, retraction: none}
		r.origins[n] = o
	}
	return o
}

func (r *Reckoning) before(i, j int32) bool { return r.order(&r.claims[i], &r.claims[j]) < 0 }

func (r *Reckoning) state(i int32) {
	c, o := &r.claims[i], r.originOf(i)
	switch fate := r.census.FateAlone(c); {
	case fate != Stands:
		r.fates[i] = fate
	case o.retraction != none && r.before(i, o.retraction):
		r.fates[i] = Retracted
	case c.Run == 0:
		r.links[i].inOrigin, o.live = o.live, i
		r.settle(i, Stands)
	default:
		r.links[i].inOrigin, o.live = o.live, i
		r.joinRun(i)
	}
}

func (r *Reckoning) joinRun(i int32) {
	number := r.claims[i].Run
	was, known := r.runs[number]
	if !known {
		was = run{none, none}
	}
	r.links[i].inRun = was.members
	r.runs[number] = run{was.holder, i}
	if was.holder == none || r.before(i, was.holder) {
		r.award(number, i)
	} else {
		r.judge(i, was.holder)
	}
}

// award makes a claim the holder of its run.
func (r *Reckoning) award(number uint32, holder int32) {
	was := r.runs[number]
	r.runs[number] = run{holder, was.members}
	if was.holder != none && r.originOf(was.holder) == r.originOf(holder) {
		r.judge(holder, holder)
		return
	}
	for i := was.members; i != none; i = r.links[i].inRun {
		if r.fates[i] != Retracted {
			r.judge(i, holder)
		}
	}
}

func (r *Reckoning) judge(i, holder int32) {
	if r.census.Origin(r.claims[i].Enrolment) == r.census.Origin(r.claims[holder].Enrolment) {
		r.settle(i, Stands)
	} else {
		r.settle(i, Copied)
	}
}

func (r *Reckoning) retract(retraction int32) {
	o := r.originOf(retraction)
	if o.retraction != none && r.before(retraction, o.retraction) {
		return
	}
	o.retraction = retraction
	var vacant []uint32
	for link := &o.live; *link != none; {
		i := *link
		if !r.before(i, retraction) {
			link = &r.links[i].inOrigin
			continue
		}
		*link = r.links[i].inOrigin
		r.settle(i, Retracted)
		if number := r.claims[i].Run; number != 0 && r.runs[number].holder == i {
			vacant = append(vacant, number)
		}
	}
	for _, number := range vacant {
		r.reaward(number)
	}
}

// reaward finds a new holder for a run whose holder was retracted.
func (r *Reckoning) reaward(number uint32) {
	lowest := int32(none)
	for i := r.runs[number].members; i != none; i = r.links[i].inRun {
		if r.fates[i] != Retracted && (lowest == none || r.before(i, lowest)) {
			lowest = i
		}
	}
	if lowest == none {
		delete(r.runs, number)
	} else {
		r.award(number, lowest)
	}
}

// settle gives a claim a fate, and keeps the numbers in step.
func (r *Reckoning) settle(i int32, fate Fate) {
	was := r.fates[i]
	if r.fates[i] = fate; (was == Stands) == (fate == Stands) {
		return
	}
	step, edge := 1, 1
	if was == Stands {
		step, edge = -1, 0
	}
	o, node := r.originOf(i), r.census.nodes[r.claims[i].Enrolment]
	if o.standing += step; o.standing == edge {
		r.numbers.Count += int32(step)
	}
	if r.nodes[node] += step; r.nodes[node] == edge {
		r.numbers.Nodes += int32(step)
	}
}

// Len returns how many claims have been taken in.
func (r *Reckoning) Len() int { return len(r.fates) }

// After returns the numbers as they were after the first n claims.
func (r *Reckoning) After(n int) Numbers { return r.history[n] }

// Fate returns the fate of the claim at an index.
func (r *Reckoning) Fate(i int) Fate { return r.fates[i] }

// Fates returns a copy of every claim's fate.
func (r *Reckoning) Fates() []Fate { return slices.Clone(r.fates) }

// Cause returns the index of the retraction behind a Retracted claim, or of the original of a Copied one.
func (r *Reckoning) Cause(i int) int {
	if r.fates[i] == Copied {
		return int(r.runs[r.claims[i].Run].holder)
	}
	return int(r.originOf(int32(i)).retraction)
}

// Span returns the earliest and latest At of the standing claims, or zeros.
func (r *Reckoning) Span() (first, last uint64) {
	found := false
	for i, fate := range r.fates {
		if at := r.claims[i].At; fate == Stands && !found {
			first, last, found = at, at, true
		} else if fate == Stands {
			first, last = min(first, at), max(last, at)
		}
	}
	return first, last
}
