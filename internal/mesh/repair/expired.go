package repair

import (
	"errors"
	"math"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/reconcile"
	"tallowreach.example/echomem/internal/store"
	"tallowreach.example/echomem/internal/store/expiry"
)

// One Trace names at most maxTraced ids, and its answer finds at most as many.
const maxTraced = 8 << 10

// old is a pull's dealings with the claims from before this node's floor. It takes them if the peer has
// collected as far, since the peer then keeps them for a reason. Otherwise it takes only the retractions, what a
// store.Lasting finds there, and the ancestors of what it fetches: it traces their ids, fetches them oldest first, and compares again.
type old struct {
	// vouched is the horizon that the peer had collected to as the pull began.
	vouched uint64
	// skip is what the comparison leaves out.
	skip reconcile.Window

	// The peer has listed all that lasts from before listed, and is listing that from before listing. Its
	// retractions have got down to below, which is then zero, and the rest up to position.
	listed, listing, position uint64
	below                     claim.ID
	// taken is what need not be listed again. The whole list can take longer than a watermark lasts.
	taken expiry.Taken
	// refused is set if the store has refused a block as expired since the last listing began.
	refused bool

	// wanted is the ancestors that have yet to be traced, and traced those that have, and are not held.
	wanted, traced []claim.ID
	// tracing is the ids of the Trace that the peer has, and fetching is set while all that is expected was traced.
	tracing  []claim.ID
	fetching bool
}

// source is one run of a peer, within which its seqs stay the same.
type source struct {
	process uint64
	taken   expiry.Taken
}

// takenFrom returns what earlier pulls have taken from the peer of s.
func (r *Repair) takenFrom(s *session) expiry.Taken {
	if last := r.sources[s.link.Peer().Name]; last.process == s.link.Hello().Process {
		return last.taken
	}
	return expiry.Taken{}
}

// noteTaken records that the pull has brought all that lasts from before a clock, so that it counts even if the pull gives way.
func (r *Repair) noteTaken(s *session, clock uint64) {
	if clock != 0 {
		r.sources[s.link.Peer().Name] = source{s.link.Hello().Process, expiry.Taken{Seq: s.pull.head, Clock: clock}}
	}
}

// mustList reports whether the pull may have missed a claim that lasts. A rise of the floor is no reason by itself: the
// comparison still covers what it has passed, and a pull from a slow peer would chase the floor for ever.
func (o *old) mustList(floor uint64) bool {
	return o.listing == 0 && floor > max(o.vouched, o.listed) && (o.listed == 0 || o.listed < o.skip.To || o.refused)
}

// vouches returns what the store is told of the blocks that come now.
func (o *old) vouches() uint64 {
	if o.fetching {
		return math.MaxUint64
	}
	return o.vouched
}

func (r *Repair) compareAfresh(p *pull) {
	p.exchange, p.missing, p.comparedAt = reconcile.NewPull(r.links.Rand.Uint64(), p.old.skip), nil, 0
}

// narrow starts the comparison again without the old claims, if the peer proves not to vouch for them.
// Should the floor rise further, the store refuses the few more that come.
func (r *Repair) narrow(p *pull) bool {
	floor := r.store.Expiry().Floor
	if floor <= p.old.vouched || p.old.skip.To != 0 {
		return false
	}
	p.old.skip.To, p.asked = floor, false
	r.compareAfresh(p)
	return true
}

// noteOrphans notes the parents that supplied blocks lack and that may have expired here, and any block that has.
func (r *Repair) noteOrphans(p *pull, results []store.Result) {
	e := r.store.Expiry()
	for i := range results {
		if errors.Is(results[i].Err, store.ErrExpired) {
			p.old.refused = true
			continue
		}
		for _, parent := range results[i].Missing {
			if parent.Clock() < max(e.Floor, e.Horizon) {
				p.old.wanted = append(p.old.wanted, parent)
			}
		}
	}
}

// fetchAncestors does the next step for the wanted ancestors, and reports whether the rest of the pull must wait.
func (r *Repair) fetchAncestors(s *session) bool {
	p, o := s.pull, &s.pull.old
	if floor := r.store.Expiry().Floor; p.mark.Mark != nil && o.mustList(floor) {
		o.listing, o.position, o.below, o.refused = floor, 0, claim.MakeID(floor, [32]byte{}), false
	}
	switch {
	case o.below != claim.ID{}:
		r.askForRetractions(s)
	case o.listing != 0:
		late := r.coveredSince(s.link.Peer(), o.listing)
		o.tracing, p.asked, p.waitingSince = []claim.ID{}, true, r.links.Now()
		r.links.Send(s.link, &wire.Trace{Before: o.listing, Position: o.position, Taken: o.taken, Late: late, Covered: r.allCoveredSince(o.listing)}, nil)
	case len(o.wanted) == 0 && len(o.traced) == 0 && !o.fetching:
		r.noteTaken(s, o.listed)
		return false
	case p.expected > 0:
	case len(o.wanted) > 0:
		o.wanted = sortedSet(o.wanted)
		last := max(0, len(o.wanted)-maxTraced)
		o.wanted, o.tracing = o.wanted[:last], slices.Clone(o.wanted[last:])
		p.asked, p.waitingSince = true, r.links.Now()
		r.links.Send(s.link, &wire.Trace{From: o.tracing}, nil)
	case len(o.traced) > 0:
		o.traced = sortedSet(o.traced)
		n := min(len(o.traced), fetchAhead)
		p.missing, o.traced, o.fetching = o.traced[:n:n], o.traced[n:], true
		r.fetch(s)
	default:
		o.fetching, o.skip.To = false, max(o.skip.To, o.listed)
		r.compareAfresh(p)
		return false
	}
	return true
}

