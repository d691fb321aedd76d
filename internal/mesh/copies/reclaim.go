package copies

import (
	"slices"

	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/roster"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/store"
)

const (
	// A node reclaims from so many peers at once, each of which looks at up to pageClaims of its pool for one answer.
	reclaimLinks, pageClaims = 4, 4 * maxIDs
)

// A reclaim asks every other permanent node, once, for the pending claims that were signed here. Only a node that may have lost some
// makes one, since it would undo a purge.
type reclaim struct {
	// owed names the nodes that have yet to answer, and queue those of them that are still to be dialled in this round.
	owed, queue []string
	links       []*links.Link
	rounds      backoff
	// called has the nodes that could not be dialled, and have been asked to call back.
	called map[string]bool
	// known has the nodes that have been entered in owed, as of a roster, if this process has found a loss.
	known  map[string]bool
	roster uint64
}

// Resume goes on with a reclaim from the named nodes.
func (c *Copies) Resume(names []string) { c.reclaim.owed = names }

// Lost starts a reclaim from all, unless this process has started one.
func (c *Copies) Lost() {
	if r := &c.reclaim; r.known == nil {
		r.known, r.owed = map[string]bool{}, nil
		r.extend(c.links.Roster())
	}
}

// extend adds the nodes that are new on a roster. The lost disk may have had records that the node has yet to get back.
func (r *reclaim) extend(to *roster.Roster) {
	r.roster, r.owed = to.Hash, slices.Clip(r.owed)
	for _, name := range to.Names() {
		if !r.known[name] {
			r.known[name], r.owed = true, append(r.owed, name)
		}
	}
}

// Reclaiming names the nodes that have yet to answer. Do not write to it.
func (c *Copies) Reclaiming() []string { return c.reclaim.owed }

// AdvanceReclaim dials the next nodes.
func (c *Copies) AdvanceReclaim() {
	r, roster := &c.reclaim, c.links.Roster()
	if r.known != nil && r.roster != roster.Hash {
		r.extend(roster)
	}
	r.links = slices.DeleteFunc(r.links, func(l *links.Link) bool {
		if l.Open() && c.links.Silent(l, links.MaxSilence) {
			c.links.Drop(l, "it does not answer")
		}
		if l.Closed() && !l.Connected() {
			r.called[l.Peer().Name] = slices.Contains(r.owed, l.Peer().Name) && c.askToCallBack(l.Peer())
		}
		return l.Closed()
	})
	if len(r.owed) > 0 && len(r.queue)+len(r.links) == 0 && c.links.Due(r.rounds.until) {
		r.queue = r.owed
		r.rounds.fail(c.links.Now())
	}
	for ; len(r.queue) > 0 && len(r.links) < reclaimLinks; r.queue = r.queue[1:] {
		if n, _ := roster.View.Node(r.queue[0]); n.Name == roster.Self.Name || n.Ephemeral || roster.RankOf(n) == roster.Len() {
			r.settle(r.queue[0])
		} else {
			r.links = append(r.links, c.links.Dial(n, wire.Copy))
		}
	}
}

func (r *reclaim) settle(name string) {
	delete(r.called, name)
	r.owed = slices.DeleteFunc(slices.Clone(r.owed), func(owed string) bool { return owed == name })
}

// Reclaimed takes an answer, and reports whether it was asked for. What it brings has yet to be vouched for.
func (c *Copies) Reclaimed(l *links.Link, msg *wire.Reclaimed, admit func(clock uint64) bool) bool {
	if !slices.Contains(c.reclaim.links, l) {
		return false
	}
	c.links.Ingest(l, msg.Blocks, store.IngestOptions{Admit: admit}, nil, func(results []store.Result) {
		c.lone += uint64(len(results))
		if msg.Next != 0 {
			c.links.Send(l, &wire.Reclaim{From: msg.Next}, nil)
			return
		}
		c.reclaim.settle(l.Peer().Name)
		c.links.Drop(l, "it has given back all that it had")
	})
	return true
}

// GiveBack answers a Reclaim with the next of the pool's claims that were signed on the peer. It reports whether
// the link allows one.
func (c *Copies) GiveBack(l *links.Link, msg *wire.Reclaim) bool {
	if !l.Keeps() {
		return false
	}
	name, answer, seen := l.Peer().Name, &wire.Reclaimed{Cut: c.host.Own()}, 0
	var err error
	c.links.WorkFor(l, func() {
		answer.Next, err = c.store.ScanPool(msg.From, func(p store.Pooled) bool {
			seen++
			if p.Node == name {
				answer.Blocks = p.Block.Pack(answer.Blocks)
			}
			return seen < pageClaims && len(answer.Blocks) < pageBytes
		})
	}, func() {
		if err != nil {
			c.links.Drop(l, err.Error())
		} else {
			c.links.Send(l, answer, nil)
		}
	})
	return true
}
