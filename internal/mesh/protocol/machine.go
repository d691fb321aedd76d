// Package protocol is the peer protocol as a state machine, with no socket, clock or goroutine of its own.
//
// A driver tells the Machine what has happened (Receive, Closed, Accepted and so on), then calls Advance and carries
// out the Output. Inputs only note facts. Advance compares the facts with the time and decides what is due, so no
// rule depends on which input came last. The Machine never calls the store: it hands out Jobs that do.
package protocol

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/reconcile"
	"tallowreach.example/echomem/internal/store"
)

// Store is the part of the store that the protocol uses.
type Store interface {
	Ingest([]claim.Block, store.IngestOptions) ([]store.Result, error)
	Sync() error
	Has(claim.ID) (bool, error)
	Blocks(ids []claim.ID, maxBytes int) (blocks []claim.Block, consumed int, err error)
	IDs(after claim.ID, limit int) ([]claim.ID, error)
	Wanted(limit int) []claim.ID
	WithRanges(func(*reconcile.Tree) error) error
}

// Registry holds the membership records. View must not block.
type Registry interface {
	View() *identity.View
	Add(records ...[]byte) (added int, err error)
}

// Config is what a Machine is made from.
type Config struct {
	Name        string
	Store       Store
	Registry    Registry
	AssumeReady bool
	// NoTree leaves all spreading to repair.
	NoTree bool
	Rand   *rand.Rand
	Log    *slog.Logger
}

// LinkID names one connection. Zero names none.
type LinkID uint64

// Output is what the driver must do next.
type Output struct {
	// Dials each end in Connected or Closed.
	Dials []Dial
	// Sends must be written in order. The driver calls Sent once a link has nothing left to write.
	Sends  []Send
	Closes []LinkID
	Jobs   []*Job
	// Confirmed lists the confirmations that are complete.
	Confirmed []*Confirmation
	// Wake is when Advance must be called again, at the latest.
	Wake time.Time
}

// Dial asks for a connection to a peer.
type Dial struct {
	Link LinkID
	Peer identity.Node
}

// Send is one message for one link.
type Send struct {
	Link    LinkID
	Message wire.Message
}

// Job is work on the store. The driver calls Run while it leaves the Machine free for other inputs, then Finish.
type Job struct {
	// Holds is the link whose last frame this job deals with, if any. That link's next frame waits for Finish,
	// unless it is a Confirmed.
	Holds LinkID
	Run   func()
	done  func()
}

// Machine is one node's side of the protocol. It is not safe for concurrent use.
type Machine struct {
	Config
	now time.Time
	out Output
	// wake is the Wake of the last Output.
	wake time.Time

	roster   *roster
	links    []*link
	lastLink LinkID
	// shunned holds, for each peer that has misbehaved or failed to pass claims on,
	// the time until which it is given no part in the tree.
	shunned         map[string]time.Time
	recordsWarnedAt time.Time

	live      live
	tree      tree
	search    search
	copies    copies
	repair    repair
	rounds    rounds
	readiness readiness
}

// New returns a Machine that is catching up, unless told to assume otherwise.
func New(now time.Time, c Config) *Machine {
	m := &Machine{Config: c, now: now, wake: now, shunned: map[string]time.Time{}}
	m.roster = newRoster(c.Registry.View(), c.Name)
	m.live.pooledFrom = map[uint64]LinkID{}
	m.tree.patience = minPatience
	m.catchUp()
	if c.AssumeReady {
		m.becomeReady("the operator said so")
	}
	return m
}

// Advance returns all that is due at now.
func (m *Machine) Advance(now time.Time) Output {
	m.observe(now)
	m.followRoster()
	m.expireLinks()
	if !m.NoTree {
		m.keepUplink()
	}
	m.countMembers()
	m.keepReadiness()
	m.keepRounds()
	m.keepPulling()
	m.keepConfirming()
	m.keepWaving()
	for _, l := range m.links {
		if l.open {
			m.feed(l)
		}
	}
	m.forgetClosedLinks()
	out := m.out
	m.out, m.wake = Output{}, out.Wake
	return out
}

// Finish takes the result of a job that has run.
func (m *Machine) Finish(now time.Time, j *Job) {
	m.observe(now)
	if l := m.link(j.Holds); l != nil {
		l.held, l.heard = false, now
	}
	j.done()
}

// observe moves the clock. Every input starts here, so nothing is answered after a pause before the pause is seen.
func (m *Machine) observe(now time.Time) {
	// The monotonic clock stands still while a machine is suspended, so the wall clock is asked as well.
	gap := max(now.Sub(m.now), now.Round(0).Sub(m.now.Round(0)))
	m.now = now
	if gap > pauseLimit {
		m.Log.Warn("this node was paused, and is catching up", "paused", gap.Round(time.Millisecond))
		for _, l := range m.links {
			m.drop(l, "this node was paused")
		}
		m.catchUp()
	} else if stall := now.Sub(m.wake); stall > stallSlack {
		// What peers sent meanwhile is still unread.
		for _, l := range m.links {
			l.heard = earlier(l.heard.Add(stall), now)
		}
		m.wake = now
	}
}

// due reports whether t has come, and otherwise asks to be woken then.
func (m *Machine) due(t time.Time) bool {
	if !m.now.Before(t) {
		return true
	}
	if m.out.Wake.IsZero() || t.Before(m.out.Wake) {
		m.out.Wake = t
	}
	return false
}

// after returns the time d from now, and asks to be woken then.
func (m *Machine) after(d time.Duration) time.Time {
	t := m.now.Add(d)
	m.due(t)
	return t
}

// jitter returns between 0.75 and 1.25 times d, so that nodes started together drift apart.
func (m *Machine) jitter(d time.Duration) time.Duration {
	return d*3/4 + time.Duration(m.Rand.Int64N(int64(d/2)))
}

// work hands out a job. Run may not touch the Machine; done may.
func (m *Machine) work(run, done func()) {
	m.out.Jobs = append(m.out.Jobs, &Job{Run: run, done: done})
}

// workFor hands out the job that deals with l's last frame. Done is skipped if l has closed meanwhile.
func (m *Machine) workFor(l *link, run, done func()) {
	l.held = true
	m.out.Jobs = append(m.out.Jobs, &Job{Holds: l.id, Run: run, done: func() {
		if !l.closed {
			done()
		}
	}})
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

func clockOf(t time.Time) uint64 { return uint64(max(0, t.UnixMicro())) }
