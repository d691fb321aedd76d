package protocol

import (
	"errors"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/coverage"
	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/repair"
	"tallowreach.example/echomem/internal/mesh/roster"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// host is how each part reaches the others. Each part's Host says what its methods are for.
type host struct{ *Machine }

func (h host) Head() uint64        { return h.spread.Head() }
func (h host) Members() roster.Set { return h.tree.Members() }

func (h host) IsSibling(rank int) bool { return h.tree.IsSibling(rank) }

func (h host) Flush(l *links.Link, position uint64) bool { return h.spread.Flush(l, position) }

func (h host) Want(peer *identity.Node, ids []claim.ID) { h.repair.Want(peer, ids) }

func (h host) Watermark(peer *identity.Node) time.Duration {
	return h.coverage.At(h.links.Roster().RankOf(*peer))
}

// ready is what peers are told. An input may have undone the last verdict.
func (h host) ready() bool { return h.verdict.Ready && h.coverage.Admitted() }

func (h host) Greet(l *links.Link, hello *wire.Hello) {
	hello.Ready, hello.Trusted = h.ready(), h.coverage.Trusted()
	hello.Expiry = h.horizons.Tell()
	h.disk.Greet(l, hello)
}

func (h host) Opened(l *links.Link) {
	h.disk.Greeted(l)
	h.horizons.Hear(l, l.Hello().Expiry)
	h.copies.Opened(l)
	switch {
	case !h.takes(l):
		h.links.Drop(l, "this node cannot take part")
	case l.Purpose() == wire.Tree && l.Dialled():
		h.tree.Ask(l, h.ready())
	case l.Purpose() == wire.Repair && !l.Dialled():
		kind := repair.Mend
		if h.Members().Has(h.links.Roster().RankOf(*l.Peer())) && h.links.Now() < h.Watermark(l.Peer())+coverage.Lifetime {
			kind = repair.Audit
		}
		h.repair.Accept(l, kind)
	}
}

// takes reports whether this node can play its part on a link. One that cannot write still serves pulls, and hands over.
func (h host) takes(l *links.Link) bool {
	if l.Purpose() == wire.Tree {
		return h.inTree()
	}
	return h.disk.Writable() || l.Purpose() != wire.Copy || l.Dialled()
}

func (h host) Failed(err error) {
	h.disk.Fail(err)
	for _, l := range h.links.All() {
		if !h.takes(l) {
			h.links.Drop(l, "this node cannot write")
		}
	}
}

func (h host) Mark(l *links.Link) *wire.Mark {
	now, mark := h.links.Now(), h.links.NewMark(l)
	mark.Ready, mark.Busy, mark.Ages = h.ready(), h.repair.Busy(), h.coverage.Ages(now)
	mark.Assumed, mark.Excused = h.coverage.Excused()
	mark.Expiry = h.horizons.Tell()
	if l.Purpose() == wire.Tree {
		if mark.Members = h.tree.Members(); l.Dialled() {
			mark.Members = h.tree.Subtree()
		}
		mark.Healing, mark.Epochs = h.coverage.Healing(now), h.disk.EpochsFor(l)
	}
	return mark
}

func (h host) Heard(l *links.Link, mark links.Heard) {
	h.tree.Hear(l, mark)
	if h.horizons.Hear(l, mark.Expiry) {
		h.repair.Pull(l.Peer(), repair.Mend)
	}
	h.disk.Learn(mark.Epochs...)
	h.coverage.Heal(mark.At + min(mark.Healing, coverage.Lifetime))
	if l.Level() {
		h.merge(mark)
	}
}

func (h host) Pulled(l *links.Link, mark links.Heard) {
	h.merge(mark)
	h.rounds.Met(l.Peer())
	h.horizons.Pulled(l, mark)
}

func (h host) Vouched(told *wire.Expiry) uint64    { return h.horizons.Vouched(told) }
func (h host) ClockAt(moment time.Duration) uint64 { return h.horizons.ClockAt(moment) }
func (h host) Doubtful() uint64                    { return h.horizons.Doubtful() }

func (h host) merge(mark links.Heard) {
	if mark.Assumed != 0 {
		h.coverage.Excuse(h.links.Now(), mark.Assumed, h.links.Roster().Read(mark.Excused, mark.Order))
	}
	h.coverage.Merge(mark.At, mark.Ages, mark.Order, mark.Ready)
}

func (h host) Progressed() {
	if h.ready() {
		h.coverage.Heal(h.links.Now() + coverage.Lifetime)
	}
}

func (h host) Withheld(peer *identity.Node) {
	h.links.Log.Warn("a peer has claims that the tree should have brought", "peer", peer.Name)
	if up := h.tree.Uplink(); up != nil {
		h.links.Shun(up, errors.New("its marks cover claims that it has not sent"))
	}
}
