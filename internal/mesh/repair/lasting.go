package repair

import (
	"math"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/reconcile"
	"tallowreach.example/echomem/internal/store"
	"tallowreach.example/echomem/internal/store/expiry"
)

// lasting is the puller's side of a store.Lasting, which the peer runs a part at a time. It searches the claims that the peer
// has yet to collect. Those from before the peer's horizon are too many, so the peer is asked only about the doubted.
type lasting struct {
	// doubted is old claims that the peer holds and this node does not. While sifting, the comparison is one that finds them.
	doubted []claim.ID
	sifting bool
	// search is the next part to ask for. It has begun once it has a Before.
	search wire.Search
}

// source is one run of a peer, within which its seqs stay the same.
type source struct {
	process uint64
	taken   expiry.Taken
}

// takenFrom returns what earlier pulls have taken from the peer of s. A whole search can take longer than a watermark lasts.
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

// startSifting compares the claims from before the peer's horizon, unless this node has had them:
// it has covered the peer since, or a pull that gave way got that far.
func (r *Repair) startSifting(s *session) {
	p, skip := s.pull, s.pull.old.skip
	var horizon uint64
	if told := p.mark.Expiry; told != nil {
		horizon = min(told.Horizon, skip.To)
	}
	if got := r.takenFrom(s).Clock; !r.coveredSince(s.link.Peer(), horizon) && (got < horizon || got == math.MaxUint64) {
		p.old.sifting, skip = true, reconcile.Window{From: horizon, To: math.MaxUint64}
	}
	r.compareAfresh(p, skip)
}

func (r *Repair) coveredSince(node *identity.Node, clock uint64) bool {
	return r.host.ClockAt(r.host.Watermark(node)) >= clock
}

// askWhatLasts reports whether it has had anything to ask.
func (r *Repair) askWhatLasts(s *session) bool {
	p, o := s.pull, &s.pull.old
	if o.sifting && p.comparedAt != 0 {
		o.sifting = false
		r.compareAfresh(p, o.skip)
	}
	switch {
	case len(o.doubted) > 0:
		r.ask(s, &wire.Trace{From: takeLast(&o.doubted), Search: wire.Search{Before: max(1, r.store.Expiry().Floor)}})
	case o.sifting || o.skip.To == 0 || o.search.At.Seq == math.MaxUint64:
		return false
	case o.search.Before == 0:
		below := claim.MakeID(o.skip.To, [32]byte{})
		var digest uint64
		r.work(s, func() (err error) { digest, err = r.store.RetractionsDigest(below); return err }, func() {
			o.search = wire.Search{Before: o.skip.To, Taken: r.takenFrom(s), Retractions: digest, At: expiry.Cursor{Below: below}}
		})
	default:
		search, all := o.search, r.links.Roster()
		for rank := range all.Nodes {
			if rank == all.Rank || r.coveredSince(&all.Nodes[rank], search.Before) {
				search.Covered = append(search.Covered, all.Keys[rank])
			}
		}
		r.ask(s, &wire.Trace{Search: search})
	}
	return true
}

// advance takes where the peer's search has got to, if that is further on.
func (l *lasting) advance(to expiry.Cursor) (further bool) {
	if further = to.Seq > l.search.At.Seq || to.Below.Compare(l.search.At.Below) < 0; further {
		l.search.At = to
	}
	return further
}

// admitSearch lets the peer of s go on with its search. All that find a node stale pull from it, and must search it until it has collected.
// Together they would starve its pull or its collection, so it serves one at a time, and one keeps the others out for a term at most.
// The neighbours of a node that is not behind need not wait, since its watermark travels through them.
func (r *Repair) admitSearch(s *session) bool {
	now := r.links.Now()
	searches := func(o *session) bool { return o.searchBegan != 0 && now < o.searchBegan+term }
	if !searches(s) {
		if r.find(searches) != nil && (!r.ready || r.Busy() || !r.isNeighbour(s.link.Peer())) {
			return false
		}
		s.searchBegan = now
	}
	return true
}

func (r *Repair) isNeighbour(peer *identity.Node) bool {
	return slices.ContainsFunc(r.links.All(), func(l *links.Link) bool { return l.Open() && l.Purpose() == wire.Tree && l.Peer().Name == peer.Name })
}

// searchFor returns the job that answers one part of a peer's search. This node's marks carry the
// watermarks of nodes that the peer has not covered, so it offers their old claims as it does its own.
func (r *Repair) searchFor(msg *wire.Trace, answer *wire.Traced) func() error {
	search, all, covered := &msg.Search, r.links.Roster(), map[string]bool{}
	for _, key := range search.Covered {
		if rank, found := slices.BinarySearch(all.Keys, key); found {
			covered[all.Nodes[rank].Name] = true
		}
	}
	policy, _ := r.links.Registry.View().Retention()
	l := store.Lasting{
		Before: search.Before, KeepCount: int(policy.KeepCount), Taken: search.Taken, Retractions: search.Retractions, At: search.At,
		Among: msg.From, Node: all.Self.Name, Late: covered[all.Self.Name], Away: func(node string) bool { return !covered[node] },
	}
	return func() (err error) {
		answer.Offers, err = r.store.NextLasting(&l)
		answer.Next = l.At
		return err
	}
}
