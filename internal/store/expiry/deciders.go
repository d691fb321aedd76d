package expiry

import (
	"cmp"
	"slices"

	"tallowreach.example/echomem/internal/store/standing"
)

// KeptRuns is how many of a finding's newest runs keep their original, though no copy
// is kept, so that a copy which comes later still does not count. To keep them all would
// keep every import of a nightly scan for as long as the finding is reported.
const KeptRuns = 4

// ends is the claims of one enrolment that a finding's numbers depend on.
type ends struct {
	// first and last are its earliest and latest standing claims, if it has any.
	first, last *standing.Claim
	// newest stands or is a copy. A retraction that leaves any of the others leaves this one,
	// and a copy comes to stand when its original is withdrawn.
	newest *standing.Claim
}

// Deciders is deciders for a finding all of whose claims are old. It may name a claim twice.
func Deciders(claims []standing.Claim, census *standing.Census, order standing.Order, stays func(*standing.Claim) bool) []*standing.Claim {
	return deciders(claims, census, order, func(*standing.Claim) bool { return true }, stays)
}

// deciders returns the claims that must stay for a finding to keep its count, its nodes and
// its first and last times. It chooses among those that are old, and by their ids alone, so
// that all nodes choose alike. stays says which of the finding's claims stay in any case.
func deciders(
	claims []standing.Claim, census *standing.Census, order standing.Order, old, stays func(*standing.Claim) bool,
) (chosen []*standing.Claim) {
	reckoning := standing.NewReckoning()
	reckoning.Extend(claims, census, order)
	byTime := func(a, b *standing.Claim) int {
		if a.At != b.At {
			return cmp.Compare(a.At, b.At)
		}
		return order(a, b)
	}
	enrolments, originals, needed := map[uint32]ends{}, map[uint32]*standing.Claim{}, map[uint32]bool{}
	for i := range claims {
		c, fate := &claims[i], reckoning.Fate(i)
		if fate != standing.Stands && fate != standing.Copied {
			continue
		}
		if c.Run != 0 {
			originals[c.Run], needed[c.Run] = least(order, originals[c.Run], c), needed[c.Run] || stays(c)
		}
		if old(c) {
			e := enrolments[c.Enrolment]
			if e.newest = greatest(order, e.newest, c); fate == standing.Stands {
				e.first, e.last = least(byTime, e.first, c), greatest(byTime, e.last, c)
			}
			enrolments[c.Enrolment] = e
		}
	}
	for _, e := range enrolments {
		for _, c := range [...]*standing.Claim{e.first, e.last, e.newest} {
			if c != nil {
				chosen, needed[c.Run] = append(chosen, c), true
			}
		}
	}
	var oldOriginals []*standing.Claim
	for _, c := range originals {
		if old(c) {
			oldOriginals = append(oldOriginals, c)
		}
	}
	slices.SortFunc(oldOriginals, order)
	for i, c := range oldOriginals {
		if needed[c.Run] || i >= len(oldOriginals)-KeptRuns {
			chosen = append(chosen, c)
		}
	}
	return chosen
}

func least(order standing.Order, best, c *standing.Claim) *standing.Claim {
	if best == nil || order(c, best) < 0 {
		return c
	}
	return best
}

func greatest(order standing.Order, best, c *standing.Claim) *standing.Claim {
	if best == nil || order(c, best) > 0 {
		return c
	}
	return best
}
