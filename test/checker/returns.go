package checker

import (
	"slices"

	"tallowreach.example/echomem/test/history"
)

// The claims that can need a claim are those above it, those of its finding, and the same for each of them. A node
// that has collected it may take it again if one of those has reached the node since, or a record of the authority's
// bears on one. It may also take it from a peer that keeps it for lack of one which would release it.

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
	case !k.keptAgain(r.claim, r.seen) && !k.broughtBack(s, r):
		k.fail(Keeps, nil, "the feed of %s announced %s again, at %v, though nothing needs it", s.node, r.id, r.seen)
	default:
		k.mu.Lock()
		defer k.mu.Unlock()
		k.report.Calls["fetched again"]++
	}
}

// broughtBack searches the claims that can need r for one that was news to the node after it could have collected r.
func (k *checker) broughtBack(s *stream, r repeat) bool {
	visited, findings := map[*claim]bool{r.claim: true}, map[*finding]bool{}
	for queue := []*claim{r.claim}; len(queue) > 0; queue = queue[1:] {
		c := queue[0]
		if c.sentAgain(r.seen) || k.withdrawnByRecord(c, r.seen) || c != r.claim && (s.cameSince(c, r) || c.everywhere >= r.expires && c.mayRelease()) {
			return true
		}
		next := c.children
		if f := c.finding; f != nil && !findings[f] {
			findings[f], next = true, slices.Concat(next, f.claims)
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

// mayRelease reports whether a node can keep less for having c: it withdraws claims, or takes the place of one of its origin's.
func (c *claim) mayRelease() bool {
	return c.withdraws() || !c.unfounded && c.states() && slices.ContainsFunc(c.finding.claims, func(other *claim) bool {
		return other != c && other.agent == c.agent && other.states()
	})
}

func (m *model) withdrawnByRecord(c *claim, by history.Time) bool {
	v := view{model: m, Event: &history.Event{End: by}}
	return !v.mustCount(c.agent) || slices.ContainsFunc(c.voids, v.mayKnow)
}

// sentAgain reports whether its agent had repeated c by a time, to a node that took it though others can have collected it.
func (c *claim) sentAgain(by history.Time) bool {
	return slices.ContainsFunc(c.acks, func(a ack) bool { return c.sent < a.start && a.start <= by && c.expires <= a.end })
}

// mayComeBack reports whether any claim can ever need c.
func (c *claim) mayComeBack() bool { return len(c.children) > 0 || len(c.finding.claims) > 1 }
