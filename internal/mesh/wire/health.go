package wire

// Health carries what nodes say of themselves.
type Health struct {
	// Digest, in a Hello, is of all the reports that the sender holds. Two ends that agree in it trade only later ones.
	Digest uint64
	// Alone, in a Hello, says that the sender is in no tree, and so wants reports on any link.
	Alone   bool
	Reports []Report
}

// Report is what a node says of itself. Of two with one Key, the higher Version wins, and then the higher Process.
type Report struct {
	Key, Version uint64
	// Process is random, and tells apart the processes that have run with this key.
	Process uint64
	// Rival is the Process of the last report that this one was made to replace, if that was another's.
	Rival uint64
	// Address is where this one listens.
	Address string
	// State is 0 if the node is well. Why adds to it.
	State    uint8
	Why      string
	Warnings []string
	// Place is a hash of the machine and folder in which it runs.
	Place uint64
	// Full is set while its disk has no room for publishes.
	Full bool
	// Notice is what its API has for the others'.
	Notice string
	// Level is the highest feature level that its release knows.
	Level uint64
	// RefilledAt is the At of its manifest.Refill.
	RefilledAt uint64
}

func (m *Health) fields(c *codec) {
	c.uint64(1, &m.Digest)
	c.flag(2, &m.Alone)
	const reportBytes = 1 + 9 + 2 + 9
	list(c, 3, &m.Reports, reportBytes, func(r *Report) {
		c.nested(bare, true, func() {
			r.fields(c)
			c.skipRest()
			if c.decoding && (r.Key == 0 || r.Version == 0 || r.Process == 0) { // passed on without its padding, it would be too short
				c.fail("a report lacks its key, version or process")
			}
		})
	})
}

func (m *Report) fields(c *codec) {
	c.uint64(1, &m.Key)
	number(c, 2, &m.Version)
	c.uint64(3, &m.Process)
	c.uint64(4, &m.Rival)
	c.text(5, &m.Address)
	number(c, 6, &m.State)
	c.text(7, &m.Why)
	const warningBytes = 16
	list(c, 8, &m.Warnings, warningBytes, func(w *string) { c.text(bare, w) })
	c.uint64(9, &m.Place)
	c.flag(10, &m.Full)
	c.text(11, &m.Notice)
	number(c, 180, &m.RefilledAt)
	number(c, 190, &m.Level)
	// Field 230 is reserved.
}
