package health

import (
	"time"

	"tallowreach.example/echomem/internal/mesh/links"
)

// farTrip is the longest round trip between two machines of one site.
const farTrip = 8 * time.Millisecond

// distances has the least round trip to each address that this node has dialled. One slow handshake proves nothing.
type distances map[string]time.Duration

func (d distances) note(l *links.Link) {
	if least, known := d[l.Peer().Address]; l.RoundTrip() > 0 && (!known || l.RoundTrip() < least) {
		d[l.Peer().Address] = l.RoundTrip()
	}
}

// zonesWarning says why a 201 may not outlast a site, or why this node can give none.
func (t *Table) zonesWarning() string {
	r := t.links.Roster()
	switch required := r.View.ZonesRequired(); {
	case required && r.Self.Zone == "":
		return "the lab requires zones and this node has none, so its publishes get 202; set zone in its settings, and restart it"
	case t.config.CutOff != nil && t.config.CutOff():
		return "no node in another zone answers, so publishes get 202, and are lost if this zone is; if the other zones are gone, enrol a node in a new one"
	case required:
		return ""
	}
	for rank := range r.Nodes {
		if t.distances[r.Nodes[rank].Address] > farTrip {
			return "some peers are over " + farTrip.String() + " away and the lab does not require zones, so both copies of a 201 may be in one site; " +
				"set each node's zone, and run `echomem zones require`"
		}
	}
	return ""
}
