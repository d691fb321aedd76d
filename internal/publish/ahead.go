package publish

import (
	"math"
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/query"
)

// Counts order a resolve and an observation by their dates. So a resolve from a fast clock would hide what is seen after it, and so
// would any resolve from an observer whose clock is slow. But a node knows what it had heard by the time of a request. It dates an
// observation just after such a resolve, and a further resolve just after such observations. A time that the agent chose never moves.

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
	ahead, resolvedAt, err := s.resolvesAhead(p, r)
	if len(ahead) == 0 || err != nil {
		return err
	}
	if made, err := s.wasMade(p, r); made || err != nil {
		return err
	}
	at, err := s.earlierMove(r, ahead)
	if at == 0 && err == nil {
		at, err = s.dateAfter(r, ahead, resolvedAt)
	}
	if at == 0 || err != nil {
		return err
	}
	given := r.At
	if r.At = at; s.moved != nil {
		s.moved[resolvedAt] = move{given, at}
	}
	return s.sign(p, r)
}

// move is the date that an item of a batch had, and the one that it was given.
type move struct{ from, to uint64 }

// mostMoved is how long after a resolve's date a request still looks for observations that were moved past it.
const mostMoved = 4 * second

// resolvesAhead is Queries.ResolvesAhead for a signed draft whose date may move.
func (s *sealer) resolvesAhead(p *Outcome, r *Draft) ([]query.Dated, uint64, error) {
	finding, from := p.finding, r.At
	switch {
	case r.Dated || r.older || r.Kind != claim.Observe && r.Kind != claim.Resolve,
		s.Registry.View().Level() < identity.CountingLevel: // an earlier release would date a copy before its original
		return nil, 0, nil
	case r.Run != "":
		from -= min(from, mostMoved)
	case r.Kind == claim.Resolve && r.Finding != nil:
		finding, from = *r.Finding, from-min(from, mostMoved)
	case r.Kind == claim.Resolve:
		parent, _, err := s.parentOf(r.Parents[0])
		if err != nil {
			return nil, 0, err
		}
		finding, from = parent.Finding, from-min(from, mostMoved)
	}
	return s.Queries.ResolvesAhead(finding, query.DatedQuery{From: from, To: math.MaxUint64, Run: r.Run, Report: r.Report})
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
func (s *sealer) dateAfter(r *Draft, ahead []query.Dated, resolvedAt uint64) (uint64, error) {
	heard, err := s.Queries.HeardBy(r.At)
	if err != nil {
		return 0, err
	}
	bound := resolvedAt
	switch {
	case !slices.ContainsFunc(ahead, func(c query.Dated) bool { return c.Resolves && c.At == resolvedAt && heard(c) }),
		r.BuiltAt != 0: // which it goes by
		bound, resolvedAt = 0, 0
	case r.Kind == claim.Resolve:
		bound = lastMoved(ahead, resolvedAt, heard)
	case r.Run != "": // all of one import must keep one date
		bound = max(bound, lastMoved(ahead, resolvedAt, heard))
	}
	if last := s.moved[resolvedAt]; resolvedAt != 0 && last.from < r.At {
		bound = max(bound, last.to)
	}
	bound = max(bound, originalOf(ahead, heard))
	if bound < r.At {
		return 0, nil
	}
	return strideAfter(r.At, bound), nil
}

// lastMoved returns the date of the last heard observation that was moved past a resolve, or 0. Each is within a stride of the one before.
func lastMoved(ahead []query.Dated, resolvedAt uint64, heard func(query.Dated) bool) (last uint64) {
	var dates []uint64
	for _, c := range ahead {
		if c.Observes && c.At > resolvedAt && heard(c) {
			dates = append(dates, c.At)
		}
	}
	slices.Sort(dates)
	for _, at := range dates {
		if at <= max(last, resolvedAt)+strideOf(0) {
			last = at
		}
	}
	return last
}

// originalOf returns the date of the first heard claim with a request's run, or 0. That may have been moved, and a copy must follow it.
func originalOf(ahead []query.Dated, heard func(query.Dated) bool) (first uint64) {
	for _, c := range ahead {
		if c.HasRun && heard(c) && (first == 0 || c.At < first) {
			first = c.At
		}
	}
	return first
}
