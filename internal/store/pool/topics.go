package pool

import (
	"hash/maphash"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/hashtable"
)

// A topic is a keyed hash of the finding that a derivation or a retraction will be in. Its lowest bit says which of the two it is.
type topic uint64

const (
	noTopic topic = 0
	// retracts alone is the topic of a retraction whose parent has not been in the pool beside it.
	retracts topic = 1
)

func (p *lists) topicOf(finding *claim.FindingID) topic {
	return topic(maphash.Bytes(p.seed, finding[:]))&^retracts | 2
}

// file gives a new entry its topic. A retraction takes its parent's, whichever of the two comes first.
func (p *lists) file(slot Slot, o *Orphan) {
	t := noTopic
	switch o.Claim.Kind {
	case claim.Derive:
		t = p.topicOf(new(o.Claim.Finding()))
		for child := Slot(p.waiting.Get(p.entry(slot).key.tag(), hashtable.ByTag)); child != 0; child = p.entry(child).next {
			if p.topics[child] == retracts {
				p.topics[child] |= t
			}
		}
	case claim.Retract:
		t = p.topics[p.find(&o.Claim.Parents[0])] | retracts
	}
	if p.topics[slot] = t; t != noTopic {
		latest := &p.accounts[p.entry(slot).account].latest[t&retracts]
		*latest = max(*latest, o.ID.Clock())
	}
}

// Clocks returns the clocks, from one on, of an origin's derivations in a finding, or else of its retractions of derivations there.
func (p *Pool) Clocks(origin string, finding claim.FindingID, retractions bool, from uint64) (clocks []uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	t := p.topicOf(&finding)
	if retractions {
		t |= retracts
	}
	n, known := p.byOrigin[origin]
	if !known || p.accounts[n].latest[t&retracts] < from {
		return nil
	}
	for slot := 0; ; slot++ {
		skipped := slices.Index(p.topics[slot:], t)
		if skipped < 0 {
			return clocks
		}
		slot += skipped
		if e := p.entry(Slot(slot)); e.account == n && e.clock >= from {
			clocks = append(clocks, e.clock)
		}
	}
}
