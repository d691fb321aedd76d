package wire

import "tallowreach.example/echomem/internal/retention"

// Cuts is what a Hello or a Heartbeat says in a lab that lets claims expire.
type Cuts struct {
	retention.Told
	// Marked has a bit for each node that had marked for Next, as of its watermark in the same Heartbeat.
	Marked []byte
	// Awaited has the parents of pending claims that Front spares, and those that Next is to. Each list rises.
	Awaited [2][]Prefix
}

func (m *Cuts) fields(c *codec) {
	c.cut(1, &m.Cut)
	c.cut(2, &m.Front)
	c.cut(3, &m.Next)
	c.bytes(4, &m.Marked)
	number(c, 5, &m.FrontAt)
	c.prefixes(6, &m.Awaited[0])
	c.prefixes(7, &m.Awaited[1])
}

func (c *codec) cut(t tag, cut *retention.Cut) {
	c.nested(t, *cut != retention.Cut{}, func() {
		number(c, 1, &cut.Policy)
		number(c, 2, &cut.Horizon)
		number(c, 3, &cut.Round)
		c.skipRest()
	})
}
