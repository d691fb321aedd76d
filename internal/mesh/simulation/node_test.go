package simulation

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/manifest"
	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/packing"
	"tallowreach.example/echomem/internal/mesh/protocol"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// node is one machine of the lab: the driver of a protocol.Machine, and a disk that outlives it.
type node struct {
	// stall is how long it takes to notice that a dial has succeeded.
	stall time.Duration
	// refilledAt is what its manifest says once its disk is trusted.
	refilledAt uint64

	w     *world
	rank  int
	key   *identity.NodeKey
	peer  identity.Node
	store *memStore
	state protocol.State
	// replacedAt is when its disk was last wiped or put back.
	replacedAt time.Duration
	// bundle, if set, has its records in place of the lab's registry. They are old.
	bundle *identity.Registry
	// skew is how far its wall clock is out. Its monotonic clock starts afresh at each start.
	skew, zero time.Duration
	// Both clocks have run fast by the fraction slew since slewedAt.
	slew     float64
	slewedAt time.Duration
	// deceivedUntil is when the watermarks from before its clocks froze have lapsed.
	deceivedUntil time.Duration
	// slowness is the most that a job waits, and perBlock what each block then takes of the node's one processor.
	slowness, perBlock, busyUntil time.Duration
	// bulkRest is how long it is told to rest after each piece of a backlog, and outOfService what it said of the last.
	bulkRest, outOfService time.Duration
	// perID is what each id takes that a comparison reads.
	perID time.Duration
	// starved has it read no frame while that is busy, so its queue is in its sockets.
	starved bool
	// marking is how long that takes, and markings counts them. lasts is how long the job that has just run goes on.
	marking, lasts time.Duration
	markings       int
	// A slow disk takes no write until thawsAt. A slow link sends a byte in perByte, and is busy until sentBy.
	thawsAt, perByte, sentBy time.Duration
	// trunk, if the lab has sites, carries what it sends to the others.
	trunk *trunk
	// poolRoom, unless it is 0, is how many claims its pool takes.
	poolRoom int
	// cramped is set if its disk is nearly full, and poolHalfFull if its pool has no room for loans.
	cramped, poolHalfFull bool
	// apart has all of its tree links refused. So are those between two camps.
	apart bool
	camp  int
	// tamper, if set, changes what the node sends. The world publishes nothing on a node that lies.
	tamper func(wire.Message) wire.Message
	lies   bool

	// machine is nil while the node is stopped.
	machine *protocol.Machine
	// process is that of its last Hello.
	process  uint64
	packer   *packing.Packer
	ends     map[links.ID]*end
	wake     time.Duration
	paused   bool
	deferred []func()
	wasReady bool
	// owed counts the first claims that the node must hold before it is next ready, and checked the first
	// acknowledgements that it has been seen to hold.
	owed    int32
	checked int
	// acknowledged lists its own. checkedOf counts the first of each peer's that it has been seen to hold, in so many checks.
	acknowledged []int32
	checkedOf    []int
	checks       int

	// lapses counts the times that it has stopped being ready.
	blocksReceived, blocksInWaves, lapses, refused, answered int

	// sealed is the clock before which it would refuse publishes, as its collector was last told.
	sealed uint64
	holds  []manifest.Hold
}

func (n *node) clock() time.Duration { return n.w.now + n.zero + n.gained() }

func (n *node) wall() time.Time { return epoch.Add(n.w.now + n.skew + n.gained()) }

func (n *node) gained() time.Duration { return time.Duration(n.slew * float64(n.w.now-n.slewedAt)) }

// slewBy has both clocks run fast by a fraction, as a time daemon does. Linux allows a tenth either way.
func (n *node) slewBy(fraction float64) {
	n.zero, n.skew = n.zero+n.gained(), n.skew+n.gained()
	n.slew, n.slewedAt = fraction, n.w.now
	if n.awake() {
		n.input(func(time.Duration) {})
	}
}

func (n *node) awake() bool { return n.machine != nil && !n.paused }

