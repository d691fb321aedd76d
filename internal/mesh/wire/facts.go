package wire

// Facts is what a Hello and a Heartbeat both tell of the lab. Each belongs to one part of the protocol. A node hears
// most of them twice, by different paths, so each must merge to the same result however often and in whatever order it comes.
type Facts struct {
	Clocks *Clocks
	Health *Health
	Cuts   *Cuts
}

// facts has the tags from 32 to 63 in both messages.
func (f *Facts) facts(c *codec) {
	optional(c, 33, &f.Clocks, (*Clocks).fields)
	optional(c, 34, &f.Health, (*Health).fields)
	optional(c, 35, &f.Cuts, (*Cuts).fields)
}
