package publish

import (
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/query"
)

// A resolve from below Version8Level closes all that is dated up to it. So one from a fast clock would hide what is seen after it,
// and so would any from an observer whose clock is slow. But a node knows what it had heard by the time of a request. It dates an
// observation just after such a resolve, and a further resolve just after such observations. A time that the agent chose never moves.
// Nor does an observation with a built_at, which it goes by, or with a run, whose date also says which claim is the copy: see noteResolveHeard.

// A date moves by whole seconds, as in a correction. So requests keep different dates, and a retry knows its earlier attempt's.
const second = uint64(time.Second / time.Microsecond)

// strideOf returns that step, in microseconds. Dates with no fraction would all become one, so they gain a fraction as they move.
func strideOf(at uint64) uint64 {
	if at%second == 0 {
		return second + 1
	}
	return second
}

// strideAfter returns the first date after a bound to which a date that is no later can move.
func strideAfter(at, bound uint64) uint64 { return at + ((bound-at)/strideOf(at)+1)*strideOf(at) }

// followResolves moves a signed draft's date, if it needs that or an earlier attempt had it, and signs it again.
func (s *sealer) followResolves(p *Outcome, r *Draft) error {
	ahead, resolved, err := s.resolvesAhead(p, r)
	if len(ahead) == 0 || err != nil {
		return err
	}
	if made, err := s.wasMade(p, r); made || err != nil {
		return err
	}
	at, err := s.earlierMove(r, ahead)
	if at == 0 && err == nil {
		at, err = s.dateAfter(r, ahead, resolved)
	}
	if at == 0 || err != nil {
		return err
	}
	given := r.At
	if r.At = at; s.moved != nil {
		s.moved[resolved] = move{given, at}
		if r.Kind == claim.Resolve {
			s.movedResolves[resolved] = move{given, at}
		}
	}
	return s.sign(p, r)
}

// move is the date that an item of a batch had, and the one that it was given.
type move struct{ from, to uint64 }

// mostMoved is how far past a resolve an observation is taken to have been moved: a stride, and one more for a batch's order.
const mostMoved = 2 * (second + 1)

// resolvesAhead is Queries.ResolvesAhead for a signed draft whose date may move.
func (s *sealer) resolvesAhead(p *Outcome, r *Draft) ([]query.Dated, query.Closing, error) {
	finding, from := p.finding, r.At
	switch {
	case r.Dated || r.older || r.Kind != claim.Observe && r.Kind != claim.Resolve,
		r.Run != "", r.BuiltAt != 0,
		!s.Registry.View().WasBelow(Version8Level):
		return nil, query.Closing{}, nil
	case r.Kind == claim.Resolve && r.Finding != nil:
		finding, from = *r.Finding, from-min(from, mostMoved)
	case r.Kind == claim.Resolve:
		parent, _, err := s.parentOf(r.Parents[0])
		if err != nil {
			return nil, query.Closing{}, err
		}
		finding, from = parent.Finding, from-min(from, mostMoved)
	}
	return s.Queries.ResolvesAhead(finding, s.agent.Name(), from, r.At+strideOf(r.At))
}

// earlierMove returns the date to which an earlier attempt was moved, or 0.
func (s *sealer) earlierMove(r *Draft, ahead []query.Dated) (uint64, error) {
	var dates []uint64
	for _, c := range ahead {
		if c.At > r.At && (c.At-r.At)%strideOf(r.At) == 0 && c.Origin == s.agent.Name() && !slices.Contains(dates, c.At) {
			dates = append(dates, c.At)
		}
	}
	for _, at := range dates {
		if made, err := s.wasMadeAt(r, at, s.wasMade); made || err != nil {
			return at, err
		}
	}
	return 0, nil
}

// wasMoved reports whether an earlier attempt of a signed draft was moved.
func (s *sealer) wasMoved(p *Outcome, r *Draft) (bool, error) {
	ahead, _, err := s.resolvesAhead(p, r)
	if err != nil {
		return false, err
	}
	at, err := s.earlierMove(r, ahead)
	return at != 0, err
}

// dateAfter returns the date that a new request needs, or 0 if its own will do.
func (s *sealer) dateAfter(r *Draft, ahead []query.Dated, resolved query.Closing) (uint64, error) {
	heard, err := s.Queries.HeardBy(r.At)
	if err != nil {
		return 0, err
	}
	bound := resolved.At
	switch {
	case !slices.ContainsFunc(ahead, func(c query.Dated) bool { return c.Resolves && c.At == resolved.At && heard(c) }):
		return 0, nil
	case r.Kind == claim.Resolve && s.Registry.View().Level() >= Version8Level: // it lists them
		return 0, nil
	case r.Kind == claim.Resolve:
		bound = 0
		for _, c := range ahead {
			if c.Observes && c.At > resolved.At && c.At <= resolved.At+mostMoved && heard(c) {
				bound = max(bound, c.At)
			}
		}
	}
	if last := s.moved[resolved]; last.from < r.At {
		bound = max(bound, last.to)
	}
	if bound < r.At {
		return 0, nil
	}
	return strideAfter(r.At, bound), nil
}
