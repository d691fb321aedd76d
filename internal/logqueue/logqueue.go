// Package logqueue keeps a log's reader from holding up the program. A node logs while it holds locks,
// so one write to a full pipe would stop its publishes, its reads and its heartbeats.
package logqueue

import (
	"io"
	"log/slog"
	"sync"
	"time"
)

const (
	// mostBytes is how much of the log may wait for its reader: about 8,000 lines.
	mostBytes = 1 << 20
	// writePatience is how long a line waits to be written. So while the reader keeps up, a crash loses no line.
	writePatience = 50 * time.Millisecond
	// flushPatience is how long Flush waits.
	flushPatience = 2 * time.Second
)

// Queue is a writer of whole lines. While its reader is behind, it holds up to mostBytes of them and waits for none.
// It drops the rest, and says how many once the reader is back.
type Queue struct {
	out io.Writer

	mu      sync.Mutex
	waiting []byte
	dropped int
	// emptied is nil unless lines are being written, and is closed when they all have been.
	emptied chan struct{}
}

// New returns a queue that writes to out.
func New(out io.Writer) *Queue { return &Queue{out: out} }

// Write never fails.
func (q *Queue) Write(line []byte) (int, error) {
	q.mu.Lock()
	if len(q.waiting) < mostBytes {
		q.waiting = append(q.waiting, line...)
	} else {
		q.dropped++
	}
	behind := q.emptied != nil
	if !behind {
		q.emptied = make(chan struct{})
		go q.empty()
	}
	q.mu.Unlock()
	if !behind {
		q.await(writePatience)
	}
	return len(line), nil
}

// Flush waits until the queued lines are written, unless the reader has stalled.
func (q *Queue) Flush() { q.await(flushPatience) }

func (q *Queue) await(patience time.Duration) {
	q.mu.Lock()
	emptied := q.emptied
	q.mu.Unlock()
	if emptied == nil {
		return
	}
	select {
	case <-emptied:
	case <-time.After(patience):
	}
}

func (q *Queue) empty() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.waiting) > 0 {
		lines, dropped := q.waiting, q.dropped
		q.waiting, q.dropped = nil, 0
		q.mu.Unlock()
		_, _ = q.out.Write(lines) // there is nowhere to report that the log has failed
		if dropped > 0 {
			slog.New(slog.NewTextHandler(q.out, nil)).Warn("dropped lines of the log, whose reader fell behind", "lines", dropped)
		}
		q.mu.Lock()
	}
	close(q.emptied)
	q.emptied = nil
}
