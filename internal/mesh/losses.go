package mesh

import (
	"slices"
	"sync"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/manifest"
	"tallowreach.example/echomem/internal/mesh/copies"
	"tallowreach.example/echomem/internal/mesh/losses"
)

func (m *Mesh) lossesConfig() (c losses.Config) {
	c.Held, c.Lacks = m.store.Manifest().Record().Losses, m.lacks
	c.Save = func(known []manifest.Loss) error {
		return m.store.Remember(func(r *manifest.Record) { r.Losses = known })
	}
	return c
}

func (m *Mesh) lacks(id claim.ID) bool {
	held, _ := m.store.Has(id) // a claim that cannot be looked for is not known to be here
	return !held && id.Clock() >= max(m.collector.Reach(), m.collector.Abandoned())
}

// lastStored is the position in the log that follows the claim that the manifest has noted as stored.
type lastStored struct {
	sync.Mutex
	next uint64
}

// advance calls note and reports true, if seq is later than any before it.
func (l *lastStored) advance(seq uint64, note func()) bool {
	l.Lock()
	defer l.Unlock()
	if seq < l.next {
		return false
	}
	l.next = seq + 1
	note()
	return true
}

// noteStored notes the last of some claims that is safe and accepted. A pending one may yet be purged.
// The note never goes back in the log, since a claim that is sent again may have spread long before those that followed it.
func (m *Mesh) noteStored(ids []claim.ID, kept []copies.Safety) {
	for i, id := range slices.Backward(ids) {
		if kept[i] != copies.Safe {
			continue
		}
		seq, accepted, _ := m.store.SeqOf(id)
		if accepted && m.lastStored.advance(seq, func() { m.store.Manifest().NoteStored(id, m.lossClock()) }) {
			return
		}
	}
}

// recallStored has a node whose log may have lost claims look for that one.
func (m *Mesh) recallStored(assumeReady bool) {
	noted := m.store.Manifest().Found().Outer.Flushed
	if noted != nil {
		if seq, held, _ := m.store.SeqOf(noted.Stored.ID); held {
			m.lastStored.advance(seq, func() {})
		}
	}
	if assumeReady {
		m.giveUpLosses()
	} else if noted != nil && noted.Stored.At != 0 && (m.store.Manifest().Doubt() != nil || m.store.Manifest().Record().Lost) {
		m.input(func(now time.Duration) { m.machine.Losses(now).Hear([]manifest.Loss{noted.Stored}) })
	}
}

// LacksStored reports whether this node is known to lack a claim that was called stored.
func (m *Mesh) LacksStored() bool {
	var ids []claim.ID
	m.input(func(now time.Duration) { ids = m.machine.Losses(now).Suspected() })
	return slices.ContainsFunc(ids, m.lacks)
}

func (m *Mesh) lossClock() uint64 { return uint64(max(1, m.Now().UnixMicro())) }

func (m *Mesh) giveUpLosses() {
	clock := m.lossClock()
	m.input(func(now time.Duration) { m.machine.Losses(now).GiveUp(clock) })
}
