package spread

import (
	"math"
	"time"
)

const (
	// A lab is overloaded from a lag of MaxLag, and is then held at lagGoal until it takes all publishes again.
	MaxLag  = 500 * time.Millisecond
	lagGoal = 150 * time.Millisecond
	// steepness is the power of the lag by which the share falls. A queue is longer than those who leave it have waited.
	steepness = 1.5
	// settling is how long the throttle takes to follow a change in the load.
	settling = 8 * time.Second
	// leastShare keeps enough claims flowing for the lag to be measured, and bounds the time to recover.
	leastShare = 0.02
)

// Throttle works out the share of publishes to take. News of the lag comes through the very queues that it measures,
// a second or two late. So taking all below some lag and none above it would swing between too many and too few.
// The share falls at once as the lag grows, and beneath that moves slowly to what the lab can bear.
type Throttle struct {
	// cut is the slow part, as the logarithm of the share that it takes.
	cut float64
	// at is when the share was last worked out, and refusedAt when it was last under 1.
	at, refusedAt time.Duration
}

// Overloaded reports whether publishes have lately been refused. A backlog is then a result of the lag, and not its cause.
func (t *Throttle) Overloaded() bool { return t.at < t.refusedAt+settling }

// Share returns the share to take at the lab's lag. How long that news has queued tells of a growing queue sooner. But
// it differs from node to node, so it is kept out of the slow part, or some would come to refuse for all the others.
func (t *Throttle) Share(now, lag, queued time.Duration) float64 {
	elapsed := min(now-t.at, time.Second)
	if t.at = now; lag+queued <= MaxLag && t.cut == 0 {
		return 1
	}
	t.refusedAt = now
	t.cut = min(0, max(t.cut-excess(lag)*elapsed.Seconds()/settling.Seconds(), math.Log(leastShare)))
	return max(leastShare, math.Exp(t.cut-steepness*max(0, excess(lag+queued))))
}

func excess(lag time.Duration) float64 {
	return math.Log(float64(max(lag, lagGoal/10)) / float64(lagGoal))
}
