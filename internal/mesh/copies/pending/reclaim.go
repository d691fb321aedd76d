package pending

import (
	"slices"

	"tallowreach.example/echomem/internal/mesh/copies/peers"
	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/roster"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/store"
)

const (
	// A node reclaims from so many peers at once, each of which looks at up to pageClaims of its pool for one answer.
	reclaimLinks, pageClaims = 4, 4 * peers.MaxIDs
)

// A Reclaim asks every other permanent node, once, for the pending claims that were signed here. Only a node that may have lost some
// makes one, since it would undo a purge.
type Reclaim struct {
	node
	// found is told how many claims each answer has brought.
	found func(claims uint64)
	// owed names the nodes that have yet to answer, and queue those of them that are still to be dialled in this round.
	owed, queue []string
	asking      []*links.Link
	rounds      peers.Backoff
	// called has the nodes that could not be dialled, and have been asked to call back.
	called map[string]bool
	// known has the nodes that have been entered in owed, as of a roster, if this process has found a loss.
	known  map[string]bool
	roster uint64
}

// Resume goes on with a reclaim from the named nodes.
func (r *Reclaim) Resume(names []string) { r.owed = names }

// Lost starts a reclaim from all, unless this process has started one.
func (r *Reclaim) Lost() {
	if r.known == nil {
		r.known, r.owed = map[string]bool{}, nil
		r.extend(r.links.Roster())
	}
}

// extend adds the nodes that are new on a roster. The lost disk may have had records that the node has yet to get back.
func (r *Reclaim) extend(to *roster.Roster) {
	r.roster, r.owed = to.Hash, slices.Clip(r.owed)
	for _, name := range to.Names() {
		if !r.known[name] {
			r.known[name], r.owed = true, append(r.owed, name)
		}
	}
}

// Owed names the nodes that have yet to answer. Do not write to it.
func (r *Reclaim) Owed() []string { return r.owed }

// Advance dials the next nodes.
func (r *Reclaim) Advance() {
	roster := r.links.Roster()
	if r.known != nil && r.roster != roster.Hash {
		r.extend(roster)
	}
	r.asking = slices.DeleteFunc(r.asking, func(l *links.Link) bool {
		if l.Open() && r.links.Silent(l, links.MaxSilence) {
			r.links.Drop(l, "it does not answer")
		}
		if l.Closed() && !l.Connected() {
			r.called[l.Peer().Name] = slices.Contains(r.owed, l.Peer().Name) && r.peers.AskToCallBack(l.Peer())
		}
		return l.Closed()
	})
	if len(r.owed) > 0 && len(r.queue)+len(r.asking) == 0 && r.links.Due(r.rounds.Until) {
		r.queue = r.owed
		r.rounds.Fail(r.links.Now())
	}
	for ; len(r.queue) > 0 && len(r.asking) < reclaimLinks; r.queue = r.queue[1:] {
		if n, _ := roster.View.Node(r.queue[0]); n.Name == roster.Self.Name || n.Ephemeral || roster.RankOf(n) == roster.Len() {
			r.settle(r.queue[0])
		} else {
			r.asking = append(r.asking, r.links.Dial(n, wire.Copy))
		}
	}
}

func (r *Reclaim) settle(name string) {
	delete(r.called, name)
	r.owed = slices.DeleteFunc(slices.Clone(r.owed), func(owed string) bool { return owed == name })
}

// CalledBack takes a copy link that a peer has opened for this node, and reports whether the Reclaim had asked for it.
func (r *Reclaim) CalledBack(l *links.Link) bool {
	if !r.called[l.Peer().Name] {
		return false
	}
	delete(r.called, l.Peer().Name)
	r.asking = append(r.asking, l)
	return true
}

// Opened reports whether a link is the Reclaim's, and if so asks on it.
func (r *Reclaim) Opened(l *links.Link) bool {
	own := slices.Contains(r.asking, l)
	if own {
		r.links.Send(l, new(wire.Reclaim), nil)
	}
	return own
}

// Reclaimed takes an answer, and reports whether it was asked for. What it brings has yet to be vouched for.
func (r *Reclaim) Reclaimed(l *links.Link, msg *wire.Reclaimed, admit func(clock uint64) bool) bool {
	if !slices.Contains(r.asking, l) {
		return false
	}
	r.links.Ingest(l, msg.Blocks, store.IngestOptions{Admit: admit}, nil, func(results []store.Result) {
		r.found(uint64(len(results)))
		if msg.Next != 0 {
			r.links.Send(l, &wire.Reclaim{From: msg.Next}, nil)
			return
		}
		r.settle(l.Peer().Name)
		r.links.Drop(l, "it has given back all that it had")
	})
	return true
}

// GiveBack answers a Reclaim with the next of the pool's claims that were signed on the peer. It reports whether
// the link allows one.
func (r *Reclaim) GiveBack(l *links.Link, msg *wire.Reclaim) bool {
	if !l.Keeps() {
		return false
	}
	name, answer, seen := l.Peer().Name, &wire.Reclaimed{Cut: r.own()}, 0
	var err error
	r.links.WorkFor(l, func() {
		answer.Next, err = r.store.ScanPool(msg.From, func(p store.Pooled) bool {
			seen++
			if p.Node == name {
				answer.Blocks = p.Block.Pack(answer.Blocks)
			}
			return seen < pageClaims && len(answer.Blocks) < peers.PageBytes
		})
	}, func() {
		if err != nil {
			r.links.Drop(l, err.Error())
		} else {
			r.links.Send(l, answer, nil)
		}
	})
	return true
}
