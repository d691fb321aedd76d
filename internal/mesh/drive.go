package mesh

import (
	"errors"
	"time"

	"tallowreach.example/echomem/internal/mesh/protocol"
	"tallowreach.example/echomem/internal/mesh/wire"
)

var errNotReading = errors.New("the peer has stopped reading")

// chores is what is left of the machine's output once the lock is released.
type chores struct {
	writes []write
	// held is the job, if any, that deals with the frame just received.
	held *protocol.Job
}

// input gives the machine one input, and does what follows from it.
//
// No goroutine owns the machine. Whichever has the input does the work, writes included, so a wave is read, ingested
// and passed on in one wake-up. Writes never block: what a socket will not take at once is left to a goroutine.
func (m *Mesh) input(give func(now time.Time)) {
	var todo chores
	m.advance(&todo, give)
	for {
		switch {
		case len(todo.writes) > 0:
			m.flush(&todo)
		case todo.held != nil:
			job := todo.held
			todo.held = nil
			job.Run()
			m.advance(&todo, func(now time.Time) { m.machine.Finish(now, job) })
		default:
			return
		}
	}
}

func (m *Mesh) advance(todo *chores, give func(now time.Time)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.ctx.Err() != nil {
		return
	}
	now := time.Now()
	give(now)
	out := m.machine.Advance(now)
	for _, d := range out.Dials {
		c := m.newConn(d.Link, d.Peer)
		m.running.Go(func() { m.dialPeer(c, d.Peer) })
	}
	for _, s := range out.Sends {
		m.queue(now, s)
	}
	for _, id := range out.Closes {
		if c := m.conns[id]; c != nil {
			c.close()
			delete(m.conns, id)
		}
	}
	for _, c := range m.conns {
		if c.queued != nil && !c.writing {
			todo.writes = append(todo.writes, write{c, c.queued})
			c.queued, c.writing = nil, true
		}
	}
	for _, job := range out.Jobs {
		m.start(todo, job)
	}
	for _, c := range out.Confirmed {
		close(m.waiting[c])
		delete(m.waiting, c)
	}
	m.wakeBy(out.Wake)
}

func (m *Mesh) queue(now time.Time, s protocol.Send) {
	c := m.conns[s.Link]
	if c == nil {
		return
	}
	if c.queued == nil {
		c.queued = buffers.Get().(*[]byte)
	}
	if *c.queued = wire.Append(*c.queued, s.Message); c.writing {
		m.boundQueues(now, c.peer)
	}
}

// boundQueues ends the link on which most waits for a peer, if too much waits for it in all.
func (m *Mesh) boundQueues(now time.Time, peer string) {
	var longest *conn
	total := 0
	for _, c := range m.conns {
		if c.peer == peer && c.queued != nil {
			if total += len(*c.queued); longest == nil || len(*c.queued) > len(*longest.queued) {
				longest = c
			}
		}
	}
	if total > maxQueuedBytes {
		m.machine.Closed(now, longest.id, errNotReading)
		m.wakeBy(now)
	}
}

func (m *Mesh) start(todo *chores, job *protocol.Job) {
	if job.Holds != 0 {
		todo.held = job
		return
	}
	m.running.Go(func() {
		job.Run()
		m.input(func(now time.Time) { m.machine.Finish(now, job) })
	})
}

func (m *Mesh) flush(todo *chores) {
	writes := todo.writes
	todo.writes = nil
	var written []*conn
	for _, w := range writes {
		if rest := w.conn.writeNow(w.frames); rest == nil {
			written = append(written, w.conn)
		} else {
			go func() {
				w.conn.writeRest(rest)
				m.input(func(time.Time) { m.wrote(w.conn) })
			}()
		}
	}
	m.advance(todo, func(time.Time) {
		for _, c := range written {
			m.wrote(c)
		}
	})
}

func (m *Mesh) wrote(c *conn) {
	if c.writing = false; c.queued == nil {
		m.machine.Sent(c.id)
	}
}

// wakeBy only ever brings the timer forward. Firing early costs less than moving it on every message.
func (m *Mesh) wakeBy(t time.Time) {
	if m.wake.IsZero() || t.Before(m.wake) {
		m.wake = t
		m.timer.Reset(time.Until(t))
	}
}

func (m *Mesh) timerFired() {
	m.input(func(time.Time) { m.wake = time.Time{} })
}
