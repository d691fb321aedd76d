package links

import "time"

const (
	// maxLate caps a Lateness, which halves every lateHalfLife.
	maxLate      = time.Second
	lateHalfLife = 3 * time.Second
	// maxDrift is the most that two nodes' monotonic clocks differ in rate, as one part in so many.
	maxDrift = 2000
)

// Tick moves the clock, and returns by how much. Every input starts here.
func (t *Table) Tick(now time.Duration) (elapsed time.Duration) {
	elapsed, t.now = now-t.now, now
	if stall := now - t.wake; stall > 0 {
		t.NoteLate(stall) // what its peers have sent meanwhile may be unread
		t.wake = now
	}
	return elapsed
}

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

// Lateness is the worst of some recent delays.
type Lateness struct{ worst, at time.Duration }

// Note records that something which did come was late by d.
func (l *Lateness) Note(now, d time.Duration) {
	if d = min(d, maxLate); d > l.At(now) {
		*l = Lateness{d, now}
	}
}

// At returns what is left of it at a moment.
func (l *Lateness) At(now time.Duration) time.Duration {
	return l.worst >> ((now - l.at) / lateHalfLife)
}

// NoteLate records that a timer or a frame was late by d.
func (t *Table) NoteLate(d time.Duration) { t.late.Note(t.now, d) }

// Late returns the worst recent lateness of either.
func (t *Table) Late() time.Duration { return t.late.At(t.now) }

// Patience stretches a wait by the recent lateness, so that a slow peer is not taken for a silent one.
func (t *Table) Patience(usual time.Duration) time.Duration { return usual + 2*t.Late() }

// Silent reports whether nothing has come on l for d, and otherwise asks to be woken then.
func (t *Table) Silent(l *Link, d time.Duration) bool { return !l.held && t.Due(l.heard+d) }

// Idle reports whether nothing has crossed l either way for d, and otherwise asks to be woken then.
func (t *Table) Idle(l *Link, d time.Duration) bool {
	return !l.held && t.Due(max(l.heard, l.spoke)+d)
}

// peerClock is a lower bound on a peer's monotonic clock. A reading of it that arrives was true at the latest on
// arrival, so the reading that has waited least gives the best bound.
type peerClock struct{ reading, at time.Duration }

func (c *peerClock) atLeast(now time.Duration) time.Duration {
	return c.reading + (now - c.at) - (now-c.at)/maxDrift
}

// note takes a reading, and returns how much longer it has waited than the best one did.
func (c *peerClock) note(reading, now time.Duration) (waited time.Duration) {
	if waited = c.atLeast(now) - reading; waited < 0 {
		*c = peerClock{reading, now}
	}
	return max(0, waited)
}
