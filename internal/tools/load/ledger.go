package load

import (
	"encoding/binary"
	"fmt"
	"maps"
	"sync"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/tools/load/traffic"
)

// idKey is the start of an id's hash: enough to tell a run's claims apart.
type idKey uint64

func keyOf(id claim.ID) idKey {
	hash := id.Hash()
	return idKey(binary.BigEndian.Uint64(hash[:]))
}

// ledger records what the lab answered to publishes and reads.
type ledger struct {
	mu                 sync.Mutex
	byKey              map[idKey]*traffic.Claim // every claim that got an id
	early              map[idKey][]sighting     // a feed can show a claim before its publish is answered
	stored             []*traffic.Claim
	blocks, blockBytes int                   // admitted since the warm-up
	outcomes           map[string]*Histogram // of timed publishes and of reads
	lateness           Histogram             // how long after its due time each request left
}

func newLedger() *ledger {
	return &ledger{byKey: map[idKey]*traffic.Claim{}, early: map[idKey][]sighting{}, outcomes: map[string]*Histogram{}}
}

// admit enters a claim's id, and returns the sightings that came before it.
func (l *ledger) admit(c *traffic.Claim, id claim.ID, blockBytes int, timed bool) []sighting {
	l.mu.Lock()
	defer l.mu.Unlock()
	key := keyOf(id)
	l.byKey[key] = c
	if timed {
		l.blocks++
		l.blockBytes += blockBytes
	}
	if c.Status() == traffic.Stored {
		l.stored = append(l.stored, c)
	}
	early := l.early[key]
	delete(l.early, key)
	return early
}

// identify returns, in the same memory, the sightings of claims that have been admitted. It keeps the rest for admit.
func (l *ledger) identify(sightings []sighting) []sighting {
	l.mu.Lock()
	defer l.mu.Unlock()
	known := sightings[:0]
	for _, s := range sightings {
		if s.claim = l.byKey[s.key]; s.claim != nil {
			known = append(known, s)
		} else {
			l.early[s.key] = append(l.early[s.key], s)
		}
	}
	return known
}

// forgetStrangers drops sightings far older than any call can be: they are of another publisher's claims.
func (l *ledger) forgetStrangers() {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.early, func(_ idKey, s []sighting) bool { return time.Since(s[0].at) > 6*callTimeout })
}

func (l *ledger) record(outcome string, took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.outcomes[outcome] == nil {
		l.outcomes[outcome] = new(Histogram)
	}
	l.outcomes[outcome].Add(took)
}

// storedSoFar returns a slice that later calls of admit leave alone.
func (l *ledger) storedSoFar() []*traffic.Claim {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.stored
}

// faults collects wrong answers. It keeps the text of the first few.
type faults struct {
	mu      sync.Mutex
	n       int
	first   []string
	checked int // counts compared, right or wrong
}

func (f *faults) add(format string, args ...any) {
	const keep = 10
	f.mu.Lock()
	defer f.mu.Unlock()
	f.n++
	if f.n <= keep {
		f.first = append(f.first, fmt.Sprintf(format, args...))
	}
}

// checkCount holds a count that a node gave against the right one.
func (f *faults) checkCount(node *member, c *traffic.Claim, got int) {
	if got != c.Count {
		id, _ := c.ID()
		f.add("%s counts %d for %s %s; the right count is %d", node.Name, got, c.Kind, id, c.Count)
	}
}

func (f *faults) addChecked(n int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.checked += n
}
