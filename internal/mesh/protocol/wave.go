package protocol

import (
	"bytes"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/mesh/wire"
)

func (m *Machine) onWave(l *link, wave *wire.Wave) bool {
	if l == m.tree.uplink {
		m.uplinkSpoke()
	}
	if members := m.roster.read(wave.Members); members != nil && !bytes.Equal(members, l.members) {
		l.members, m.tree.stale = members, true
	}
	m.notePeerHealing(l, wave.Healing)
	m.notePeerReady(l, wave.Ready)
	m.ingestLive(l, wave.Blocks, func() {
		m.noteLevel(m.now.Add(-wave.Lag))
		m.waveToAll()
		if m.now.Sub(l.spoke) >= reportEvery {
			l.reported = nil
		}
	})
	return true
}

// keepWaving starts the waves that this node makes itself: all of them while none can be expected from above, and otherwise
// only heartbeats. Children take turns, so nodes that share a machine or a switch are not all busy at one instant.
func (m *Machine) keepWaving() {
	t := &m.tree
	m.live.ring.trim(m.now)
	if t.up() == nil && !m.NoTree {
		m.noteLevel(m.now)
	}
	m.after(ownBeat) // so that any long gap between inputs is a pause
	leads := t.up() == nil || m.silent(t.up()) || m.shuns(t.up().peer)
	for {
		var next *link
		for _, l := range m.links {
			if isChild(l) && !l.closed && m.due(l.wavedAt.Add(m.waveGap(l, leads))) && (next == nil || l.wavedAt.Before(next.wavedAt)) {
				next = l
			}
		}
		if next == nil || !next.hurry && !m.due(t.nextTurn) {
			return
		}
		m.waveTo(next)
		if turn := m.waveLength() / time.Duration(m.countLinks(isChild)+1); leads && turn >= minWave {
			t.nextTurn = m.now.Add(turn)
		}
	}
}

// waveGap returns how long after its last wave a child is due the next.
func (m *Machine) waveGap(l *link, leads bool) time.Duration {
	switch {
	case !leads:
		return ownBeat
	case l.hurry && l.goal < m.live.ring.end:
		return m.waveLength() / pushesPerWave
	case l.goal < m.live.ring.end: // even if all came from this child, whose own children wait for them
		return m.waveLength()
	case l.news:
		return maxWave
	}
	return topBeat
}

// waveLength follows the load. Waiting saves each node wake-ups, which is worth nothing when claims are few, and
// little when nodes are few, for then publishing is most of the cost. It is worth most on a host that runs so many
// nodes that it could not keep up otherwise.
func (m *Machine) waveLength() time.Duration {
	rate := func(nodes int) time.Duration {
		return time.Duration(m.live.ring.len() * nodes / int(ringAge/time.Second))
	}
	usual := min(maxWave, maxWave*rate(len(m.roster.nodes))/fullWaveLoad)
	crowded := min(crowdedWave, maxWave*rate(m.roster.onThisHost)/crowdedLoad)
	if crowded > usual {
		return m.hastened(crowded)
	}
	return max(minWave, usual)
}

// hastened shortens a long wave during a burst, to the time in which a little over its usual claims have come.
// A crowded host cannot make up for the time that it idles while a burst gathers.
func (m *Machine) hastened(length time.Duration) time.Duration {
	ring := &m.live.ring
	usual := uint64(time.Duration(ring.len()) * length / ringAge)
	gatheredIn := m.now.Sub(ring.at(ring.end - usual*6/5 - 1).at)
	return min(length, max(length/3, gatheredIn))
}

func (m *Machine) waveTo(l *link) {
	l.waveDue, l.goal, l.wavedAt, l.news, l.hurry = true, m.live.ring.end, m.now, false, false
}

func (m *Machine) waveToAll() {
	for _, l := range m.links {
		if isChild(l) {
			m.waveTo(l)
		}
	}
}

func (m *Machine) wave(blocks []claim.Block) *wire.Wave {
	return &wire.Wave{Ready: m.offersReady(), Healing: m.healing(), Lag: m.lag(), Members: m.roster.write(m.tree.members), Blocks: blocks}
}
