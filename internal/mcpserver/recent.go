package mcpserver

import (
	"crypto/sha256"
	"fmt"
	"sync"
)

// remembered is how many entries a recent keeps at least: far more than fit in
// a model's context, in a few tens of megabytes at most.
const remembered = 100_000

type digest [sha256.Size]byte

func digestOf(parts ...string) digest { return sha256.Sum256(fmt.Appendf(nil, "%q", parts)) }

// A recent is a map that forgets its oldest entries. It is safe for concurrent use.
type recent[V any] struct {
	mu         sync.Mutex
	young, old map[digest]V
}

func (r *recent[V]) get(key digest) (V, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.find(key)
}

func (r *recent[V]) find(key digest) (V, bool) {
	if value, ok := r.young[key]; ok {
		return value, true
	}
	value, ok := r.old[key]
	return value, ok
}

// keep returns the value that key already has, or else gives it this one.
func (r *recent[V]) keep(key digest, value V) V {
	r.mu.Lock()
	defer r.mu.Unlock()
	if earlier, ok := r.find(key); ok {
		value = earlier
	}
	if r.young == nil || len(r.young) == remembered {
		r.young, r.old = map[digest]V{}, r.young
	}
	r.young[key] = value
	return value
}
