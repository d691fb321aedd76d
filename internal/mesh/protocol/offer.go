package protocol

import (
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// offer names claims to l's peer, which fetches those that it lacks. A peer that does not keep up is told to compare.
//
// Each claim that a node accepts is thus pushed or offered on each of its tree links, once. Neighbours need not compare
// again after a link's start, which would cost as much as one is behind the other, however little there was to find.
func (m *Machine) offer(l *link, ids []claim.ID) {
	for _, id := range ids {
		l.offers = append(l.offers, wire.PrefixOf(id))
	}
	if len(l.offers) > maxOffered {
		l.offers = nil
		l.nudge(m.live.newest)
	}
}

// feedOffers sends all that is to be offered, and reports whether there was any. It goes before any live claim that cites it.
func (m *Machine) feedOffers(l *link) bool {
	offers := l.offers
	l.offers = nil
	slices.SortFunc(offers, wire.Prefix.Compare)
	for chunk := range slices.Chunk(offers, maxFetch) {
		m.send(l, &wire.Offer{Prefixes: chunk})
	}
	return len(offers) > 0
}

func (m *Machine) onOffer(l *link, offer *wire.Offer) bool {
	if len(offer.Prefixes) == 0 || len(offer.Prefixes) > maxFetch {
		return false
	}
	m.owe(debt{peer: l.peer, offered: offer.Prefixes, newest: offer.Prefixes[len(offer.Prefixes)-1].Clock()})
	return true
}

// takeOffered fetches those of the offered claims that this node lacks. Should the pull break off, its debt is to compare.
func (m *Machine) takeOffered(p *pull) {
	offered := p.offered
	p.offered, p.partial, p.preparing = nil, true, true
	var err error
	m.work(func() { offered, err = sift(m.Store, offered) }, func() {
		if m.repair.pull != p || !m.rangesRead(p.link, err) {
			return
		}
		ids := make([]claim.ID, len(offered))
		for i := range ids {
			ids[i] = offered[i].First()
		}
		p.preparing, p.compared, p.link.heard = false, true, m.now
		m.fetch(p, ids)
		m.finishPull(p)
	})
}

// sift returns, in order, the prefixes that no accepted claim has. A crafted collision hides a claim until a round finds it.
func sift(s Store, prefixes []wire.Prefix) (lacked []wire.Prefix, err error) {
	slices.SortFunc(prefixes, wire.Prefix.Compare)
	for chunk := range slices.Chunk(slices.Compact(prefixes), maxFetch) {
		held, err := idsWith(s, chunk)
		if err != nil {
			return nil, err
		}
		for _, prefix := range chunk {
			for len(held) > 0 && wire.PrefixOf(held[0]).Compare(prefix) < 0 {
				held = held[1:]
			}
			if len(held) == 0 || wire.PrefixOf(held[0]) != prefix {
				lacked = append(lacked, prefix)
			}
		}
	}
	return lacked, nil
}
