package pool

// Latest returns the latest clock of one origin's blocks or, for "", of all. It is 0 if there are none.
func (p *Pool) Latest(origin string) (clock uint64) {
	for slot := p.Next(0, origin); slot != 0; slot = p.Next(slot+1, origin) {
		clock = max(clock, p.entryAt(slot).clock)
	}
	return clock
}
