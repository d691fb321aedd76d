package simulation

import (
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/protocol"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/store"
)

// node is one machine of the lab: the driver of a protocol.Machine, and a disk that outlives it.
type node struct {
	w     *world
	rank  int
	peer  identity.Node
	store *memStore
	skew  time.Duration
	// slowness is the most that a job takes.
	slowness time.Duration
	// tamper, if set, changes what the node sends.
	tamper func(wire.Message) wire.Message

	// machine is nil while the node is stopped.
	machine  *protocol.Machine
	ends     map[protocol.LinkID]*end
	wake     time.Duration
	confirms map[*protocol.Confirmation]int32
	paused   bool
	deferred []func()
	wasReady bool
	// owed counts the first claims that the node must hold before it is next ready.
	owed int32

	blocksReceived int
}

func (n *node) clock() time.Time { return epoch.Add(n.w.now + n.skew) }

func (n *node) awake() bool { return n.machine != nil && !n.paused }

func (n *node) uplink() *node { return n.w.byName[n.status().Uplink] }

func (n *node) status() protocol.Status { return n.machine.Status(n.clock()) }

func (n *node) start() {
	log := slog.New(slog.DiscardHandler)
	if n.rank == *logFlag {
		log = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey {
				return slog.Duration(a.Key, n.w.now)
			}
			return a
		}}))
	}
	n.machine = protocol.New(n.clock(), protocol.Config{
		Name: n.peer.Name, Store: n.store, Registry: n.w.registry, NoTree: n.w.noTree,
		Rand: rand.New(rand.NewPCG(n.w.rand.Uint64(), 0)), Log: log,
	})
	n.ends, n.confirms = map[protocol.LinkID]*end{}, map[*protocol.Confirmation]int32{}
	n.wake, n.wasReady, n.owed = 0, false, n.w.settled
	n.store.onAccept = func(a store.Acceptance) {
		n.w.noteAccepted(n, a.IDs)
		if n.machine.Accepted(n.clock(), a) {
			n.wakeIn(0)
		}
	}
	n.input(func(time.Time) {})
}

// kill stops the node, which loses some of what it has not flushed.
func (n *node) kill() {
	for _, id := range slices.Sorted(maps.Keys(n.ends)) {
		n.ends[id].close()
	}
	n.machine, n.paused, n.deferred = nil, false, nil
	s := n.store
	n.store = newStore(n.w, s.log[:s.flushed+n.w.rand.IntN(len(s.log)-s.flushed+1)])
}

// putBack stops the node, and gives it the disk that it had when it held that many claims.
func (n *node) putBack(claims int) {
	n.kill()
	n.store, n.w.lastDiskLoss = newStore(n.w, n.store.log[:min(claims, len(n.store.log))]), n.w.now
}

func (n *node) wipe() { n.putBack(0) }

func (n *node) pause() { n.paused = true }

func (n *node) resume() {
	n.paused = false
	for _, do := range n.deferred {
		n.after(n.w.upTo(time.Millisecond), do)
	}
	n.deferred = nil
}

// after schedules work for this run of the node. It waits out a pause, and dies with the process.
func (n *node) after(d time.Duration, do func()) {
	machine := n.machine
	n.w.after(d, func() {
		switch {
		case machine == nil || n.machine != machine:
		case n.paused:
			n.deferred = append(n.deferred, do)
		default:
			do()
		}
	})
}

func (n *node) wakeIn(d time.Duration) {
	if at := n.w.now + d; n.wake == 0 || at < n.wake {
		n.wake = at
		n.after(d, func() {
			if n.wake == at {
				n.wake = 0
				n.input(func(time.Time) {})
			}
		})
	}
}

func (n *node) input(give func(now time.Time)) {
	give(n.clock())
	for again := true; again; {
		again = n.carryOut(n.machine.Advance(n.clock()))
	}
	ready := n.status().Ready
	if ready && !n.wasReady {
		n.w.checkReady(n)
	}
	n.wasReady = ready
}

// carryOut reports whether it has told the machine anything in turn.
func (n *node) carryOut(out protocol.Output) (told bool) {
	for _, d := range out.Dials {
		n.w.dial(n, d)
	}
	for _, s := range out.Sends {
		e := n.ends[s.Link]
		if n.tamper != nil {
			s.Message = n.tamper(s.Message)
		}
		e.send(s.Message)
		if e.full = len(e.other.inbox) >= n.w.window; !e.full {
			n.machine.Sent(s.Link)
			told = true
		}
	}
	for _, id := range out.Closes {
		n.ends[id].close()
	}
	for _, job := range out.Jobs {
		n.startJob(job)
	}
	for _, c := range out.Confirmed {
		n.w.checkConfirmed(n, n.confirms[c])
		delete(n.confirms, c)
	}
	n.wakeIn(out.Wake.Sub(n.clock()))
	return told
}

func (n *node) startJob(job *protocol.Job) {
	e := n.ends[job.Holds]
	if e != nil {
		e.held = true
	}
	n.after(n.w.upTo(time.Millisecond+n.slowness), func() {
		job.Run()
		if e != nil {
			e.held = false
			e.schedule()
		}
		n.input(func(now time.Time) { n.machine.Finish(now, job) })
	})
}
