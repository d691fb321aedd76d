package protocol

import (
	"errors"
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/store"
)

// Local is the ingest tag of claims published on this node.
type Local struct{}

// pushed and pulled are the ingest tags of claims from peers.
type (
	pushed struct {
		source
		frameBytes int
	}
	pulled struct{ peer string }
)

// live is the state of spreading new claims. Live claims are pushed from the ring. A backlog (what was repaired,
// imported or released in bulk) is never pushed: it is offered, and neighbours pull what they lack.
type live struct {
	ring ring
	backlog
}

// Accepted takes claims that the store has accepted, in order. It reports whether the driver must arrange an Advance:
// for other claims one follows anyway, after the job that ingested them or the Confirm that asks about them.
func (m *Machine) Accepted(now time.Time, a store.Acceptance) (advance bool) {
	m.observe(now)
	if m.NoTree {
		return false
	}
	defer m.live.ring.trim(now)
	switch tag := a.Tag.(type) {
	case Local:
		m.addLive(a, source{})
	case pushed:
		m.addLive(detached(a, tag.frameBytes), tag.source)
	case pulled:
		m.addPulled(a, tag.peer)
	case store.Released:
		m.addReleased(a)
		return true
	default:
		m.addBacklog(a.IDs, "")
		return true
	}
	return false
}

// detached copies blocks that are a small part of their frame, so that the ring does not keep the rest in memory.
func detached(a store.Acceptance, frameBytes int) store.Acceptance {
	if wire.BytesOf(a.Blocks) < frameBytes/4 {
		a.Blocks = slices.Clone(a.Blocks)
		for i := range a.Blocks {
			a.Blocks[i].Payload = slices.Clone(a.Blocks[i].Payload)
		}
	}
	return a
}

func (m *Machine) addLive(a store.Acceptance, from source) {
	for i, id := range a.IDs {
		m.live.ring.add(id, a.Blocks[i], from, m.now)
	}
}

// startLive begins a tree link's stream. It replays the last few seconds, less what the peer says it has, which
// closes the gap left by a failed link in one round trip. The nudge has the peer reconcile all that is older.
func (m *Machine) startLive(l *link, peerRecent []uint64) {
	ring := &m.live.ring
	l.next, l.goal, l.replayEnd = ring.since(m.now.Add(-replayAge)), ring.end, ring.end
	l.peerHas = make(map[uint64]struct{}, len(peerRecent))
	for _, short := range peerRecent {
		l.peerHas[short] = struct{}{}
	}
	l.nudge(m.live.newest)
}

// feedLive sends l's next frame of live claims. They go down with a wave. They go up at once if a
// confirmation waits for them, and otherwise a few times in a wave, because each frame costs both ends a wake-up.
func (m *Machine) feedLive(l *link) {
	ring := &m.live.ring
	if l.writing {
		return
	}
	if l.next < ring.first {
		l.next = ring.end
		l.nudge(clockOf(m.now))
	}
	if l.confirms.wantsToAsk() ||
		l.role == above && ring.skip(l, ring.end) && (l.hurry || m.due(l.pushedAt.Add(min(m.waveLength(), maxWave)/pushesPerWave))) {
		l.goal, l.pushedAt = ring.end, m.now
	}
	blocks := ring.take(l)
	l.writing = m.feedOffers(l) || len(blocks) > 0
	switch {
	case l.waveDue:
		l.waveDue = l.next < l.goal
		m.send(l, m.wave(blocks))
	case len(blocks) > 0:
		m.send(l, &wire.Push{Hurry: l.hurry, Blocks: blocks})
		l.hurry = l.hurry && l.role == child
	}
}

func (m *Machine) onPush(l *link, push *wire.Push) bool {
	m.ingestLive(l, push.Blocks, func() {
		if push.Hurry && isChild(l) {
			m.hurry()
		}
	})
	return true
}

// ingestLive ingests pushed blocks, sees to any that could not be accepted, and then calls next.
func (m *Machine) ingestLive(l *link, blocks []claim.Block, next func()) {
	if len(blocks) == 0 {
		next()
		return
	}
	from := source{l.id, l.purpose == wire.Copy && m.inTree(l.peer)}
	m.ingest(l, blocks, store.IngestOptions{Tag: pushed{from, wire.BytesOf(blocks)}}, func(results []store.Result) {
		var g gap
		for _, r := range results {
			switch r.Status {
			case store.Duplicate:
				m.noteLate(l)
			case store.Pending:
				g.add(r.Missing...)
				m.notePooled(r.ID, l)
			case store.Refused:
				m.owe(debt{peer: l.peer, newest: r.ID.Clock(), only: true})
			}
		}
		m.closeGap(l, g)
		next()
	})
}

// gap is what a frame's claims were missing, all of which its sender holds.
type gap struct {
	some   []claim.ID
	newest uint64
}

func (g *gap) add(ids ...claim.ID) {
	for _, id := range ids {
		if g.newest = max(g.newest, id.Clock()); len(g.some) < maxWanted {
			g.some = append(g.some, id)
		}
	}
}

// closeGap asks by id for a parent or two that are still on their way through the tree. A deeper gap takes a pull,
// which stops at the newest missing id: later claims are the tree's to bring. A pull that a neighbour is already owed
// will bring the parents, and so will the tree if the sender is elsewhere in it.
func (m *Machine) closeGap(l *link, g gap) {
	sender := func(peer identity.Node) bool { return peer.Name == l.peer.Name }
	if len(g.some) == 0 || l.role != outside && m.owes(sender) {
		l.orphanFrames = 0
	} else if l.orphanFrames++; l.orphanFrames <= maxOrphanFrames && !m.behind() {
		m.send(l, &wire.Want{IDs: g.some})
	} else if l.role != outside || !m.inTree(l.peer) {
		m.owe(debt{peer: l.peer, newest: g.newest, only: true})
	}
}

// ingest gives the store blocks from l, and calls next unless the link has had to be dropped.
// The results are empty if the disk is full.
func (m *Machine) ingest(l *link, blocks []claim.Block, o store.IngestOptions, next func([]store.Result)) {
	var results []store.Result
	var err error
	m.workFor(l, func() { results, err = m.Store.Ingest(blocks, o) }, func() {
		if err != nil {
			if m.storeFailed(l, err); !l.closed {
				next(nil)
			}
			return
		}
		for _, r := range results {
			if r.Status == store.Refused && !errors.Is(r.Err, store.ErrPoolFull) {
				// A sound peer sends only what it has accepted, and the records for it first.
				m.shun(l, r.Err)
				return
			}
		}
		next(results)
	})
}
