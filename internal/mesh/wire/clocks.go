package wire

// Clocks is what a node knows of the lab's wall clocks, and of when each node was last running.
type Clocks struct {
	// Wall is the sender's wall clock, in microseconds since 1970.
	Wall int64
	// Ages has a byte for each node: 0 for none, or else 1 more than the age of its reading in tenths of a second,
	// plus 128 if the node was then catching up.
	Ages []byte
	// Offsets lists, by rising rank, the nodes whose clocks do not read about the same as Wall.
	Offsets []Offset
	// CatchingUp says that the sender is.
	CatchingUp bool
}

// Offset is how many milliseconds a node's clock is ahead of the sender's.
type Offset struct {
	Rank  uint32
	Ahead int64
}

func (m *Clocks) fields(c *codec) {
	signed(c, 1, &m.Wall)
	c.bytes(2, &m.Ages)
	list(c, 3, &m.Offsets, 2, func(o *Offset) {
		number(c, bare, &o.Rank)
		signed(c, bare, &o.Ahead)
	})
	c.flag(4, &m.CatchingUp)
}
