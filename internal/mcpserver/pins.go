package mcpserver

import (
	"crypto/sha256"
	"encoding/json"
	"sync"
	"time"

	"tallowreach.example/echomem/client"
)

// remembered is how many requests stay pinned at least: far more than fit in a model's context.
const remembered = 100_000

type digest [sha256.Size]byte

// pins gives equal requests the same time, and so the same id. It forgets the oldest.
type pins struct {
	mu         sync.Mutex
	young, old map[digest]time.Time
}

func digestOf(request client.Request) digest {
	encoded, _ := json.Marshal(request) // cannot fail: the request was decoded from JSON
	return sha256.Sum256(encoded)
}

func (p *pins) has(request client.Request) bool {
	key := digestOf(request)
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.find(key).IsZero()
}

func (p *pins) find(key digest) time.Time {
	if at, ok := p.young[key]; ok {
		return at
	}
	return p.old[key]
}

// pin sets DefaultAt and not At, which the node could not move past the agent's own retraction.
func (p *pins) pin(request client.Request) client.Request {
	key := digestOf(request)
	p.mu.Lock()
	defer p.mu.Unlock()
	if request.DefaultAt = p.find(key); request.DefaultAt.IsZero() {
		request.DefaultAt = time.Now().UTC()
	}
	if p.young == nil || len(p.young) == remembered {
		p.young, p.old = map[digest]time.Time{}, p.young
	}
	p.young[key] = request.DefaultAt
	return request
}

func (p *pins) unpin(request client.Request) {
	key := digestOf(request)
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.young, key)
	delete(p.old, key)
}

func (p *pins) clear() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.young, p.old = nil, nil
}
