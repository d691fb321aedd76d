package mcp

import (
	"crypto/sha256"
	"sync"
	"time"

	json "github.com/go-json-experiment/json/v1"
)

// A pin is the time of a request's first call.
type pin struct {
	at time.Time
	// called says that the request has been sent before, and answered that the agent was told its claim's id.
	called, answered bool
}

// pins gives equal requests the same time, and so the same id. It forgets the oldest.
type pins struct {
	mu sync.Mutex
	recent[pin]
}

func digestOf(request any) digest {
	encoded, _ := json.Marshal(request) // cannot fail: the request was decoded from JSON
	return sha256.Sum256(encoded)
}

// take returns a request's pin, which is new if it has none.
func (p *pins) take(key digest, now time.Time) pin {
	p.mu.Lock()
	defer p.mu.Unlock()
	taken, ok := p.get(key)
	if !ok {
		taken.at = now
	}
	p.put(key, pin{taken.at, true, taken.answered})
	return taken
}

// settle notes that the call with a pin was answered, or else forgets that pin. A later pin stays as it is.
func (p *pins) settle(key digest, taken pin, answered bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, generation := range []map[digest]pin{p.young, p.old} {
		switch {
		case !generation[key].at.Equal(taken.at):
		case answered:
			generation[key] = pin{taken.at, true, true}
		default:
			delete(generation, key)
		}
	}
}
