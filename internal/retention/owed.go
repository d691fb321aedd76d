package retention

import "tallowreach.example/echomem/internal/manifest"

// Readers see a drop before the store has made it durable, which takes many flushes. So the manifest has the cut first. A node that
// starts with its store behind that owes the drop: it makes it again, and answers no read meanwhile.

func (c *Collector) announce(cut Cut) error {
	return c.store.RememberIfRoom(func(r *manifest.Record) { r.Dropping = noteOf(cut, nil) })
}

// Announced returns the last cut that this node began to drop for, or none.
func (c *Collector) Announced() Cut { return cutIn(c.store.Manifest().Record().Dropping) }

// Owe takes that as the node starts.
func (m *Machine) Owe(cut Cut) { m.owed = cut }

// Owes reports whether readers may have been told of a drop that the store has lost.
func (m *Machine) Owes() bool { return m.told.Cut.Before(m.owed) }

// keepOwed has an owed cut stay in force, or gives it up when the node would have retreated from it.
func (m *Machine) keepOwed(f *Facts) {
	switch {
	case !m.Owes() || m.mustLeave(f, m.owed):
		m.owed = Cut{}
	case m.holds(f, m.owed, f.Clock) && !m.owed.Before(m.told.Front):
		m.told.Front, m.told.FrontAt = m.owed, f.Clock
	}
}
