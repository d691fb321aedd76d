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

// advance calls note, if seq is later than any before it.
func (l *lastStored) advance(seq uint64, note func()) {
	l.Lock()
	defer l.Unlock()
	if seq >= l.next {
		l.next = seq + 1
		note()
	}
}

// noteStored lists those of some claims that are safe and accepted, and notes the last. A pending one may yet be purged.
// The note never goes back in the log, since a claim that is sent again may have spread long before those that followed it.
func (m *Mesh) noteStored(ids []claim.ID, kept []copies.Safety) {
	var stored []claim.ID
	var last claim.ID
	var lastSeq uint64
	for i, id := range ids {
		if kept[i] != copies.Safe {
			continue
		}
		if seq, accepted, _ := m.store.SeqOf(id); accepted {
			if stored = append(stored, id); seq >= lastSeq {
				last, lastSeq = id, seq
			}
		}
	}
	if stored != nil {
		at := m.lossClock()
		m.lastStored.advance(lastSeq, func() { m.store.Manifest().NoteStored(last, at) })
		m.stored.add(stored, at)
	}
}

// recallStored has a node whose log may have lost claims look for those. The list goes with the note, so a folder that begins anew has neither.
func (m *Mesh) recallStored(c *Config) {
	var last manifest.Loss
	if noted := m.store.Manifest().Found().Outer.Flushed; noted != nil {
		last = noted.Stored
	}
	if seq, held, _ := m.store.SeqOf(last.ID); held {
		m.lastStored.advance(seq, func() {})
	}
	var listed []manifest.Loss
	m.stored, listed = openStoredList(c.FS, c.Dir, last.At != 0)
	if c.AssumeReady {
		m.giveUpLosses()
	} else if last.At != 0 && (m.store.Manifest().Doubt() != nil || m.store.Manifest().Record().Lost) {
		m.input(func(now time.Duration) { m.machine.Losses(now).Recall(slices.Insert(listed, 0, last)) })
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
