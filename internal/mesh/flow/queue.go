package flow

import (
	"math"
	"time"
)

// Queue meters the blocks that wait for the store, which takes them in batches, in order. Its times are links.Awake's.
type Queue struct {
	// bytes wait or are being stored, and have done so without a break since began.
	bytes int
	began time.Duration
	// The store has had a batch of storing bytes since storingSince. Lately it has taken spent over stored bytes.
	storingSince, spent time.Duration
	storing, stored     int
	// busy is the share of about the last second that it had spent on batches, at busyAt.
	busy   float64
	busyAt time.Duration
}

// Bytes returns how many wait or are being stored.
func (q *Queue) Bytes() int { return q.bytes }

// Add notes that more wait.
func (q *Queue) Add(now time.Duration, bytes int) {
	if q.bytes == 0 {
		q.began = now
	}
	q.bytes += bytes
}

// Start notes that the store has been given a batch.
func (q *Queue) Start(now time.Duration, bytes int) {
	q.busy, q.busyAt = q.Busy(now), now
	q.storing, q.storingSince = bytes, now
}

// Done notes that it has finished that. About the last second of work is remembered, or the last megabyte.
func (q *Queue) Done(now time.Duration) {
	q.busy, q.busyAt = q.Busy(now), now
	q.spent, q.stored = q.spent+now-q.storingSince, q.stored+q.storing
	for q.spent > time.Second || q.stored > 1<<20 {
		q.spent, q.stored = q.spent/2, q.stored/2
	}
	q.storing, q.bytes = 0, q.bytes-q.storing
}

// Needs returns how long the store will take over all that waits, at its recent pace. Unlike the age of what waits, that
// shows an overload as it begins, and does not show a pause.
func (q *Queue) Needs(now time.Duration) time.Duration {
	pace, elapsed := float64(q.spent)/float64(1+q.stored), time.Duration(0)
	if q.storing > 0 {
		elapsed = now - q.storingSince
		pace = max(pace, float64(q.spent+elapsed)/float64(q.stored+q.storing))
	}
	// The pace of small batches says little of large ones, so a queue is not believed until it has lasted.
	return min(max(0, time.Duration(pace*float64(q.bytes))-elapsed), 10*(now-q.began))
}

// Stalled reports whether the store has spent over ten times as long on its batch as its pace predicts. Fewer claims would not help it.
func (q *Queue) Stalled(now time.Duration) bool {
	expected := time.Duration(float64(q.spent) * float64(q.storing) / float64(1+q.stored))
	return q.storing > 0 && now > q.storingSince+max(window, 10*expected)
}

// Busy returns the share of about the last second that the store has spent on batches.
func (q *Queue) Busy(now time.Duration) float64 {
	kept := math.Exp((q.busyAt - now).Seconds())
	if q.storing > 0 {
		return q.busy*kept + 1 - kept
	}
	return q.busy * kept
}
