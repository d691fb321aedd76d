// Package protocol is the peer protocol as a state machine, with no socket, clock or goroutine of its own.
//
// Its parts each own their state, in packages of their own: links, tree, spread, repair, copies, coverage, volume and
// horizons. The Machine routes between them. A driver tells it what has happened (Receive, Closed and so on), then calls
// Advance and carries out the Output. Advance compares the facts with the time and decides what is due, so no rule
// depends on which input came last. Whatever touches the disk is handed out as a job.
//
// Four words recur in all the parts:
//
//   - A wave is a batch of claims on its way down the tree.
//   - A mark is a node's report of how it stood at one moment. It travels behind the claims that the node then held.
//   - A beat is the longest gap between two marks that an uplink promises its child.
//   - A node is level with a peer when it holds all of the peer's log up to the peer's last mark.
package protocol

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/copies"
	"tallowreach.example/echomem/internal/mesh/coverage"
	"tallowreach.example/echomem/internal/mesh/horizons"
	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/repair"
	"tallowreach.example/echomem/internal/mesh/spread"
	"tallowreach.example/echomem/internal/mesh/tree"
	"tallowreach.example/echomem/internal/mesh/volume"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// Pause is the gap between two inputs after which a node must get level with the lab again.
const Pause = links.MaxSilence

// Store is the part of the store that the protocol uses.
type Store interface {
	links.Store
	spread.Log
	repair.Store
	copies.Store
	// Writable says why the store could not take more claims.
	Writable() error
}

// State is what a node must remember across a restart.
type State = volume.State

// Config is what a Machine is made from.
type Config struct {
	Name     string
	Store    Store
	Registry links.Registry
	// State is what the disk remembers. Save flushes the store and then replaces it.
	State State
	Save  func(State) error
	// Join records that this node, a newcomer, has been level with the lab.
	Join        func() error
	AssumeReady bool
	// NoTree leaves all spreading to repair.
	NoTree bool
	// Wall reads the wall clock, which names epochs and an --assume-ready, and is told to peers for expiry.
	Wall func() time.Time
	Rand *rand.Rand
	Log  *slog.Logger
}

// Machine is one node's side of the protocol. It is not safe for concurrent use.
type Machine struct {
	noTree   bool
	links    *links.Table
	tree     *tree.Tree
	spread   *spread.Spread
	repair   *repair.Repair
	rounds   *repair.Rounds
	copies   *copies.Copies
	coverage *coverage.Table
	disk     *volume.Disk
	horizons *horizons.Table
	throttle spread.Throttle
	// refuse is the share of publishes to refuse.
	refuse float64
	// verdict is the last that the neighbours were told of.
	verdict coverage.Verdict
}

// New returns a Machine that is catching up, unless told to assume otherwise. Every moment that it is given is on a
// monotonic clock that starts an hour or more after zero.
func New(now time.Duration, c Config) *Machine {
	m := &Machine{noTree: c.NoTree}
	h := host{m}
	m.links = links.New(now, links.Config{Name: c.Name, Registry: c.Registry, Store: c.Store, Host: h, Rand: c.Rand, Log: c.Log})
	m.horizons = horizons.New(m.links, c.Registry, c.Store, c.Wall)
	m.tree = tree.New(m.links)
	m.spread = spread.New(m.links, c.Store, h)
	m.repair = repair.New(m.links, c.Store, h, c.NoTree)
	m.rounds = repair.NewRounds(m.repair)
	m.copies = copies.New(m.links, c.Store, h, c.State.Lone)
	m.coverage = coverage.New(now, m.links.Roster(), c.State.Trusted)
	m.disk = volume.New(m.links, m.coverage, c.Store.Head(), volume.Config{
		State: c.State, Save: c.Save, Writable: c.Store.Writable, Join: c.Join, AssumeReady: c.AssumeReady, Wall: c.Wall,
	})
	return m
}

// observe starts every input, so nothing is answered after a pause before the pause is seen. It reads the log before
// the records, which then include those that its claims need.
func (m *Machine) observe(now time.Duration) {
	gap := m.links.Tick(now)
	if gap > Pause {
		m.links.Log.Warn("this node was paused, and is catching up", "paused", gap.Round(time.Millisecond))
		m.links.DropAll("this node was paused")
		m.disk.Restart()
		m.horizons.Forget()
	}
	if m.spread.Follow(gap); m.links.Follow() {
		m.tree.Follow()
		m.coverage.Follow(now, m.links.Roster())
	}
}

// Advance returns all that is due at now.
func (m *Machine) Advance(now time.Duration) links.Output {
	m.observe(now)
	if m.tree.Count() {
		m.coverage.SetMembers(m.tree.Members())
		m.spread.Announce()
	}
	m.judge()
	if m.disk.Advance(&m.verdict, m.spread.Head(), m.copies.Lone()) {
		m.spread.Announce()
	}
	late := m.refuse > 0 || m.links.Late() >= spread.MaxLag/2
	healing := m.coverage.Healing(now) > 0
	settled := m.verdict.Ready && !healing && !late
	if m.inTree() {
		m.tree.Search(settled, m.verdict.Connected)
	}
	if m.disk.Writable() {
		m.rounds.Advance(repair.Standing{Members: m.tree.Members(), Uplink: m.tree.Uplink(), Ready: m.verdict.Ready, Late: late, Healing: healing, Settled: settled})
		m.levelLinks()
	}
	m.repair.Advance(m.disk.Writable(), m.verdict.Ready)
	m.copies.Advance(m.tree.Uplink())
	m.spread.Advance(m.tree.Leads())
	m.links.Advance()
	lag, queued := m.spread.Lag()
	if (healing || m.repair.Busy()) && !m.throttle.Overloaded() {
		lag, queued = 0, 0 // a backlog slows every node, and fewer publishes would hardly help
	}
	m.refuse = 1 - m.throttle.Share(now, lag, queued)
	m.links.Due(min(m.verdict.Until, now+Pause/5)) // so that any long gap between inputs is a pause
	return m.links.Output()
}

