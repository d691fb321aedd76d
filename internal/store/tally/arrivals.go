package tally

import (
	"sort"
	"sync"
)

// Arrival says that so many revocations and voids were first applied when there were so many claims.
type Arrival struct{ Withdrawals, Claims uint64 }

// Arrivals places among the claims the records that have come since the store was opened. It is safe for concurrent use.
type Arrivals struct {
	mu   sync.Mutex
	list []Arrival // the first is how the store was opened
}

func (a *Arrivals) restart(opening Arrival) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.list = []Arrival{opening}
}

func (a *Arrivals) add(next Arrival) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.list = append(a.list, next)
}

// After returns the next Arrival after so many withdrawals, which must be fewer than a State applies.
// Unless it is exact, the records came before the store was opened, and at any place up to its Claims.
func (a *Arrivals) After(withdrawals uint64) (next Arrival, exact bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	i := sort.Search(len(a.list), func(i int) bool { return a.list[i].Withdrawals > withdrawals })
	return a.list[i], i > 0
}
