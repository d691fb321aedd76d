package publish

import (
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/pool"
)

// What a claim must follow is on the other side of its finding: accepted, pending, or earlier in its batch.
//
// A retraction whose parent is unknown may be in any finding. So it follows all its origin's statements, and they it. That is a
// guess, and so is a pending clock, which may come from an id that was mistyped. No guess is followed if it is too far ahead.

// A side is a finding's retractions, or else its observations and derivations. The finding is zero if it is not known.
type side struct {
	finding     claim.FindingID
	retractions bool
}

// sealed is a claim on a side of a batch.
type sealed struct {
	clock, ownTime uint64
	// byID is set in a retraction that goes by its id, and unfounded if the clock may come from a mistyped id.
	byID, unfounded bool
}

// noteSide remembers an item of a batch that has a side.
func (s *sealer) noteSide(p *Outcome, r *Draft) {
	own := (side{p.finding, p.kind == claim.Retract})
	if r.hasSide(p) {
		s.sides[own] = append(s.sides[own], sealed{p.ID.Clock(), r.OwnTime(), own.retractions && r.older, p.unfounded})
	}
}

func (r *Draft) hasSide(p *Outcome) bool { return p.finding != claim.FindingID{} || r.orphan }

// believed returns the highest clock that a node with a right clock can have given a claim.
func (r *Draft) believed() uint64 { return uint64(r.Now.Add(MaxAhead).UnixMicro()) }

func (r *Draft) tooFarAhead(clock uint64) bool { return clock > r.believed() }

// timesToPass returns the times, from p's own on, of its origin's claims on the other side, and whether any may be a guess.
func (s *sealer) timesToPass(p *Outcome, r *Draft) (times []uint64, guessed bool, err error) {
	other := pool.Side{Origin: s.agent.Name(), Finding: p.finding, Retractions: p.kind != claim.Retract, OwnTimes: !r.older, From: r.At, Believed: r.believed()}
	if p.kind == claim.Retract && r.older {
		other.From = p.ID.Clock()
	}
	if r.Dated && r.orphan {
		return nil, false, nil
	} else if !r.Dated { // first, since a claim leaves the pool only once it is accepted
		times = s.Queries.PendingTimes(other)
	}
	guessed = r.orphan || len(times) > 0 || len(s.sides[side{retractions: true}]) > 0
	read := s.Queries.AcceptedTimes
	if r.orphan {
		read = s.acceptedAnywhere
	}
	accepted, err := read(other)
	return slices.Concat(times, accepted, s.timesInBatch(other)), guessed, err
}

func (s *sealer) timesInBatch(of pool.Side) (times []uint64) {
	add := func(on side) {
		for _, c := range s.sides[on] {
			time, sure := c.ownTime, on.finding == of.Finding
			if c.byID || !of.Retractions && !of.OwnTimes {
				time, sure = c.clock, sure && !c.unfounded
			}
			if time >= of.From && (sure || time <= of.Believed) {
				times = append(times, time)
			}
		}
	}
	switch {
	case of.Retractions:
		add(side{of.Finding, true})
		add(side{retractions: true})
	case of.Finding != claim.FindingID{}:
		add(side{of.Finding, false})
	default:
		for on := range s.sides {
			if !on.retractions {
				add(on)
			}
		}
	}
	return times
}

// longestLook is how far back the whole store is read for a retraction whose parent is unknown.
const longestLook = 10 * time.Second

// looked is the last answer of that reading, which serves the later items of a batch.
type looked struct {
	side  pool.Side
	times []uint64
}

// acceptedAnywhere is Store.AcceptedTimes for an unknown finding. A request that is older than the longest look follows all before that, unread.
func (s *sealer) acceptedAnywhere(of pool.Side) (times []uint64, err error) {
	if floor := of.Believed - uint64((MaxAhead + longestLook).Microseconds()); of.From < floor {
		of.From, times = floor, []uint64{floor}
	}
	if last := s.looked.side; last.Origin == "" || last.From > of.From || last.OwnTimes != of.OwnTimes {
		all, err := s.Queries.AcceptedTimes(of)
		if err != nil {
			return nil, err
		}
		s.looked = looked{of, all}
	}
	for _, time := range s.looked.times {
		if time >= of.From {
			times = append(times, time)
		}
	}
	return times, nil
}