func (m *Machine) inTree() bool { return !m.noTree && m.disk.Writable() }

// judge brings the verdict up to date.
func (m *Machine) judge() {
	v, was := m.coverage.Judge(m.links.Now()), &m.verdict
	if v.Ready && !was.Ready {
		m.links.Log.Info("ready", "connected", v.Connected)
	} else if !v.Ready && was.Ready {
		m.links.Log.Warn("catching up", "reason", v.Reason)
	}
	if v.Ready != was.Ready || v.Connected > was.Connected {
		m.spread.Announce()
	}
	m.verdict = *v
}

// levelLinks pulls from each peer whose link has left something out. While the peer is pulling a backlog itself,
// another comparison would be out of date at once.
func (m *Machine) levelLinks() {
	for _, l := range m.links.All() {
		if !l.Open() || l.Level() {
			continue
		}
		if skipped, busy := m.spread.Backlog(l); !skipped {
			m.repair.Pull(l.Peer(), repair.Mend)
		} else if !busy {
			m.repair.Pull(l.Peer(), repair.CatchUp)
		}
	}
}

// Receive takes the next message from a link. Its blocks must stay as they are until any job that holds the link has run.
func (m *Machine) Receive(now time.Duration, id links.ID, message wire.Message) {
	m.observe(now)
	if l := m.links.Find(id); l != nil && !m.links.Receive(l, message) && (!l.Open() || !m.route(l, message)) {
		m.links.Shun(l, fmt.Errorf("%T is out of place", message))
	}
}

// route reports whether l's state allows the message.
func (m *Machine) route(l *links.Link, message wire.Message) bool {
	switch msg := message.(type) {
	case *wire.Join:
		return l.Purpose() == wire.Tree && !m.spread.Carries(l) && m.onJoin(l)
	case *wire.Stream:
		return m.spread.Receive(l, msg, m.repair.Busy() && !m.verdict.Ready)
	case *wire.Confirm:
		return (m.spread.Carries(l) || l.Purpose() == wire.Copy && !l.Dialled()) && m.copies.Answer(l, msg)
	case *wire.Confirmed:
		return m.copies.Answered(l, msg)
	}
	return m.repair.Receive(l, message)
}

func (m *Machine) onJoin(l *links.Link) bool {
	if l.Dialled() && !m.tree.Granted(l) {
		return false
	}
	if l.Dialled() || m.tree.Adopt(l) {
		m.spread.Start(l, l.Dialled())
		m.copies.Add(l)
	}
	return true
}

// Connected reports that a Dial has succeeded, over a path with this round trip, or 0 if that is unknown.
func (m *Machine) Connected(now time.Duration, id links.ID, roundTrip time.Duration) {
	m.observe(now)
	if l := m.links.Find(id); l != nil {
		m.links.Connected(l, roundTrip)
	}
}

// Admit takes a connection that an enrolled peer has made. It returns zero if there is no room for it.
func (m *Machine) Admit(now time.Duration, peer identity.Node) links.ID {
	m.observe(now)
	return m.links.Admit(peer)
}

// Closed reports that a link has failed, or that its Dial has.
func (m *Machine) Closed(now time.Duration, id links.ID, cause error) {
	m.observe(now)
	if l := m.links.Find(id); l != nil && errors.Is(cause, wire.ErrMalformed) {
		m.links.Shun(l, cause)
	} else if l != nil {
		m.links.Drop(l, cause.Error())
	}
}

// Sent reports that all messages for a link have been written. It returns whether an Advance must follow.
func (m *Machine) Sent(id links.ID) bool {
	l := m.links.Find(id)
	return l != nil && m.links.Sent(l)
}

// Finish takes the result of a job that has run.
func (m *Machine) Finish(now time.Duration, j *links.Job) {
	m.observe(now)
	m.links.Finish(j)
}

// Released reports that the pool is releasing claims in bulk. That is a backlog, as in a heal, and no sign of overload.
func (m *Machine) Released(now time.Duration) {
	m.observe(now)
	host{m}.Progressed()
}

// Confirm is copies.Confirm. Done runs within a later input, or this one.
func (m *Machine) Confirm(now time.Duration, ids []claim.ID, done func()) *copies.Request {
	m.observe(now)
	return m.copies.Confirm(ids, done)
}

// Handover is copies.Handover. It returns nil if the roster has no node left to ask.
func (m *Machine) Handover(now time.Duration, holders []identity.Node, done func()) *copies.Request {
	if m.observe(now); !m.copies.Possible(holders) {
		return nil
	}
	return m.copies.Handover(holders, done)
}

// Cancel gives up on a Confirm or a Handover.
func (m *Machine) Cancel(r *copies.Request) { m.copies.Cancel(r) }

// Horizons is horizons.Heard.
func (m *Machine) Horizons(now time.Duration) horizons.Heard {
	m.observe(now)
	return m.horizons.Heard()
}

// Unfinished is repair.Unfinished.
func (m *Machine) Unfinished(began time.Duration, before uint64) bool {
	return m.repair.Unfinished(began, before)
}

// Stop returns the state to save as the node stops.
func (m *Machine) Stop() State { return m.disk.Last(m.spread.Head(), m.copies.Stop()) }
