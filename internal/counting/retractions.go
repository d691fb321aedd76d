package counting

import "cmp"

// A Timed retraction withdraws its parent, and its origin's statements with a lower own time. Another withdraws those with a lower id.

// retract takes in a Retraction that the signer table honours.
func (r *Evaluation) retract(retraction int32) {
	c, o := &r.claims[retraction], r.originOf(retraction)
	latest := &r.barsOf(retraction).byID
	if c.Timed {
		latest = &r.barsOf(retraction).timed
	}
	isLatest, namesParent := r.isLater(retraction, *latest), c.Timed && c.OwnTime < c.Clock
	if isLatest {
		*latest = retraction
	}
	if earlier, known := r.named[c.Parent]; namesParent && (!known || r.isLater(retraction, earlier)) {
		if r.named == nil {
			r.named = map[uint64]int32{}
		}
		r.named[c.Parent] = retraction
	}
	for link := &o.claims; *link != None && (isLatest || namesParent); {
		i := *link
		if !r.covers(retraction, i) && (!namesParent || r.claims[i].Seq != c.Parent) {
			link = &r.states[i].inOrigin
			continue
		}
		*link = r.states[i].inOrigin
		r.withdraw(i, Retracted)
	}
}

// isLater compares a retraction with another of its sort, or None.
func (r *Evaluation) isLater(i, j int32) bool {
	return j == None || cmp.Or(cmp.Compare(r.claims[i].OwnTime, r.claims[j].OwnTime), r.facts.Order(&r.claims[i], &r.claims[j])) > 0
}

// covers reports whether a retraction, or None, is later than one of its origin's statements.
func (r *Evaluation) covers(retraction, i int32) bool {
	switch {
	case retraction == None || r.claims[retraction].Member != r.claims[i].Member:
		return false
	case r.claims[retraction].Timed:
		return r.claims[i].Precedes(r.claims[retraction].OwnTime, r.facts.OwnTime)
	}
	return r.before(i, retraction)
}

// retractionOf returns a retraction that withdraws a statement, or None.
func (r *Evaluation) retractionOf(i int32) int32 {
	latest := r.barsOf(i)
	for _, retraction := range [...]int32{latest.timed, latest.byID} {
		if r.covers(retraction, i) {
			return retraction
		}
	}
	if retraction, named := r.named[r.claims[i].Seq]; named {
		return retraction
	}
	return None
}

// withdraw notes that a void or a retraction covers a statement.
func (r *Evaluation) withdraw(i int32, status Status) {
	r.states[i].withdrawn = status
	if r.isOwn(i) {
		r.leaveRuns(i)
		r.settle(i, status)
	}
	r.spend(i)
}

// Retraction returns the index of the retraction behind a Retracted observation or derivation.
func (r *Evaluation) Retraction(i int, facts Facts) int {
	defer r.borrow(facts)()
	retracted := int32(i)
	if r.states[i].withdrawn != Retracted {
		retracted = r.keyOf(retracted, r.claims[i].Key).spentBy
	}
	return int(r.retractionOf(retracted))
}
