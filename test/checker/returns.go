package checker

import (
	"slices"

	"tallowreach.example/echomem/test/history"
)

// A node that has collected a claim has one kind of reason to take it again: something that can make the
// policy keep it has reached the node since. That is a claim above it, a claim of its finding, or the
// same for either of those; the claim itself, from its agent; or a record of the authority's.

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
		if c.sentAgain(r.seen) || c != r.claim && (s.cameSince(c, r) || k.withdrawnByRecord(c, r.seen)) {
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
