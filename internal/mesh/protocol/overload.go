package protocol

import (
	"time"

	"tallowreach.example/echomem/claim"
)

// A node is overloaded once a Confirm has waited overloadWait while overloadClaims went by, at overloadRate a second or more.
const (
	overloadWait   = 500 * time.Millisecond
	overloadClaims = 4096
	overloadRate   = 2500
	// longestDrain is the most that it stays so after the answer.
	longestDrain = time.Second
	// healingLasts outlasts the gaps between a starved node's pulls, and the queues that they leave.
	healingLasts = 10 * time.Second
)

// overload is the state of telling too many new claims from other reasons to be late.
type overload struct {
	// drainedAt is when the queues that the last late answer showed should be gone.
	drainedAt time.Time
	// healedAt is when this node last pulled or released old claims in bulk.
	healedAt time.Time
}

// noteBulk takes the oldest of many claims that a pull or the pool has brought. Recent ones are no sign of a heal:
// overload itself has them pulled.
func (m *Machine) noteBulk(oldest claim.ID) {
	if m.old(oldest) {
		m.copies.healedAt = m.now
	}
}

func (m *Machine) healing() bool { return m.now.Sub(m.copies.healedAt) < healingLasts }

func (m *Machine) notePeerHealing(l *link, healing bool) {
	if healing || l.confirms.peerHealing {
		l.confirms.peerHealing, l.confirms.peerHealedAt = healing, m.now
	}
}

// overloaded reports whether live claims come faster than this node, or its neighbour in the tree, can take them.
//
// A Confirm goes behind this node's claims, and its answer comes behind the neighbour's, so its wait measures the
// queues in both directions, on one clock. The wait alone could also be a slow disk or a long way, but few claims
// go by then; or a split, but then nothing is heard. Either end may also be catching up or healing.
func (m *Machine) overloaded() bool {
	if !m.readiness.ready || m.healing() {
		return false
	}
	return m.now.Before(m.copies.drainedAt) || m.findLink(m.congested) != nil
}

func (m *Machine) congested(l *link) bool {
	if l.role == outside || len(l.confirms.asked) == 0 || !l.peerReady || l.confirms.peerHealing {
		return false
	}
	oldest := l.confirms.asked[0]
	if oldest.at.Before(l.confirms.peerHealedAt) {
		return false // it queued behind the heal
	}
	waited, claims := m.now.Sub(oldest.at), float64(m.live.ring.end-oldest.ringEnd)
	lively := l.held || m.now.Sub(l.heard) < overloadWait/2
	// A neighbour that never answers, though it goes on sending, has a stuck disk and not a queue.
	return lively && waited >= overloadWait && waited < maxSilence && claims >= max(overloadClaims, overloadRate*waited.Seconds())
}

// noteAnswer takes the answer to l's oldest Confirm. If it is late, what was published meanwhile still queues
// behind it, and needs about as long again.
func (m *Machine) noteAnswer(l *link) {
	if m.overloaded() && m.congested(l) {
		m.copies.drainedAt = m.now.Add(min(longestDrain, m.now.Sub(l.confirms.asked[0].at)))
	}
}
