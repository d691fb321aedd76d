package retention

import (
	"slices"
	"time"

	"tallowreach.example/echomem/internal/manifest"
)

// A claim that is published with an old date may be due within seconds. So a drop waits until each folder of backups has saved a run that
// began after the cut was sealed. No clocks are compared for that: a run carries the seal that its node had as it began.

// seal records that no more old claims were to come for a cut. The first node to find that all have marked makes it. One that
// marks again for old claims which came all the same, as from a node that was away, makes a later one.
//
// Invariant: a node with a seal holds all the claims that its maker then did.
type seal struct {
	cut Cut
	// at is the lab's time, unless that is no later than an earlier seal.
	at uint64
}

// SealedAt returns the time of the next cut's seal, or 0 if this node has none.
func (m *Machine) SealedAt() uint64 {
	if m.seal.cut != m.told.Next {
		return 0
	}
	return m.seal.at
}

// SyncedSeal takes that of a peer with its next cut, once this node holds all that the peer then did.
func (m *Machine) SyncedSeal(next Cut, at uint64) {
	if next == m.told.Next && at > m.SealedAt() {
		m.seal = seal{next, at}
	}
}

// keepSeal makes one, if that is due.
func (m *Machine) keepSeal(f *Facts) {
	if m.told.Next == m.told.Front || !m.Marked() {
		return
	}
	first := m.SealedAt() == 0 && m.speaksForLab(f) && m.waitedForOthers(f)
	again := m.SealedAt() != 0 && m.remarked
	if !first && !again {
		return
	}
	at := max(f.Clock, m.seal.at+1)
	for _, run := range f.BackupRuns {
		at = max(at, run.SealedAt+1)
	}
	m.seal, m.remarked = seal{m.told.Next, at}, false
}

// AwaitsBackup reports whether some folder may lack claims that the next cut would drop. The operator's own Now stands for a run into each.
func (m *Machine) AwaitsBackup(f *Facts) bool {
	if m.told.Next == m.told.Front || m.toldNow(f) {
		return false
	}
	return slices.ContainsFunc(f.BackupRuns, func(run manifest.BackupRun) bool { return m.expectsAnother(f, run) && !m.hasSaved(f, run.Folder) })
}

// HeldByBackup reports whether that wait is worth a warning: it has lasted longer than one for an absent node, or the disk is full.
func (m *Machine) HeldByBackup(f *Facts) bool {
	return m.SealedAt() != 0 && (f.Full || !within(f.Clock, m.SealedAt(), m.patience(f))) && m.AwaitsBackup(f)
}

// expectsAnother reports whether a run shows that its folder is still in use.
func (m *Machine) expectsAnother(f *Facts, run manifest.BackupRun) bool {
	lasts := m.policy.AtLeast
	if run.At > f.Clock { // a run that is under an hour ahead stands for the later ones
		lasts = max(lasts, time.Hour)
	}
	return within(f.Clock, run.At, lasts)
}

func (m *Machine) hasSaved(f *Facts, folder uint64) bool {
	return m.SealedAt() != 0 && slices.ContainsFunc(f.BackupRuns, func(run manifest.BackupRun) bool {
		return run.Folder == folder && run.Saved && run.SealedAt >= m.SealedAt()
	})
}
