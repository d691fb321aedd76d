package wire

import "time"

// Hold says that a restore is under way, or has lately Ended. That stands for as long as is Left.
type Hold struct {
	ID    uint64
	Left  time.Duration
	Ended bool
	// Heard has a bit for each node that is known to say the same.
	Heard []byte
}

func (c *codec) holds(t tag, holds *[]Hold) {
	list(c, t, holds, 11, func(h *Hold) {
		c.uint64(bare, &h.ID)
		c.duration(bare, &h.Left)
		c.flag(bare, &h.Ended)
		c.bytes(bare, &h.Heard)
	})
}
