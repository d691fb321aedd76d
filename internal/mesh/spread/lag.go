package spread

import (
	"cmp"
	"slices"
	"time"

	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/roster"
)

// The lab's lag is how long claims queue on the way up the tree and down again, for the median node. It is measured
// on marks that arrive, so a frozen node or a split adds nothing to it.
const (
	// lagLasts is how long a measurement counts.
	lagLasts = 2 * time.Second
	// A link with no frame for stalled was not queueing: one of its ends was paused or cut off.
	stalled = time.Second
	// A node with a queue has an input at least with each mark. One that had none for a hiccup was idle or stood still,
	// so no queue of claims grew meanwhile.
	hiccup = innerMarks + 50*time.Millisecond
)

type linkLag struct {
	// waited is how long the peer's last mark queued, and told and above its Lag and Queued. It came at heardAt.
	waited, told, above, heardAt time.Duration
	// nodes is the size of a child's subtree.
	nodes int
}

// forgiveStall starts a link's lag afresh if the link has stood still. A queue grows no faster
// than time passes, so the frames which waited out the stall, and are now read at once, add little.
func (s *Spread) forgiveStall(st *stream) {
	if now := s.links.Now(); now > st.frameAt+stalled {
		st.lag = linkLag{heardAt: now, nodes: st.lag.nodes}
	}
}

func (s *Spread) noteLag(st *stream, mark links.Heard) {
	now, last := s.links.Now(), st.lag
	waited := min(mark.Waited, last.waited+now-last.heardAt)
	st.lag = linkLag{waited, mark.Lag, mark.Queued, now, max(1, roster.Set(mark.Members).Len())}
	s.links.NoteLate(waited)
}

// noteUnmarked takes a child's frame of so many claims that has no mark. One that is overdue is queued behind it, and has
// waited longer than the last. But behind a bulk of claims it may yet say that they are a backlog.
func (s *Spread) noteUnmarked(st *stream, claims int) {
	if due := s.links.Now() - leafMarks; claims < fullWave && due > st.lag.heardAt {
		st.lag.waited, st.lag.heardAt = st.lag.waited+due-st.lag.heardAt, due
	}
}

func (s *Spread) measured(st *stream) bool {
	return st.link.Held() || s.links.Now() < st.frameAt+lagLasts
}

// lagBelow returns the median, over this node's subtree, of the time that a round trip to each node queues.
func (s *Spread) lagBelow() time.Duration {
	var room [32]linkLag
	lags, nodes := append(room[:0], linkLag{nodes: 1}), 1
	for _, st := range s.streams {
		if !st.up && s.measured(st) {
			lags, nodes = append(lags, st.lag), nodes+st.lag.nodes
		}
	}
	slices.SortFunc(lags, func(a, b linkLag) int { return cmp.Compare(b.waited+b.told, a.waited+a.told) })
	for slower := lags[0].nodes; 2*slower < nodes; slower += lags[0].nodes {
		lags = lags[1:]
	}
	return lags[0].waited + lags[0].told
}

// lagFor returns what a mark on st says of lag.
func (s *Spread) lagFor(st *stream) (lag, queued time.Duration) {
	if st.up {
		return st.lag.waited + s.lagBelow(), 0
	}
	return s.Lag()
}

// Lag returns the lab's lag, and how long the news of it has queued on the way here.
func (s *Spread) Lag() (lag, queued time.Duration) {
	for _, st := range s.streams {
		if st.up && s.measured(st) {
			return st.lag.told, st.lag.above + st.lag.waited
		}
	}
	return s.lagBelow(), 0
}
