package links

import (
	"time"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// Output is what the driver must do next. Its slices are good until the next input.
type Output struct {
	// Dials each end in Connected or Closed.
	Dials []Dial
	// Sends must be written in order. The driver calls Sent once a link has nothing left to write.
	Sends  []Send
	Closes []ID
	Jobs   []*Job
	// Wake is when the next input is due, at the latest.
	Wake time.Duration
}

// Dial asks for a connection to a peer.
type Dial struct {
	Link    ID
	Peer    identity.Node
	Purpose wire.Purpose
}

// Send is one message for one link. Fill, if set, gives its blocks, and may read the disk.
type Send struct {
	Link    ID
	Message wire.Message
	Fill    wire.Fill
}

// Job is work on the disk. The driver calls Run while it leaves the protocol free for other inputs, then Finish.
type Job struct {
	// Holds is the link whose last frame this job deals with, if any. That link's next frame waits for Finish.
	Holds ID
	// InMemory is set if it needs no disk after all.
	InMemory bool
	Run      func()
	done     func()
}

// Work hands out a job. Run may not touch the protocol's state; done may.
func (t *Table) Work(run, done func()) {
	t.out.Jobs = append(t.out.Jobs, &Job{Run: run, done: done})
}

// WorkFor hands out the job that deals with l's last frame. Done is skipped if l has closed meanwhile.
func (t *Table) WorkFor(l *Link, run, done func()) {
	l.held = true
	t.out.Jobs = append(t.out.Jobs, &Job{Holds: l.id, Run: run, done: func() {
		if l.used >= l.heard {
			l.used = t.now
		}
		l.held, l.heard = false, t.now
		if !l.closed {
			done()
		}
	}})
}

// WorkForInMemory is WorkFor for a job that needs no disk.
func (t *Table) WorkForInMemory(l *Link, run, done func()) {
	t.WorkFor(l, run, done)
	t.out.Jobs[len(t.out.Jobs)-1].InMemory = true
}

// Finish takes the result of a job that has run.
func (t *Table) Finish(j *Job) { j.done() }

// Output returns all that has been asked for since the last call.
func (t *Table) Output() Output {
	out := t.out
	t.out = Output{Dials: out.Dials[:0], Sends: out.Sends[:0], Closes: out.Closes[:0], Jobs: out.Jobs[:0]}
	t.wake = out.Wake
	return out
}