// uplink returns the node above this one in the first tree, or nil.
func (n *node) uplink() *node { return n.w.byName[n.status().Uplinks[0]] }

func (n *node) status() protocol.Status { return n.machine.Status() }

func (n *node) start() { n.startAssuming(false) }

func (n *node) startAssuming(ready bool) {
	log := slog.New(slog.NewTextHandler(&n.w.shunned, &slog.HandlerOptions{Level: slog.LevelWarn}))
	if n.rank == *logFlag {
		log = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey {
				return slog.Duration(a.Key, n.w.now)
			}
			return a
		}}))
	}
	if known, _ := n.w.registry.View().Node(n.peer.Name); known.Address == "" {
		n.w.must(n.w.registry.Announce(n.key, n.peer.Address, n.peer.Host))
	}
	n.zero = time.Hour + n.w.upTo(time.Hour) - n.w.now - n.gained()
	n.state.UnderReplicated = min(n.state.UnderReplicated, n.store.Head()) + uint64(len(n.store.pool))
	n.packer = packing.NewPacker(func() int { return 1 })
	n.machine = protocol.New(n.clock(), protocol.Config{
		Name: n.peer.Name, Enrolment: n.key.Enrolment(), Store: n.store, Registry: cmp.Or(n.bundle, n.w.registry), OldRecords: n.bundle != nil, State: n.state, Save: n.save,
		Collector: &collector{node: n}, Context: context.Background(), Packer: n.packer, Cores: n.cores(), BeginBulk: n.beginBulk, Holds: n.savedHolds(),
		RefilledAt:  n.savedRefill,
		Join:        func() error { return n.w.registry.Join(n.key) },
		AssumeReady: ready, NoTree: n.w.noTree, Wall: n.wall, Rand: rand.New(rand.NewPCG(n.w.rand.Uint64(), 0)), Log: log,
	})
	n.ends, n.state.UnderReplicated = map[links.ID]*end{}, max(1, n.state.UnderReplicated)
	n.wake, n.wasReady, n.owed, n.checked = 0, false, n.w.settled, 0
	n.checkedOf = make([]int, len(n.w.all))
	n.input(func(time.Duration) {})
}

// beginBulk stands for pause.Begin.
func (n *node) beginBulk(outOfService time.Duration) (end func() time.Duration) {
	n.outOfService = outOfService
	return func() time.Duration { return n.bulkRest }
}

func (n *node) save(state protocol.State) error {
	if err := n.store.Writable(); err != nil {
		return err
	}
	n.state = state
	return n.store.SyncShared()
}

// kill stops the node, which loses some of what it has not flushed.
func (n *node) kill() {
	for _, id := range slices.Sorted(maps.Keys(n.ends)) {
		n.ends[id].close()
	}
	n.machine, n.paused, n.deferred = nil, false, nil
	s := n.store
	n.store = newStore(n, s.log[:s.flushed+n.w.rand.IntN(len(s.log)-s.flushed+1)])
	n.store.cut, n.store.announced, n.store.adopted, n.store.waited = s.cut, s.announced, s.adopted, s.waited
	n.store.frames, n.store.dictionaries = s.frames, s.dictionaries
	for _, c := range slices.Sorted(maps.Keys(s.pool)) {
		n.store.hold(c, 0)
	}
}

// cutPower is kill, after which the disk is mounted afresh.
func (n *node) cutPower() {
	n.kill()
	n.state.Unproven = n.state.Trusted
}

// image returns a function that stops the node, and gives it the disk that it has now.
func (n *node) image() (putBack func()) {
	log, state := slices.Clone(n.store.log[:n.store.flushed]), n.state
	return func() { n.replaceDisk(log, state) }
}

func (n *node) wipe() { n.replaceDisk(nil, protocol.State{}) }

