package links

import (
	"time"

	"tallowreach.example/echomem/internal/mesh/wire"
)

const (
	// Grace is how late a timer or a frame may be on a machine that is well.
	Grace = 50 * time.Millisecond
	// maxStall is the most that one stall counts for, so that a pause is not taken for a lack of processor.
	maxStall = 250 * time.Millisecond
)

// AtMost returns the longest time that can have passed while clocks counted d. A time daemon slews the monotonic clock
// too, and Linux lets it do so by a tenth either way. No rule assumes more of any clock than that.
func AtMost(d time.Duration) time.Duration { return d * 10 / 9 }

// Tick moves the clock, and returns by how much. Every input starts here.
func (t *Table) Tick(now time.Duration) (elapsed time.Duration) {
	elapsed, t.now = now-t.now, now
	if stall := now - t.wake; stall > Grace {
		t.lost, t.stalledAt, t.paused = t.Lost()+min(stall, maxStall), now, t.paused+max(0, stall-maxStall)
	}
	t.wake = max(t.wake, now)
	return elapsed
}

// StalledAt returns when the node last woke late. What its peers had sent by then may have been unread.
func (t *Table) StalledAt() time.Duration { return t.stalledAt }

// Awake is a clock that leaves out the node's pauses.
func (t *Table) Awake() time.Duration { return t.now - t.paused }

// Lost returns how much time the node has lately lost by waking late. An eighth of the time that passes is forgiven.
func (t *Table) Lost() time.Duration { return min(max(0, t.lost-(t.now-t.stalledAt)/8), 8*maxStall) }

// Starved reports whether the node is short of processor.
func (t *Table) Starved() bool { return t.Lost() > 2*Grace }

// Now returns the time of the present input. Like every moment in the protocol, it is on this node's monotonic clock,
// which starts well after zero. So zero means never.
func (t *Table) Now() time.Duration { return t.now }

// Due reports whether a moment has come, and otherwise asks to be woken then.
func (t *Table) Due(at time.Duration) bool {
	if at > t.now && (t.out.Wake == 0 || at < t.out.Wake) {
		t.out.Wake = at
	}
	return at <= t.now
}

// After returns the moment that is d from now, and asks to be woken then.
func (t *Table) After(d time.Duration) time.Duration {
	t.Due(t.now + d)
	return t.now + d
}

// Jitter returns between 0.75 and 1.25 times d, so that nodes started together drift apart.
func (t *Table) Jitter(d time.Duration) time.Duration {
	return d*3/4 + time.Duration(t.Rand.Int64N(int64(d/2)+1))
}

// Patience stretches a wait by the time that this node has lately lost, in which an answer may have lain unread.
func (t *Table) Patience(usual time.Duration) time.Duration { return usual + 2*t.Lost() }

// Silent reports whether nothing has come on l for d, and otherwise asks to be woken then.
func (t *Table) Silent(l *Link, d time.Duration) bool { return !l.held && t.Due(l.heard+d) }

// Idle reports whether nothing but records has crossed l either way for d, and otherwise asks to be woken then.
func (t *Table) Idle(l *Link, d time.Duration) bool {
	return !l.held && t.Due(l.used+d)
}

// noteUse takes a message that crosses l. Records go to every link, so a fleet's changes of address would keep all open for ever.
func (t *Table) noteUse(l *Link, message wire.Message) {
	if _, records := message.(*wire.Records); !records {
		l.used = t.now
	}
}

// reading is the last that has come of a peer's monotonic clock, and when it came.
type reading struct{ clock, at time.Duration }

// madeAfter returns a moment on this node's clock that is no later than that at which a peer made a heartbeat. The
// round trip since its Echo is timed here alone. Of the time that the peer held that, only so much is taken off as
// has passed here for certain, though that clock be fast and this one slow.
func (t *Table) madeAfter(heartbeat *wire.Heartbeat) time.Duration {
	return min(heartbeat.Echo+heartbeat.Held/11*9, t.now)
}
