package next

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"
)

// offer says that a finding was left to an agent. Times are in µs.
type offer struct {
	_            struct{} `cbor:",toarray"`
	Key          uint32   // that of the candidate
	Agent        uint64   // a hash of its name
	At, Patience int64
	Place        uint8 // in the answer

	// These two stay on the node.
	finding uint64
	filter  Filter
}

// holds reports whether a caller with some patience should still wait for the agent, which last published at spokeAt.
// An agent that is working through a list gets more time for as long as it goes on publishing.
func (o *offer) holds(now, patience, spokeAt int64) bool {
	patience = min(patience, o.Patience)
	began := min(max(o.At, spokeAt), o.At+int64(o.Place)*patience)
	return now < began+patience
}

const (
	// askingFor is how long after a call a node still counts as asking.
	askingFor = int64(10 * time.Second / time.Microsecond)
	// Past mostOffers, a node forgets the oldest.
	mostOffers = 8192
)

// ledger is what a node's own agents have asked for and been offered.
type ledger struct {
	mu     sync.Mutex
	asked  map[interest]span
	offers []offer // oldest first
}

// span is the first and the last of some calls that came less than askingFor apart.
type span struct{ first, last int64 }

// noteInterest returns since when the node has been asking for such findings.
func (l *ledger) noteInterest(i interest, now int64) (since int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.expire(now)
	if l.asked == nil {
		l.asked = map[interest]span{}
	}
	if _, known := l.asked[i]; !known && len(l.asked) >= mostInterests {
		i = interest{}
	}
	since = cmp.Or(l.asked[i].first, now)
	l.asked[i] = span{since, now}
	return since
}

func (l *ledger) expire(now int64) {
	maps.DeleteFunc(l.asked, func(_ interest, s span) bool { return now-s.last > askingFor })
	l.offers = slices.DeleteFunc(l.offers, func(o offer) bool { return !o.holds(now, o.Patience, now) })
}

// add replaces any offer of the same finding to the same agent.
func (l *ledger) add(o offer) {
	l.remove(o)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.offers = append(newest(l.offers, mostOffers-1), o)
}

func (l *ledger) remove(o offer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.offers = slices.DeleteFunc(l.offers, func(old offer) bool { return old.finding == o.finding && old.Agent == o.Agent })
}

func (l *ledger) all() []offer {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.offers)
}

func (l *ledger) notice(now int64) notice {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.expire(now)
	return notice{slices.SortedFunc(maps.Keys(l.asked), interest.compare), slices.Clone(newest(l.offers, mostTold))}
}

func newest(offers []offer, n int) []offer { return offers[max(len(offers)-n, 0):] }
