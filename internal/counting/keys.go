package counting

import "slices"

// A statement that is voided or retracted spends its key, and an observation its run and its report too. A later
// claim of its origin whose key is spent repeats it, and has the status of the first that spent it.

// Names yields the numbers that a statement would spend, each once.
func (c *Claim) Names(yield func(number uint32) bool) {
	names := [...]uint32{c.Key, c.Report, 0}
	if c.Observes() {
		names[2] = c.Run
	}
	for i, number := range names {
		if number != 0 && !slices.Contains(names[:i], number) && !yield(number) {
			return
		}
	}
}

// keys is an Evaluation's keys.
type keys struct {
	byKey map[ownKey]*key
	spent []*key // since the last withdrawRepeats
}

type ownKey struct {
	origin, number uint32
	member         uint8
}

// key is the claims of one origin that have one name.
type key struct {
	spentBy int32   // the lowest id that has spent it, or None
	users   []int32 // the Own claims that have it as their key, but for some that are voided or retracted
	listed  bool    // in spent
}

// keyOf returns a key of a claim's origin.
func (r *Evaluation) keyOf(i int32, number uint32) *key {
	own := ownKey{r.signerTable.Origin(r.claims[i].Enrolment), number, r.claims[i].Member}
	if r.byKey == nil {
		r.byKey = map[ownKey]*key{}
	}
	if r.byKey[own] == nil {
		r.byKey[own] = &key{spentBy: None}
	}
	return r.byKey[own]
}

// repeatsWithdrawn notes the key of a new claim, and settles the claim if that is spent.
func (r *Evaluation) repeatsWithdrawn(i int32) bool {
	if r.claims[i].Key == 0 {
		return false
	}
	k := r.keyOf(i, r.claims[i].Key)
	k.users = append(k.users, i)
	return r.withdrawIfLater(i, k)
}

func (r *Evaluation) withdrawIfLater(i int32, k *key) bool {
	if k.spentBy == None || !r.before(k.spentBy, i) {
		return false
	}
	r.leaveRuns(i)
	r.settle(i, r.states[k.spentBy].withdrawn)
	return true
}

// spend is for a claim that has just been voided or retracted.
func (r *Evaluation) spend(i int32) {
	for number := range r.claims[i].Names {
		if k := r.keyOf(i, number); k.spentBy == None || r.before(i, k.spentBy) {
			k.spentBy = i
			if !k.listed {
				k.listed, r.spent = true, append(r.spent, k)
			}
		}
	}
}

// withdrawRepeats settles the claims whose keys have just been spent.
func (r *Evaluation) withdrawRepeats() {
	for _, k := range r.spent {
		k.listed, k.users = false, slices.DeleteFunc(k.users, func(i int32) bool { return r.states[i].withdrawn != Inert })
		for _, i := range k.users {
			r.withdrawIfLater(i, k)
		}
	}
	r.spent = r.spent[:0]
}
