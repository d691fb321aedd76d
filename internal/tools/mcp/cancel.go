package mcp

import (
	"sync"

	json "github.com/go-json-experiment/json/v1"
	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
)

// calls knows which of those that await an answer the host has cancelled. The SDK would answer them all the same, and
// a host may take an answer that it does not expect for a fault. A batch is answered whole, so its calls are left out.
type calls struct {
	mu        sync.Mutex
	cancelled map[jsonrpc.ID]bool
}

// note takes the members of a message from the host.
func (c *calls) note(id, method, params json.RawMessage) {
	var name string
	var cancellation struct{ RequestID json.RawMessage }
	_ = json.Unmarshal(method, &name) // the SDK refuses any other method
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cancelled == nil {
		c.cancelled = map[jsonrpc.ID]bool{}
	}
	if call := callID(id); call.IsValid() && name != "" {
		c.cancelled[call] = false
	} else if name == "notifications/cancelled" && json.Unmarshal(params, &cancellation) == nil {
		call := callID(cancellation.RequestID)
		if _, awaited := c.cancelled[call]; awaited {
			c.cancelled[call] = true
		}
	}
}

// end forgets a call, and reports whether it was cancelled.
func (c *calls) end(id jsonrpc.ID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	cancelled := c.cancelled[id]
	delete(c.cancelled, id)
	return cancelled
}

// callID returns an id that is not valid for anything but a string or a number.
func callID(text json.RawMessage) jsonrpc.ID {
	var value any
	_ = json.Unmarshal(text, &value)
	id, _ := jsonrpc.MakeID(value)
	return id
}
