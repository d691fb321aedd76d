package mesh

import "time"

// Now returns the time by which this node dates claims: its own clock, unless the lab outvotes that. It takes no lock.
func (m *Mesh) Now() time.Time {
	wall := time.Now()
	return m.status.Load().Time.Dating(m.clock.steady(wall), wall)
}

func (c *clock) leaps() time.Duration { return time.Duration(c.leapt.Load()) }

// wall returns the wall clock as of the present input, however long that has been held up since.
func (c *clock) wall() time.Time { return time.UnixMicro(c.input.Load()) }

// steady returns the protocol's time without its leaps.
func (c *clock) steady(wall time.Time) time.Duration { return time.Hour + wall.Sub(c.start) }
