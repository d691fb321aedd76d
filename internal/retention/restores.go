package retention

import (
	"sync"
	"time"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/store"
	"tallowreach.example/echomem/internal/store/seqset"
)

// A restore has ended once it has brought nothing for a step, within these bounds.
const leastRestorePause, mostRestorePause = 5 * time.Second, time.Minute

// restores is the claims that a running restore has brought. It brings old claims before the later ones that keep them, so
// a cut spares them. It does so for two graces at most, or a stream of imports would never expire.
type restores struct {
	// ingesting is held, for reading, from before an import's claims can be seen until they are noted.
	ingesting sync.RWMutex

	mu sync.Mutex
	// recent has been brought since beganAt, and earlier in the grace before that. The last came at lastAt.
	recent, earlier seqset.Set
	beganAt, lastAt time.Time
}

// Restore runs the ingest of an import's blocks, whatever their age.
func (c *Collector) Restore(ingest func() ([]store.Result, error)) ([]store.Result, error) {
	r := &c.restores
	r.ingesting.RLock()
	defer r.ingesting.RUnlock()
	results, err := ingest()
	policy, horizon := c.policy(), c.Cut().Horizon
	if !policy.Expires() {
		return results, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.age(policy)
	for _, result := range results {
		if result.Status == store.Accepted || result.Status == store.Pending {
			r.lastAt = time.Now()
		}
		if result.Status == store.Accepted && r.recent.Add(result.Seq) && result.ID.Clock() < horizon {
			c.unjudged.Add(1)
		}
	}
	return results, err
}

// age forgets what need not be spared any more, and reports whether a restore is running. It needs mu.
func (r *restores) age(p identity.Policy) (running bool) {
	running = time.Since(r.lastAt) < min(max(p.Step, leastRestorePause), mostRestorePause)
	if !running {
		r.recent, r.earlier, r.beganAt = seqset.Set{}, seqset.Set{}, time.Now()
	} else if time.Since(r.beganAt) > max(p.Grace, mostRestorePause) {
		r.recent, r.earlier, r.beganAt = seqset.Set{}, r.recent, time.Now()
	}
	return running
}

func (r *restores) running(p identity.Policy) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.age(p)
}

// without returns a copy of some claims, less those that a running restore has brought.
func (r *restores) without(p identity.Policy, seqs *seqset.Set) *seqset.Set {
	r.ingesting.Lock()
	defer r.ingesting.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.age(p)
	others := seqs.Clone()
	others.Subtract(&r.recent)
	others.Subtract(&r.earlier)
	return others
}
