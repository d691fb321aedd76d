package mcp

import "crypto/sha256"

// remembered is how many entries a recent keeps at least: far more than fit in a model's context.
const remembered = 100_000

type digest [sha256.Size]byte

// recent is a map that forgets what was put longest ago.
type recent[V any] struct{ young, old map[digest]V }

func (r *recent[V]) get(key digest) (value V, ok bool) {
	if value, ok = r.young[key]; !ok {
		value, ok = r.old[key]
	}
	return value, ok
}

func (r *recent[V]) put(key digest, value V) {
	if r.young == nil || len(r.young) == remembered {
		r.young, r.old = map[digest]V{}, r.young
	}
	r.young[key] = value
}
