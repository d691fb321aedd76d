package mcpserver

import (
	"crypto/sha256"
	"encoding/json"
	"time"

	"tallowreach.example/echomem/client"
)

// pins gives equal requests the same time, and so the same id.
type pins struct{ times recent[time.Time] }

func requestDigest(request client.Request) digest {
	encoded, _ := json.Marshal(request) // cannot fail: the request was decoded from JSON
	return sha256.Sum256(encoded)
}

func (p *pins) has(request client.Request) bool {
	_, ok := p.times.get(requestDigest(request))
	return ok
}

func (p *pins) pin(request client.Request) client.Request {
	request.At = p.times.keep(requestDigest(request), time.Now().UTC())
	return request
}
