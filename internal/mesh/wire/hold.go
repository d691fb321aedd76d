package wire

import "tallowreach.example/echomem/internal/manifest"

// Hold is the part of a manifest.Hold that is the same on every node.
type Hold struct {
	Name, Began uint64
	Brings      manifest.Clocks
	Ended       bool
	// Heard has a bit for each node that is known to say the same.
	Heard []byte
}

func (c *codec) holds(t tag, holds *[]Hold) {
	list(c, t, holds, 13, func(h *Hold) {
		c.uint64(bare, &h.Name)
		number(c, bare, &h.Began)
		number(c, bare, &h.Brings.Earliest)
		number(c, bare, &h.Brings.Latest)
		c.flag(bare, &h.Ended)
		c.bytes(bare, &h.Heard)
	})
}
