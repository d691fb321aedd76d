package query

import "tallowreach.example/echomem/internal/store/standing"

// Version sums up what a finding's numbers rest on. Nodes that hold the same give the same,
// and whatever a node learns can only raise Steps, Latest and Records, until claims expire.
type Version struct {
	// Steps counts its claims that can bear on the numbers, and once more each conclusion that is
	// withdrawn, which a retraction in another finding can bring about.
	Steps            int
	Earliest, Latest uint64 // the clocks of those claims
	Records          uint64 // the lab's revocations and voids
}

// clockSpan is the least and the greatest clock among the first so many claims of a dossier.
type clockSpan struct {
	claims           int
	earliest, latest uint64
}

func (c *clockSpan) cover(claims []standing.Claim) {
	if c.claims > len(claims) {
		*c = clockSpan{}
	}
	for ; c.claims < len(claims); c.claims++ {
		clock := claims[c.claims].Clock
		if c.latest = max(c.latest, clock); c.claims == 0 || clock < c.earliest {
			c.earliest = clock
		}
	}
}

// versionAt returns a finding's version at a stage.
func (v *view) versionAt(s *stage, census *standing.Census) (version Version, err error) {
	if s.Steps == 1 && !s.Conclusions { // most findings
		return Version{1, s.Clock, s.Clock, census.Heeded()}, nil
	}
	err = v.withDossier(s, func(d *dossier, n int) error {
		d.clocks.cover(d.claims[:n])
		if version = (Version{n, d.clocks.earliest, d.clocks.latest, census.Heeded()}); !s.Conclusions && !s.head.Thinned() {
			return nil
		}
		r, err := d.reckon(v, s, n, census, true)
		if err != nil {
			return err
		}
		for i, fate := range r.allFates()[:n] {
			if d.claims[i].Trace != 0 && !fate.Live() {
				version.Steps++
			}
		}
		return nil
	})
	return version, err
}
