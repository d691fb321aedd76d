package load

import (
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/load/traffic"
)

// idKey is the start of an id's hash: enough to tell a run's claims apart.
type idKey uint64

func keyOf(id claim.ID) idKey {
	hash := id.Hash()
	return idKey(binary.BigEndian.Uint64(hash[:]))
}

// ledger records what the lab answered to publishes and reads.
type ledger struct {
	mu                 sync.RWMutex
	byKey              map[idKey]*traffic.Claim // every claim that got an id
	stored             []*traffic.Claim
	blocks, blockBytes int                   // admitted since the warm-up
	outcomes           map[string]*Histogram // of timed publishes and of reads
	lateness           Histogram             // how long after its due time each request left
}

func (l *ledger) admit(c *traffic.Claim, id claim.ID, blockBytes int, timed bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byKey == nil {
		l.byKey = map[idKey]*traffic.Claim{}
	}
	l.byKey[keyOf(id)] = c
	if timed {
		l.blocks++
		l.blockBytes += blockBytes
	}
	if c.Fate() == traffic.Stored {
		l.stored = append(l.stored, c)
	}
}

func (l *ledger) record(outcome string, took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.outcomes == nil {
		l.outcomes = map[string]*Histogram{}
	}
	if l.outcomes[outcome] == nil {
		l.outcomes[outcome] = new(Histogram)
	}
	l.outcomes[outcome].Add(took)
}

// storedSoFar returns a slice that later calls of admit leave alone.
func (l *ledger) storedSoFar() []*traffic.Claim {
	l.mu.RLock()
	defer l.mu.RUnlock()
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
	if f.n++; f.n <= keep {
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
