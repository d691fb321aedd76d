package mesh

import (
	"slices"
	"time"

	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// A peer that reads is never owed maxQueued messages on a link, nor two answers to comparisons, which may be large.
const maxQueued = 256

// chores is what is left of the machine's output once the lock is released.
type chores struct {
	writes []write
	// held is the job, if any, that deals with the frame just received.
	held *links.Job
}

type write struct {
	conn  *conn
	sends []links.Send
}

// input gives the machine one input, if give is not nil, and does what follows from it.
//
// No goroutine owns the machine. Whichever has the input does the work, writes included, so a wave is read, ingested
// and passed on in one wake-up. Writes never block: what a socket will not take at once is left to a goroutine.
func (m *Mesh) input(give func(now time.Duration)) {
	var todo chores
	if !m.advance(&todo, give, true) {
		return
	}
	defer m.running.Done()
	for {
		switch {
		case len(todo.writes) > 0:
			m.flush(&todo)
		case todo.held != nil:
			job := todo.held
			todo.held = nil
			job.Run()
			m.advance(&todo, func(now time.Duration) { m.machine.Finish(now, job) }, false)
		default:
			return
		}
	}
}

// advance reports whether the mesh is still running. If so, and this is an input's first step, Close waits for that input.
func (m *Mesh) advance(todo *chores, give func(now time.Duration), first bool) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.ctx.Err() != nil {
		return false
	}
	if first {
		m.running.Add(1)
	}
	now := m.clock.advance()
	if m.wake != 0 {
		m.vitals.Late(now - m.wake)
	}
	if give != nil {
		give(now)
	}
	out := m.machine.Advance(now)
	if status := m.machine.Status(); m.status.Load() == nil || status != *m.status.Load() {
		m.notePolled(status.Polled)
		m.status.Store(new(status))
	}
	m.inputAt.Store(int64(now))
	for _, d := range out.Dials {
		c := m.newConn(d.Link)
		m.running.Go(func() { m.dialPeer(c, d.Peer) })
	}
	for _, id := range out.Closes {
		if c := m.conns[id]; c != nil {
			c.close()
			delete(m.conns, id)
		}
	}
	for _, s := range out.Sends {
		m.queue(s)
	}
	for _, s := range out.Sends {
		if c := m.conns[s.Link]; c != nil {
			c.takeQueued(todo)
		}
	}
	clear(out.Sends)
	for _, job := range out.Jobs {
		m.start(todo, job)
	}
	clear(out.Jobs)
	m.wakeBy(now, out.Wake)
	return true
}

func (m *Mesh) queue(s links.Send) {
	c := m.conns[s.Link]
	if c == nil || c.ctx.Err() != nil {
		return
	}
	if len(c.queued) >= maxQueued || isAnswer(s) && slices.ContainsFunc(c.queued, isAnswer) {
		c.queued = nil
		c.close() // the reader reports it
		return
	}
	c.queued = append(c.queued, s)
}

func isAnswer(s links.Send) bool {
	_, is := s.Message.(*wire.Compared)
	return is
}

func (c *conn) takeQueued(todo *chores) {
	if len(c.queued) > 0 && !c.writing {
		todo.writes = append(todo.writes, write{c, c.queued})
		c.queued, c.writing = nil, true
	}
}

func (m *Mesh) start(todo *chores, job *links.Job) {
	if job.Holds != 0 {
		todo.held = job
		return
	}
	select {
	case m.jobs <- job:
	default:
		m.running.Go(func() { m.work(job) })
	}
}

// work runs a job, and then others until enough workers are idle. Growing a new goroutine's stack costs a twentieth of a wave.
func (m *Mesh) work(job *links.Job) {
	const mostIdle = 3
	for job != nil {
		job.Run()
		m.input(func(now time.Duration) { m.machine.Finish(now, job) })
		job = nil
		if m.idle.Add(1) <= mostIdle {
			job = <-m.jobs
		}
		m.idle.Add(-1)
	}
}

func (m *Mesh) flush(todo *chores) {
	written := todo.writes[:0]
	for _, w := range todo.writes {
		if rest := w.conn.writeNow(w.sends); rest == nil {
			written = append(written, w)
		} else {
			m.running.Go(func() { m.finishWrite(w.conn, rest) })
		}
	}
	todo.writes = nil
	awaited := false
	m.mu.Lock()
	for _, w := range written {
		w.conn.writing = false
		if len(w.conn.queued) == 0 {
			awaited = m.machine.Sent(w.conn.id) || awaited
		}
		w.conn.takeQueued(todo)
	}
	m.mu.Unlock()
	if awaited {
		m.advance(todo, nil, false)
	}
}

// finishWrite waits for a slow socket, and goes on with whatever has been queued for it meanwhile.
func (m *Mesh) finishWrite(c *conn, rest []byte) {
	for more := true; more; {
		c.writeRest(rest)
		var sends []links.Send
		m.input(func(time.Duration) {
			if sends, c.queued = c.queued, nil; len(sends) == 0 {
				c.writing = false
				m.machine.Sent(c.id)
			}
		})
		if more = len(sends) > 0; more {
			rest = c.writeNow(sends)
		}
	}
}

// wakeBy moves the timer, later too: that costs far less than waking for nothing. It makes a new one, because the runtime
// still wakes at the earliest time to which a timer has been reset, but forgets one that has been stopped as it adds another.
func (m *Mesh) wakeBy(now, at time.Duration) {
	if at != m.wake {
		m.timer.Stop()
		m.wake, m.timer = at, time.AfterFunc(at-now, m.timerFired)
	}
}

func (m *Mesh) timerFired() {
	m.input(func(time.Duration) { m.wake = 0 })
}