func (n *node) replaceDisk(log []int32, state protocol.State) {
	n.kill()
	lost := n.store
	n.replacedAt = n.w.now
	n.store, n.state, n.holds = newStore(n, log), state, nil
	if n.peer.Ephemeral { // its disk was promised to nobody
		return
	}
	n.w.lastDiskLoss = n.w.now
	for c := range n.w.claims {
		if sc := &n.w.claims[c]; (sc.publisher == n || sc.publisher.peer.Ephemeral && lost.holds(int32(c))) && !sc.stored {
			sc.forfeit = true
		}
	}
}

func (n *node) pause() { n.paused = true }

func (n *node) resume() {
	n.paused = false
	for _, do := range n.deferred {
		n.after(n.w.upTo(time.Millisecond), do)
	}
	n.deferred = nil
	if n.machine != nil {
		n.input(func(time.Duration) {})
	}
}

// after schedules work for this run of the node. It waits out a pause, and dies with the process.
func (n *node) after(d time.Duration, do func()) {
	n.w.schedule(d, event{do: do, node: n, machine: n.machine})
}

// wakeAt sets the node's timer, by its own clock.
func (n *node) wakeAt(at time.Duration) {
	if at != n.wake {
		n.wake = at
		n.after(time.Duration(math.Ceil(float64(at-n.clock())/(1+n.slew))), func() {
			if n.wake == at {
				n.wake = 0
				n.input(func(time.Duration) {})
			}
		})
	}
}

func (n *node) input(give func(now time.Duration)) {
	n.w.inputs++
	give(n.clock())
	for again := true; again; {
		again = n.carryOut(n.machine.Advance(n.clock()))
	}
	s := n.status()
	if n.w.now >= n.deceivedUntil {
		n.w.checkCoverage(n, s)
	}
	if s.Ready && !n.wasReady {
		n.w.checkReady(n)
	} else if n.wasReady && !s.Ready {
		n.lapses++
	}
	n.wasReady = s.Ready
}

// carryOut reports whether it has told the machine anything in turn.
func (n *node) carryOut(out links.Output) (told bool) {
	for _, d := range out.Dials {
		n.w.dial(n, d)
	}
	for _, s := range out.Sends {
		if hello, is := s.Message.(*wire.Hello); is {
			n.process = hello.Process
		}
		frame, err := wire.Append(n.w.encoded[:0], s.Message, s.Fill)
		n.w.must(err)
		n.w.encoded = frame
		if n.tamper != nil {
			frame, _ = wire.Append(nil, n.tamper(n.w.decode(frame)), nil)
		}
		e := n.ends[s.Link]
		e.send(frame)
		if e.full = len(e.other.inbox) >= n.w.window; !e.full {
			told = n.machine.Sent(s.Link) || told
		}
	}
	for _, id := range out.Closes {
		n.ends[id].close()
	}
	for _, job := range out.Jobs {
		n.startJob(job)
	}
	n.wakeAt(out.Wake)
	return told
}

// spent returns what all of the node's blocks would cost its processor at the present price. Serving one
// costs a quarter of that, and so does finding that one is held.
func (n *node) spent() time.Duration {
	return n.perBlock*time.Duration(n.store.ingested-n.store.repeated) + n.perBlock/4*time.Duration(n.store.served+n.store.repeated) +
		n.perID*time.Duration(n.store.ids.Scanned.Load())
}

func (n *node) startJob(job *links.Job) {
	e := n.ends[job.Holds]
	if e != nil {
		if e.held {
			n.w.t.Fatal("two jobs hold one link")
		}
		e.held = true
	}
	frozen := max(0, n.thawsAt-n.w.now)
	if job.InMemory {
		frozen = 0
	}
	n.after(frozen+n.w.upTo(time.Millisecond+n.slowness), func() {
		before, wait := n.spent(), time.Duration(0)
		job.Run()
		if n.spent() > before {
			n.busyUntil = max(n.busyUntil, n.w.now) + n.spent() - before
			wait = n.busyUntil - n.w.now
		}
		wait, n.lasts = wait+n.lasts, 0
		n.after(wait, func() {
			if e != nil {
				e.held = false
				e.schedule()
				defer e.release()
			}
			n.input(func(now time.Duration) { n.machine.Finish(now, job) })
		})
	})
}
