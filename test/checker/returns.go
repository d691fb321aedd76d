package checker

import (
	"slices"
	"time"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

// The claims that can need a claim are those above it, those of its finding or its group, and the same for each of them. A node
// that has collected it may take it again if one of those has reached the node since, or a record of the authority's
// bears on one. It may also take it from a peer that keeps it for lack of one which would release it.

// mostReturns is more than a heal explains, in which a node goes through a few cuts in a row.
const mostReturns = 8

// repeat is a claim's event on a feed that had already announced it.
type repeat struct {
	*claim
	seen history.Time
}

// judgeRepeat allows a second event only for a claim that has expired, and that something brought back.
func (k *checker) judgeRepeat(s *stream, r repeat) {
	switch {
	case r.expires > r.seen:
		k.fail(Interface, nil, "the feed of %s announced %s twice", s.node, r.id)
	case s.announced[r.claim] > mostReturns && (s.announced[r.claim] > mostReturns+k.faultsBetween(s.seen[r.index], r.seen) || !r.neededBy(awaits)):
		k.fail(Keeps, nil, "the feed of %s announced %s again %d times", s.node, r.id, s.announced[r.claim])
	case !k.keptAgain(r.claim, r.seen) && !k.broughtBack(s, r):
		k.fail(Keeps, nil, "the feed of %s announced %s again, at %v, though nothing needs it", s.node, r.id, r.seen)
	default:
		k.count("fetched again")
	}
}

// awaits reports whether c was taken as pending and never got out. The others let go of what it needs while its node is away.
func awaits(c *claim) bool { return c.answered(httpapi.Pending) && !c.held() }

func (m *model) faultsBetween(from, to history.Time) (n int) {
	for _, e := range m.faults {
		if from <= e.Start && e.Start <= to {
			n++
		}
	}
	return n
}

// copyMayHaveOutlasted reports whether an expired claim can be in a pool as a second copy that never got its parent. A fault must have
// come as the copy travelled, and some node must have lacked that parent until it could go. The claim's own node accepted it, so it has a copy only on a new disk.
func (m *model) copyMayHaveOutlasted(c *claim) bool {
	const travels = 5 * time.Second // for which a sender keeps a silent holder's link
	lacked := func(parent *claim) bool { return !parent.held() && parent.everywhere >= parent.expires }
	return c.request.Kind != httpapi.Retract && !c.unfounded && !c.finding.pinned && slices.ContainsFunc(c.parents, lacked) &&
		m.faultsBetween(c.sent.Add(-travels), c.acks[0].end.Add(travels)) > 0 && (!c.waitingAtHome || m.lostDisk(c.node, c.sent, never))
}

// broughtBack reports whether a claim that can need r was news to some node after r could have been collected.
func (k *checker) broughtBack(s *stream, r repeat) bool {
	return r.neededBy(func(c *claim) bool {
		return c.mayBeSpared(r.seen) || c.mayBeLone(r.seen) || k.withdrawnByRecord(c, r.seen) || c.mayLoseRoots(r) ||
			c != r.claim && (s.cameSince(c, r) || c.everywhere >= r.expires && c.mayRelease())
	})
}

// neededBy searches r and the claims that can need it for one that passes a test.
func (r repeat) neededBy(passes func(*claim) bool) bool {
	visited, findings := map[*claim]bool{r.claim: true}, map[*finding]bool{}
	for queue := []*claim{r.claim}; len(queue) > 0; queue = queue[1:] {
		c := queue[0]
		if passes(c) {
			return true
		}
		next := c.children
		if f := c.finding; f != nil && !findings[f] {
			findings[f], next = true, slices.Concat(next, f.claims)
			for _, end := range f.ends {
				next = append(next, end.claims...)
			}
		}
		for _, c := range next {
			if !visited[c] && c.sent <= r.seen && (len(c.acks) > 0 || c.unknown) {
				visited[c], queue = true, append(queue, c)
			}
		}
	}
	return false
}

// cameSince reports whether the node can have lacked c until after r had come and could go.
func (s *stream) cameSince(c *claim, r repeat) bool {
	if at := s.position[c.index]; at != 0 {
		return at > s.position[r.index] && s.seen[c.index] >= r.expires
	}
	return c.everywhere >= r.expires
}

// mayLoseRoots reports whether some node can have lacked a retraction of one of c's roots, once r could go.
func (c *claim) mayLoseRoots(r repeat) bool {
	return slices.ContainsFunc(c.roots, func(root *claim) bool {
		return slices.ContainsFunc(root.withdrawers(), func(by *claim) bool { return by.sent <= r.seen && by.everywhere >= r.expires })
	})
}

// mayRelease reports whether a node can keep less for having c: it withdraws claims, or takes the place of one of its origin's.
func (c *claim) mayRelease() bool {
	return c.withdraws() || c.resolves() || !c.unfounded && c.states() && slices.ContainsFunc(c.finding.claims, func(other *claim) bool {
		return other != c && other.agent == c.agent && other.states()
	})
}

func (m *model) withdrawnByRecord(c *claim, by history.Time) bool {
	v := view{model: m, Event: &history.Event{End: by}}
	return !v.mustCount(c.agent) || v.mayBeVoided(c) || slices.ContainsFunc(c.roots, v.mayBeVoided)
}

// mayBeSpared reports whether some node can have got c only once it was of age, from a peer or from its agent by a
// time. That node may have marked already. It then spares c at that cut, and the others take it back until the next.
func (c *claim) mayBeSpared(by history.Time) bool {
	return c.expires <= by && c.expires <= c.everywhere ||
		slices.ContainsFunc(c.acks, func(a ack) bool { return a.start <= by && c.expires <= a.end })
}

// mayBeLone reports whether, by a time, c's node can have found no second copy for it. It spares c if it leads a cut.
func (c *claim) mayBeLone(by history.Time) bool {
	return c.unknown || slices.ContainsFunc(c.acks, func(a ack) bool {
		return a.start <= by && (a.local() || a.status == httpapi.Pending && a.copies < 2)
	})
}

// mayComeBack reports whether any claim can ever need c, or a void keep it.
func (c *claim) mayComeBack() bool {
	return len(c.children) > 0 || len(c.finding.claims) > 1 || len(c.finding.ends) > 0 || c.request.Key != "" && len(c.voids) > 0
}
