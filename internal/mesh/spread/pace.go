package spread

import "time"

const (
	// The root collects claims for between minWave and maxWave before it sends them down. It waits the longest from
	// fullWaveLoad, in claims a second times nodes.
	minWave      = time.Millisecond
	maxWave      = 150 * time.Millisecond
	fullWaveLoad = 20_000
	// A lab of over shallowNodes has a third level, which adds a hop each way. Its waves last deepWave at most.
	shallowNodes = 111
	deepWave     = 125 * time.Millisecond
	// In a burst a wave leaves once it has about fullWave claims, but no sooner than burstWave. More would save little,
	// and take longer at every hop.
	fullWave  = 320
	burstWave = 60 * time.Millisecond
	// pushesPerWave limits how often a node passes on its children's claims.
	pushesPerWave = 5

	// A root sends each child a frame within busySlack of the longest wave while the lab makes over busyRate claims a
	// second, and else every idleBeat. Other nodes allow beatSlack for its wave to reach them before they send their
	// own, so that only the children of a silent node, and not its whole subtree, look for another uplink.
	busySlack = 10 * time.Millisecond
	idleBeat  = 450 * time.Millisecond
	busyRate  = 50
	beatSlack = 60 * time.Millisecond

	// A mark goes up every leafMarks, or every innerMarks if it also speaks for children or the lab is late.
	leafMarks  = 600 * time.Millisecond
	innerMarks = 250 * time.Millisecond
)

// usualWave follows the load. Waiting saves each node wake-ups, which is worth nothing when claims are few, and
// little when nodes are few, for then publishing is most of the cost.
func (s *Spread) usualWave() time.Duration {
	load := time.Duration(s.log.rate.perSecond() * s.links.Roster().Len())
	return max(minWave, s.longestWave()*min(load, fullWaveLoad)/fullWaveLoad)
}

func (s *Spread) longestWave() time.Duration {
	if s.links.Roster().Len() > shallowNodes {
		return deepWave
	}
	return maxWave
}

// waveLength is the usual wave, cut short in a burst.
func (s *Spread) waveLength() time.Duration {
	return min(s.usualWave(), max(burstWave, fullWave*time.Second/time.Duration(1+s.log.burst.perSecond())))
}

// newsGap is the least time between marks that only bring news. A larger lab has more news, and more nodes to wake.
func (s *Spread) newsGap() time.Duration {
	return min(maxWave, minWave*time.Duration(s.links.Roster().Len()))
}

func (s *Spread) beat(leads bool) time.Duration {
	beat := idleBeat
	if s.log.rate.perSecond() > busyRate {
		beat = s.longestWave() + busySlack
	}
	if !leads {
		beat += beatSlack
	}
	return beat
}

// markIsDue reports whether a mark is to go up, or this node is to start a wave of its own for a child. The children of
// a root take turns, so that nodes which share a machine or a switch are not all busy at one instant.
func (s *Spread) markIsDue(st *stream, leads bool) bool {
	news := st.news && (st.up || leads) && s.links.Due(st.markedAt+s.newsGap())
	if st.up {
		return news || s.links.Due(st.markedAt+s.markGap())
	}
	// Even claims that came from this child call for a wave, because its own children wait for one.
	claims := leads && st.markedHead < s.log.head && s.links.Due(st.markedAt+s.waveLength())
	return s.links.Due(st.markedAt+st.beat) || (news || claims) && s.links.Due(s.nextTurn)
}

// tookTurn notes that a wave has left a root.
func (s *Spread) tookTurn() {
	if turn := s.waveLength() / time.Duration(len(s.streams)+1); turn >= minWave {
		s.nextTurn = s.links.Now() + turn
	}
}

// pushIsDue has claims go up a few times in a wave, because each frame costs both ends a wake-up.
func (s *Spread) pushIsDue(st *stream) bool {
	return st.next < s.log.head && s.links.Due(st.sentAt+s.usualWave()/pushesPerWave)
}

func (s *Spread) markGap() time.Duration {
	if len(s.streams) > 1 || s.links.Late() > innerMarks {
		return innerMarks
	}
	return leafMarks
}

// markIsNear reports whether a mark is due so soon that it may as well go with another frame.
func (s *Spread) markIsNear(st *stream) bool {
	return s.links.Now()-st.markedAt >= s.markGap()*2/3
}

// rate counts claims over the last whole period and the present one.
type rate struct {
	period, number time.Duration
	last, present  int
}

func (r *rate) add(now time.Duration, claims int) {
	switch number := now / r.period; number {
	case r.number:
	case r.number + 1:
		r.number, r.last, r.present = number, r.present, 0
	default:
		r.number, r.last, r.present = number, 0, 0
	}
	r.present += claims
}

func (r *rate) perSecond() int { return max(r.last, r.present) * int(time.Second/r.period) }
