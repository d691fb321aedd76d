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
	if len(offer.Prefixes) > maxFetch {
		return false
	}
	var lacked []wire.Prefix
	var err error
	m.workFor(l, func() { lacked, err = lackedOf(m.Store, offer.Prefixes) }, func() {
		if err != nil {
			m.drop(l, err.Error())
		} else if len(lacked) > 0 {
			m.owe(debt{peer: l.peer, offered: lacked, newest: lacked[len(lacked)-1].Clock()})
		}
	})
	return true
}

// takeOffered fetches those of the offered claims that have not come by another way meanwhile.
// Should the pull break off, what is left of its debt is to compare.
func (m *Machine) takeOffered(p *pull) {
	offered := p.offered
	p.offered, p.partial, p.preparing = nil, true, true
	var err error
	m.work(func() {
		slices.SortFunc(offered, wire.Prefix.Compare)
		offered, err = lackedOf(m.Store, slices.Compact(offered))
	}, func() {
		if m.repair.pull != p || !m.rangesRead(p.link, err) {
			return
		}
		ids := make([]claim.ID, len(offered))
		for i, prefix := range offered {
			ids[i] = prefix.First()
		}
		p.preparing, p.compared, p.link.heard = false, true, m.now
		m.fetch(p, ids)
		m.finishPull(p)
	})
}

// lackedOf returns those of the rising prefixes that no accepted claim has. A crafted collision hides a claim until a round finds it.
func lackedOf(s Store, prefixes []wire.Prefix) (lacked []wire.Prefix, err error) {
	held, err := idsWith(s, prefixes)
	for _, prefix := range prefixes {
		for len(held) > 0 && wire.PrefixOf(held[0]).Compare(prefix) < 0 {
			held = held[1:]
		}
		if len(held) == 0 || wire.PrefixOf(held[0]) != prefix {
			lacked = append(lacked, prefix)
		}
	}
	return lacked, err
}
