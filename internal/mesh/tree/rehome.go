package tree

import (
	"time"

	"tallowreach.example/echomem/internal/mesh/links"
)

const (
	// No node moves for stayAfterJoin once a newcomer has come or got level. The better uplink is likely to be one of
	// those, and they are busy filling each other.
	stayAfterJoin = 10 * time.Second
	// A path is far if its round trip is over farTrip.
	farTrip = 5 * time.Millisecond
)

// farther reports whether a's path is far, and b's much shorter.
func farther(a, b *links.Link) bool { return a.RoundTrip() > max(farTrip, 4*b.RoundTrip()) }

// isBetter reports whether l would make a better uplink than the present one.
//
// Readiness comes first, and then nearness: each node but the first at a site ends up under one at that site, so a
// tree crosses to the site once. Last comes the layout, which follows the zones and undoes what failures and a ragged start do.
func (t *Tree) isBetter(l *links.Link) bool {
	up := t.uplink.link
	return !t.record.ready || farther(up, l) || !farther(l, up) && t.isHigher(t.placeOf(l))
}

// isHigher reports whether a place fits this node better than the uplink's does.
func (t *Tree) isHigher(place int) bool {
	return t.layout.fit(place, t.place()) > t.layout.fit(t.placeOf(t.uplink.link), t.place())
}

// rehome dials some nodes that may be better than the uplink, and reports whether there were any.
func (t *Tree) rehome() bool {
	s, up, looks := &t.search, t.uplink.link, 1
	if up.RoundTrip() > farTrip {
		looks = fanOut / 2
	} else if t.record.ready && t.layout.fit(t.placeOf(up), t.place()) == parent {
		return false
	}
	if len(s.candidates) == 0 {
		s.candidates = t.candidates()
	}
	for ; len(s.candidates) > 0 && len(s.joining) < looks; s.candidates = s.candidates[1:] {
		if place := s.candidates[0]; !t.record.ready || t.members.Has(t.layout.ranks[place]) && (looks > 1 || t.isHigher(place)) {
			t.dial(place)
		}
	}
	return len(s.joining) > 0
}
