package api

import (
	"context"
	"slices"
	"sync"
	"time"

	"tallowreach.example/echomem/claim"
)

const (
	// oneCopyProbes is how many of the latest unconfirmed claims stand for them all.
	oneCopyProbes = 256
	probeDeadline = 500 * time.Millisecond
)

// oneCopy counts the claims answered as local, in bounded memory. Repair fetches
// ids in order, so once a peer confirms the latest, it is taken to hold the rest.
type oneCopy struct {
	mu             sync.Mutex
	added, cleared int
	latest         [oneCopyProbes]claim.ID // claim number n is at n % oneCopyProbes
}

func (o *oneCopy) add(id claim.ID) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.latest[o.added%oneCopyProbes] = id
	o.added++
}

// recheck asks a peer about the latest claims, if there are any, and returns how many still have one copy.
func (o *oneCopy) recheck(peers Mesh) int {
	o.mu.Lock()
	upTo := o.added
	var probes []claim.ID
	for n := max(o.cleared, upTo-oneCopyProbes); n < upTo; n++ {
		probes = append(probes, o.latest[n%oneCopyProbes])
	}
	o.mu.Unlock()
	if len(probes) == 0 {
		return 0
	}

	ctx, cancel := context.WithTimeout(context.Background(), probeDeadline)
	defer cancel()
	confirmed := !slices.Contains(peers.Confirm(ctx, probes), false)

	o.mu.Lock()
	defer o.mu.Unlock()
	if confirmed {
		o.cleared = max(o.cleared, upTo)
	}
	return o.added - o.cleared
}
