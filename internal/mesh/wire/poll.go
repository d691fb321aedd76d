package wire

// Poll is a heartbeat's part in a round trip to the lab. It is left out while nobody wants one.
type Poll struct {
	// Ask, going up, is the number of the sender's latest ask, until that is granted. Going down, it is the receiver's latest that has been.
	Ask uint64
	// Nonce is that of the root's open poll, or 0.
	Nonce uint64
	// Heard, going up, has a bit for each node of the sender's subtree that has seen the nonce.
	Heard []byte
}

func (m *Poll) fields(c *codec) {
	number(c, 1, &m.Ask)
	c.uint64(2, &m.Nonce)
	c.bytes(3, &m.Heard)
}
