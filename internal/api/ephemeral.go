package api

import "tallowreach.example/echomem/client"

// mustBePermanent refuses a call whose answer would rest on this node's disk alone.
func (c *call) mustBePermanent() error {
	if c.peers.Ephemeral {
		return refuse(client.ProblemEphemeral, "this node is ephemeral, so its disk promises nothing; make this call on a permanent node")
	}
	return nil
}
