package pool

import (
	"hash/maphash"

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
	p.topics[slot] = t
	if t != noTopic {
		latest := &p.accounts[p.entry(slot).account].latest[t&retracts]
		*latest = max(*latest, o.ID.Clock())
	}
}

// ownTimeOf is 0 for a retraction that goes by its id.
func ownTimeOf(c *claim.Claim) uint64 {
	if c.Kind == claim.Retract && !c.ByOwnTime {
		return 0
	}
	return c.OwnTime()
}

// Side is some of an origin's claims that a new one may have to follow, each known by one time.
type Side struct {
	Origin  string
	Finding claim.FindingID // or zero, if that is not known
	// Retractions picks those, each by the time that it goes by. Else it is the
	// observations and derivations, by their own times or else by their clocks.
	Retractions, OwnTimes bool
	// No time is below From. None is above Believed if it may come from a mistyped id, or be of another finding.
	From, Believed uint64
}

// Times returns those of the pending claims of a side. A retraction whose parent is unknown may be in any finding.
func (p *Pool) Times(s Side) (times []uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	sort, anywhere := noTopic, s.Finding == claim.FindingID{}
	if s.Retractions {
		sort = retracts
	}
	n, known := p.byOrigin[s.Origin]
	if !known || p.accounts[n].latest[sort] < s.From {
		return nil
	}
	wanted := p.topicOf(&s.Finding) | sort
	for slot, t := range p.topics {
		if t != wanted && (t == noTopic || t&retracts != sort || t != retracts && !anywhere) {
			continue
		}
		e := p.entry(Slot(slot))
		time, sure := e.clock, false
		if s.Retractions && e.own != 0 || !s.Retractions && s.OwnTimes {
			time, sure = e.own, t == wanted
		}
		if e.account == n && time >= s.From && (sure || time <= s.Believed) {
			times = append(times, time)
		}
	}
	return times
}
