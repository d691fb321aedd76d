package repair

import (
	"errors"
	"math"
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/reconcile"
	"tallowreach.example/echomem/internal/store"
)

const (
	// One Trace names at most maxTraced ids, and its answer finds at most as many.
	maxTraced = 8 << 10
	// mostTraced bounds the memory of a pull. A node that lacks more takes them once the peer has collected as far.
	mostTraced = 4 << 20
)

// old is a pull's dealings with the claims from before this node's floor. Of those a node takes only what is known to be kept.
//
// A peer that has collected as far vouches for all that it holds, and the pull goes as usual. With any other, the comparison
// leaves the old claims out, and the peer is asked which of them last (lasting.go). The pull wants those, and the
// parents of what it fetches. It traces their ancestors, fetches them all oldest first, and compares again.
type old struct {
	// vouched is the horizon that the peer had collected to as the pull began.
	vouched uint64
	// skip is what the comparison leaves out.
	skip reconcile.Window
	lasting
	// wanted is the claims that have yet to be traced, and traced those that have, and are not held.
	wanted, traced []claim.ID
	// asked is the Trace that the peer has, and fetching is set while all that is expected was traced.
	asked    *wire.Trace
	fetching bool
}

// vouches returns what the store is told of the blocks that come now.
func (o *old) vouches() uint64 {
	if o.fetching {
		return math.MaxUint64
	}
	return o.vouched
}

func (r *Repair) compareAfresh(p *pull, skip reconcile.Window) {
	p.exchange, p.missing, p.comparedAt = reconcile.NewPull(r.links.Rand.Uint64(), skip), nil, 0
}

// narrow starts the comparison again without the old claims, if the peer proves not to vouch for them.
// It does so once, or a pull from a slow peer would chase the floor for ever. The store refuses the few more that come.
func (r *Repair) narrow(s *session) bool {
	p, floor := s.pull, r.store.Expiry().Floor
	if floor <= p.old.vouched || p.old.skip.To != 0 {
		return false
	}
	p.old.skip.To, p.asked = floor, false
	r.startSifting(s)
	return true
}

// noteOrphans notes the parents that supplied blocks lack and that may have expired here, and any block that has.
func (r *Repair) noteOrphans(p *pull, results []store.Result) {
	e := r.store.Expiry()
	for i := range results {
		if errors.Is(results[i].Err, store.ErrExpired) {
			p.old.doubted = append(p.old.doubted, results[i].ID)
			continue
		}
		for _, parent := range results[i].Missing {
			if parent.Clock() < max(e.Floor, e.Horizon) {
				p.old.wanted = append(p.old.wanted, parent)
			}
		}
	}
}

// Want asks for a pull that also fetches some claims from before the floor. It may lapse as Pull does.
func (r *Repair) Want(peer *identity.Node, ids []claim.ID) {
	r.Pull(peer, Mend)
	for _, s := range r.sessions {
		if s.link.Peer().Name == peer.Name && (s.pull != nil || s.due != 0) && len(s.wanted) < maxTraced {
			s.wanted = sortedSet(append(s.wanted, ids...))
		}
	}
}

// takeOld does the next step for the old claims, and reports whether the rest of the pull must wait.
func (r *Repair) takeOld(s *session) bool {
	p, o := s.pull, &s.pull.old
	if p.mark.Mark != nil {
		o.wanted, s.wanted = append(o.wanted, s.wanted...), nil
	}
	switch {
	case r.askWhatLasts(s):
	case o.sifting:
		return false
	case len(o.wanted) == 0 && len(o.traced) == 0 && !o.fetching:
		r.noteTaken(s, o.skip.To)
		return false
	case p.expected > 0:
	case len(o.wanted) > 0:
		o.wanted = sortedSet(o.wanted)
		r.ask(s, &wire.Trace{From: takeLast(&o.wanted)})
	case len(o.traced) > 0:
		o.traced = sortedSet(o.traced)
		n := min(len(o.traced), fetchAhead)
		p.missing, o.traced, o.fetching = o.traced[:n:n], o.traced[n:], true
		r.fetch(s)
	default:
		o.fetching = false
		r.compareAfresh(p, o.skip)
		return false
	}
	return true
}

