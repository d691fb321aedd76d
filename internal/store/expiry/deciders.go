package expiry

import (
	"cmp"

	"tallowreach.example/echomem/internal/store/standing"
)

// A report is what one enrolment has said of a finding under one run, or under none. Its claims stand or are copies together.
type report struct{ enrolment, run uint32 }

// ends is the claims of a report that a finding's numbers depend on.
type ends struct {
	// The earliest and latest give the finding's times.
	earliest, latest *standing.Claim
	// The lowest id is the one that can be a run's original. A retraction that leaves any of the others leaves the highest.
	lowest, highest *standing.Claim
}

// Deciders returns those of some claims of a finding that give the same count, nodes and times as they all do, whatever
// claims come later. They are the ends of each report, so all nodes choose alike. It may name a claim twice.
//
// No run is ever forgotten, since only its name tells a late copy from a fresh witness. Nor is any enrolment's
// copy, which becomes the original if those before it are withdrawn.
func Deciders(claims []standing.Claim, census *standing.Census, order standing.Order) (chosen []*standing.Claim) {
	reckoning := standing.NewReckoning()
	reckoning.Extend(claims, census, order)
	byTime := func(a, b *standing.Claim) int {
		if a.At != b.At {
			return cmp.Compare(a.At, b.At)
		}
		return order(a, b)
	}
	reports := map[report]ends{}
	for i := range claims {
		if c, fate := &claims[i], reckoning.Fate(i); fate == standing.Stands || fate == standing.Copied {
			r := report{c.Enrolment, c.Run}
			e := reports[r]
			reports[r] = ends{least(byTime, e.earliest, c), greatest(byTime, e.latest, c), least(order, e.lowest, c), greatest(order, e.highest, c)}
		}
	}
	for r, e := range reports {
		if chosen = append(chosen, e.earliest, e.latest, e.highest); r.run != 0 {
			chosen = append(chosen, e.lowest)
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