func (r *Repair) coveredSince(node *identity.Node, clock uint64) bool {
	return r.host.ClockAt(r.host.Watermark(node)) >= clock
}

// allCoveredSince returns the keys of the nodes whose old claims this one has had, itself included.
func (r *Repair) allCoveredSince(clock uint64) (keys []uint64) {
	all := r.links.Roster()
	for rank := range all.Nodes {
		if rank == all.Rank || r.coveredSince(&all.Nodes[rank], clock) {
			keys = append(keys, all.Keys[rank])
		}
	}
	return keys
}

// awayFrom returns the test for the other nodes. This node's marks may carry their watermarks, so it must offer their old claims as it does its own.
func (r *Repair) awayFrom(covered []uint64) func(node string) bool {
	all, names := r.links.Roster(), map[string]bool{}
	for _, key := range covered {
		if rank, found := slices.BinarySearch(all.Keys, key); found {
			names[all.Nodes[rank].Name] = true
		}
	}
	return func(node string) bool { return !names[node] }
}

func (r *Repair) askForRetractions(s *session) {
	p, trace := s.pull, &wire.Trace{From: []claim.ID{s.pull.old.below}, Retractions: true}
	r.work(s, func() (err error) { _, trace.Digest, err = r.store.Retractions(trace.From[0], 0); return err }, func() {
		p.old.tracing, p.asked, p.waitingSince = trace.From, true, r.links.Now()
		r.links.Send(s.link, trace, nil)
	})
}

func sortedSet(ids []claim.ID) []claim.ID {
	slices.SortFunc(ids, claim.ID.Compare)
	return slices.Compact(ids)
}

func (r *Repair) onTrace(s *session, msg *wire.Trace) bool {
	if len(msg.From) > maxTraced || msg.Retractions && len(msg.From) != 1 {
		return false
	}
	answer := new(wire.Traced)
	var err error
	policy, _ := r.links.Registry.View().Retention()
	lasting := store.Lasting{
		Before: msg.Before, KeepCount: int(policy.KeepCount), Late: msg.Late, From: msg.Position, Taken: msg.Taken,
		Node: r.links.Roster().Self.Name, Away: r.awayFrom(msg.Covered),
	}
	r.links.WorkFor(s.link, func() {
		switch {
		case msg.Retractions:
			var digest uint64
			if answer.Found, digest, err = r.store.Retractions(msg.From[0], maxTraced); digest == msg.Digest {
				answer.Found = nil
			}
		case msg.Before != 0:
			answer.Found, err = r.store.NextLasting(&lasting)
			answer.Position, answer.Offers = lasting.From, lasting.Offers
		default:
			answer.Found, answer.Rest, err = r.store.Ancestors(msg.From, maxTraced)
		}
	}, func() {
		if r.rangesRead(s.link, err) {
			r.links.Send(s.link, answer, nil)
		}
	})
	return true
}

// onTraced goes on only below the ids that are not held, for this node holds all the ancestors of the others.
func (r *Repair) onTraced(s *session, msg *wire.Traced) bool {
	p := s.pull
	if p == nil || p.old.tracing == nil {
		return false
	}
	var ids []claim.ID
	var held []store.Status
	var err error
	r.links.WorkFor(s.link, func() {
		if ids, err = r.store.Wanted(msg.Offers); err == nil {
			ids = slices.Concat(msg.Found, msg.Rest, ids)
			held, err = r.store.Held(ids)
		}
	}, func() {
		if !r.rangesRead(s.link, err) {
			return
		}
		for i, id := range ids {
			switch {
			case held[i] == store.Accepted:
			case i < len(msg.Found) && p.old.listing == 0:
				p.old.traced = append(p.old.traced, id)
				p.termClaims++
			default:
				p.old.wanted = append(p.old.wanted, id)
			}
		}
		switch p.asked, p.old.tracing = false, nil; {
		case p.old.listing == 0:
			// Even if nothing is to be fetched, the blocks that waited are to be looked for again.
			p.old.fetching = true
		case p.old.below != claim.ID{}:
			if p.old.below = (claim.ID{}); len(msg.Found) == maxTraced {
				p.old.below = msg.Found[maxTraced-1]
			}
		case msg.Position == math.MaxUint64:
			p.old.listed, p.old.listing = p.old.listing, 0
			p.old.taken = expiry.Taken{Seq: p.head, Clock: p.old.listed}
		case msg.Position > p.old.position:
			p.old.position, p.termClaims = msg.Position, p.termClaims+len(msg.Found)+len(msg.Offers)
		}
		if len(p.old.traced)+len(p.old.wanted) > mostTraced {
			r.links.Drop(s.link, "it names too many ancestors")
		}
	})
	return true
}

// mostTraced bounds the memory of a pull. A node that lacks more takes them once the peer has collected as far.
const mostTraced = 4 << 20

// hasExpired drops a link on which fewer blocks are to be had than the peer fetched, if that may be because they
// have expired since they were listed. The peer's next pull resumes at the cost of a few round trips.
func (r *Repair) hasExpired(s *session, found, asked int) bool {
	expired := found < asked && r.store.Expiry().Horizon != 0
	if expired {
		r.links.Drop(s.link, "claims that the peer fetches have expired")
	}
	return expired
}
