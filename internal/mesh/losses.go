package mesh

import (
	"slices"
	"sync"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/manifest"
	"tallowreach.example/echomem/internal/mesh/copies"
	"tallowreach.example/echomem/internal/mesh/losses"
	"tallowreach.example/echomem/internal/pause"
)

func (m *Mesh) lossesConfig() (c losses.Config) {
	c.Held, c.Lacks = m.store.Manifest().Record().Losses, m.lacks
	c.Save = func(known []manifest.Loss) error {
		if i := slices.IndexFunc(known, func(loss manifest.Loss) bool { return loss.GivenUp != 0 }); i >= 0 {
			m.stored.erase(known[i].Covers) // the list outlasts a wipe, and this word does not
		}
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

// openStored returns the noted claim, and then the listed ones. The list goes with the note, so a folder that begins anew has neither.
func (m *Mesh) openStored(c *Config) (stored []manifest.Loss) {
	var last manifest.Loss
	if noted := m.store.Manifest().Found().Outer.Flushed; noted != nil {
		last = noted.Stored
	}
	if seq, held, _ := m.store.SeqOf(last.ID); held {
		m.lastStored.advance(seq, func() {})
	}
	if m.stored, stored = openStoredList(c.FS, c.Dir, last.At != 0); last.At == 0 {
		return nil
	}
	return slices.Insert(stored, 0, last)
}

// recallStored has a node whose log may have lost claims look for those.
func (m *Mesh) recallStored(stored []manifest.Loss, assumeReady bool) {
	r := m.store.Manifest().Record()
	looking := slices.ContainsFunc(r.Losses, func(loss manifest.Loss) bool { return loss.GivenUp == 0 }) // those are only the first few
	if assumeReady {
		m.giveUpLosses()
	} else if stored != nil && (m.store.Manifest().Doubt() != nil || r.Lost || looking) {
		m.input(func(now time.Duration) { m.machine.Losses(now).Recall(stored) })
	}
}

// tendStored keeps the list free of claims that may have expired. A wipe takes all other word of that.
func (m *Mesh) tendStored() {
	for erased := uint64(0); pause.For(m.ctx, time.Second) == nil; {
		if horizon := max(m.collector.Cut().Horizon, m.collector.Abandoned()); horizon != erased {
			m.stored.erase(func(loss manifest.Loss) bool { return loss.ID.Clock() < horizon })
			erased = horizon
		}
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