func (r *Repair) ask(s *session, trace *wire.Trace) {
	s.pull.asked, s.pull.old.asked, s.pull.waitingSince = true, trace, r.links.Now()
	r.links.Send(s.link, trace, nil)
}

// takeLast removes as many ids as one Trace may name.
func takeLast(ids *[]claim.ID) []claim.ID {
	rest := max(0, len(*ids)-maxTraced)
	last := slices.Clone((*ids)[rest:])
	*ids = (*ids)[:rest]
	return last
}

func sortedSet(ids []claim.ID) []claim.ID {
	slices.SortFunc(ids, claim.ID.Compare)
	return slices.Compact(ids)
}

func (r *Repair) onTrace(s *session, msg *wire.Trace) bool {
	if len(msg.From) > maxTraced {
		return false
	}
	answer := new(wire.Traced)
	job := func() (err error) {
		answer.Found, answer.Rest, err = r.store.Ancestors(msg.From, maxTraced)
		return err
	}
	if msg.Search.Before != 0 && len(msg.From) == 0 && !r.admitSearch(s) {
		r.links.Send(s.link, &wire.Traced{Declined: true}, nil)
		return true
	} else if msg.Search.Before != 0 {
		job = r.searchFor(msg, answer)
	}
	var err error
	r.links.WorkFor(s.link, func() { err = job() }, func() {
		if answer.Next.Seq == math.MaxUint64 {
			s.searchBegan = 0
		}
		if r.rangesRead(s.link, err) {
			r.links.Send(s.link, answer, nil)
		}
	})
	return true
}

// onTraced goes on only below the ids that are not held, for this node holds all the ancestors of the others.
func (r *Repair) onTraced(s *session, msg *wire.Traced) bool {
	p := s.pull
	if p == nil || p.old.asked == nil {
		return false
	}
	if msg.Declined {
		// Blocks that are on their way, or being ingested, still need their pull.
		if r.rest(s); p.working || p.expected > 0 || len(p.arrived) > 0 || len(p.open) > 0 {
			r.links.Drop(s.link, "it has declined a search in mid-fetch")
		} else {
			r.end(s)
		}
		return true
	}
	var offered []claim.ID
	var held []store.Status
	var err error
	ids := slices.Concat(msg.Found, msg.Rest)
	r.links.WorkFor(s.link, func() {
		if offered, err = r.store.Wanted(msg.Offers); err == nil {
			held, err = r.store.Held(ids)
		}
	}, func() {
		if !r.rangesRead(s.link, err) {
			return
		}
		o, asked := &p.old, p.old.asked
		p.asked, o.asked, o.wanted = false, nil, append(o.wanted, offered...)
		for i, id := range ids {
			switch {
			case held[i] == store.Accepted:
			case i < len(msg.Found):
				o.traced = append(o.traced, id)
				p.termClaims++
			default:
				o.wanted = append(o.wanted, id)
			}
		}
		if asked.Search.Before == 0 {
			o.fetching = true // even if nothing is to be fetched, the blocks that waited are to be looked for again
		} else if len(asked.From) > 0 || o.advance(msg.Next) {
			p.termClaims += max(len(asked.From), len(msg.Offers))
		}
		if len(o.traced)+len(o.wanted) > mostTraced {
			r.links.Drop(s.link, "it names too many ancestors")
		}
	})
	return true
}

// Unfinished reports whether a pull that began by a moment has fetched a claim from before a clock, and has more to bring.
func (r *Repair) Unfinished(began time.Duration, before uint64) bool {
	return r.find(func(s *session) bool { return s.pull != nil && s.pull.began <= began && s.pull.oldest < before }) != nil
}

// isOutdated drops a link on which the peer fetches by a comparison that no longer holds: blocks have expired since they
// were listed, or this node has stopped vouching for them. The peer's next pull resumes at the cost of a few round trips.
func (r *Repair) isOutdated(s *session, asked []wire.Prefix, found int) bool {
	switch e := r.store.Expiry(); {
	case found < len(asked) && e.Horizon != 0:
		r.links.Drop(s.link, "claims that the peer fetches have expired")
	case found > 0 && e.Collected.Horizon == 0 && wire.ClockOf(asked[0]) < s.vouched:
		r.links.Drop(s.link, "claims that the peer fetches may have expired")
	}
	return s.link.Closed()
}
