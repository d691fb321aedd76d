package expiry

import (
	"cmp"
	"slices"

	"tallowreach.example/echomem/internal/store/standing"
)

// Deciders returns those of some claims of a finding that give the same count, nodes and times as they all do, whatever
// claims come later. All nodes choose alike. It overwrites the claims.
//
// They are the ends of each report, which is what one enrolment has said under one run, or under none. No run is ever forgotten,
// since only its name tells a late copy from a fresh witness. Nor is a copy, which becomes the original if those before it are withdrawn.
func Deciders(claims []standing.Claim, census *standing.Census, order standing.Order) []standing.Claim {
	claims = live(claims, census, order)
	byReport := func(a, b standing.Claim) int {
		return cmp.Compare(uint64(a.Enrolment)<<32|uint64(a.Run), uint64(b.Enrolment)<<32|uint64(b.Run))
	}
	byTime := func(a, b *standing.Claim) int {
		if a.At != b.At {
			return cmp.Compare(a.At, b.At)
		}
		return order(a, b)
	}
	slices.SortFunc(claims, byReport)
	chosen := claims[:0]
	for len(claims) > 0 {
		// The earliest and latest give the finding's times. A retraction that leaves any of
		// the others leaves the highest id, and the lowest is the one that can be a run's original.
		earliest, latest, lowest, highest, n := &claims[0], &claims[0], &claims[0], &claims[0], 1
		for ; n < len(claims) && byReport(claims[0], claims[n]) == 0; n++ {
			c := &claims[n]
			earliest, latest, lowest, highest = least(byTime, earliest, c), greatest(byTime, latest, c), least(order, lowest, c), greatest(order, highest, c)
		}
		for i := range n {
			if c := &claims[i]; c == earliest || c == latest || c == highest || c == lowest && c.Run != 0 {
				chosen = append(chosen, *c)
			}
		}
		claims = claims[n:]
	}
	return chosen
}

// live returns the claims that stand or are copies, in their place.
func live(claims []standing.Claim, census *standing.Census, order standing.Order) []standing.Claim {
	if !slices.ContainsFunc(claims, func(c standing.Claim) bool { return c.Role == standing.Retraction }) {
		return slices.DeleteFunc(claims, func(c standing.Claim) bool { return census.FateAlone(&c) != standing.Stands })
	}
	reckoning, left := standing.NewReckoning(), claims[:0]
	reckoning.Extend(claims, census, order)
	for i, c := range claims {
		if fate := reckoning.Fate(i); fate == standing.Stands || fate == standing.Copied {
			left = append(left, c)
		}
	}
	return left
}

func least(order standing.Order, best, c *standing.Claim) *standing.Claim {
	if order(c, best) < 0 {
		return c
	}
	return best
}

func greatest(order standing.Order, best, c *standing.Claim) *standing.Claim {
	if order(c, best) > 0 {
		return c
	}
	return best
}
