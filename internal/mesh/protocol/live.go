package protocol

import (
	"errors"
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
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
// imported or released in bulk) is never pushed: neighbours are nudged, and pull what they lack.
type live struct {
	ring ring
	// backlogNewest is the newest clock, short of the future, in any backlog so far.
	backlogNewest uint64
	// pooledFrom remembers the link by which a pending claim came, so that its release is not sent back.
	pooledFrom map[claim.ID]LinkID
	// released counts the claims that have left the pool since releasedSince.
	released      int
	releasedSince time.Time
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
		m.addBacklog(a.IDs, tag.peer)
	case store.Released:
		m.addReleased(a)
		return true
	default:
		m.addBacklog(a.IDs, "")
		return true
	}
	return false
}

func bytesOf(blocks []claim.Block) (n int) {
	for _, b := range blocks {
		n += b.Size()
	}
	return n
}

// detached copies blocks that are a small part of their frame, so that the ring does not keep the rest in memory.
func detached(a store.Acceptance, frameBytes int) store.Acceptance {
	if bytesOf(a.Blocks) < frameBytes/4 {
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

// addReleased treats a trickle from the pool as live: an agent often cites a claim that is still on its way here.
func (m *Machine) addReleased(a store.Acceptance) {
	if m.now.Sub(m.live.releasedSince) > time.Second {
		m.live.released, m.live.releasedSince = 0, m.now
	}
	if m.live.released += len(a.IDs); m.live.released > releasesPerSecond || m.catchingUpInBulk() {
		m.addBacklog(a.IDs, "")
		return
	}
	for i, id := range a.IDs {
		m.live.ring.add(id, a.Blocks[i], source{link: m.live.pooledFrom[id]}, m.now)
	}
}

func (m *Machine) addBacklog(ids []claim.ID, from string) {
	var newest uint64
	future := clockOf(m.now.Add(skipAhead))
	for _, id := range ids {
		if clock := id.Clock(); clock < future {
			newest = max(newest, clock)
		}
	}
	m.live.backlogNewest = max(m.live.backlogNewest, newest)
	for _, l := range m.links {
		if l.role != outside && l.peer.Name != from {
			l.nudge(newest)
		}
	}
}

func (c *liveCursor) nudge(newest uint64) {
	c.nudgeDue, c.nudgeNewest = true, max(c.nudgeNewest, newest)
}

func (m *Machine) feedNudge(l *link) {
	if l.nudgeDue && !l.writing && m.due(l.nudgedAt.Add(nudgeEvery)) {
		m.send(l, &wire.Nudge{Newest: l.nudgeNewest})
		l.nudgeDue, l.nudgeNewest, l.nudgedAt = false, 0, m.now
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
	l.nudge(m.live.backlogNewest)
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
	if len(l.confirms.waiting) > 0 ||
		l.role == above && ring.skip(l, ring.end) && m.due(l.pushedAt.Add(m.waveLength()/pushesPerWave)) {
		l.goal, l.pushedAt = ring.end, m.now
	}
	blocks := ring.take(l)
	l.writing = len(blocks) > 0
	switch {
	case l.waveDue:
		l.waveDue = l.next < l.goal
		m.send(l, m.wave(blocks))
	case len(blocks) > 0:
		m.send(l, &wire.Push{Blocks: blocks})
	}
}

func (m *Machine) onPush(l *link, push *wire.Push) bool {
	m.ingestLive(l, push.Blocks, func() {})
	return true
}

// ingestLive ingests pushed blocks, sees to any that could not be accepted, and then calls next.
func (m *Machine) ingestLive(l *link, blocks []claim.Block, next func()) {
	if len(blocks) == 0 {
		next()
		return
	}
	from := source{l.id, l.purpose == wire.Copy && m.inTree(l.peer)}
	m.ingest(l, blocks, store.IngestOptions{Tag: pushed{from, bytesOf(blocks)}}, func(results []store.Result) {
		var missing []claim.ID
		gap := false
		for _, r := range results {
			switch r.Status {
			case store.Duplicate:
				m.noteLate(l)
			case store.Pending:
				missing = append(missing, r.Missing[:min(len(r.Missing), maxWanted-len(missing))]...)
				m.notePooled(r.ID, l)
				gap = true
			case store.Refused:
				gap = true
			}
		}
		m.closeGap(l, gap, missing)
		next()
	})
}

func (m *Machine) notePooled(id claim.ID, l *link) {
	if len(m.live.pooledFrom) >= maxPooledSources {
		clear(m.live.pooledFrom)
	}
	m.live.pooledFrom[id] = l.id
}

// closeGap gets what a frame's claims were missing, all of which its sender holds. That is usually a parent or two
// still on their way through the tree, which are asked for by id. A deeper gap takes a pull.
func (m *Machine) closeGap(l *link, gap bool, missing []claim.ID) {
	if !gap {
		l.orphanFrames = 0
		return
	}
	if l.orphanFrames++; l.orphanFrames <= maxOrphanFrames && len(missing) > 0 && !m.behind() {
		m.send(l, &wire.Want{IDs: missing})
		return
	}
	m.owe(debt{peer: l.peer, newest: clockOf(m.now)})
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
