package keeper

import "time"

// A node says what it holds by its index, which knows nothing of damage that no read has met. That will do beside
// another holder, from which it can mend. A node that is to be the only one reads all that it holds first.

// searchLapses is how long a search waits for its drain to ask again. It then counts for nothing, and another drain may have one.
const searchLapses = 10 * time.Second

// search is one such reading, for the drain of one process.
type search struct {
	process uint64
	askedAt time.Duration
	// next is where its next step begins.
	next          uint64
	reading, done bool
}

// hasReadBack reports whether the whole store has been read since a process began to ask. Otherwise it sees to that.
func (k *Keeper) hasReadBack(process uint64) bool {
	s, now := &k.search, k.links.Now()
	if !s.reading && (s.process == 0 || now > s.askedAt+searchLapses) {
		*s = search{process: process}
	}
	if s.process != process {
		return false
	}
	s.askedAt = now
	if !s.reading && !s.done {
		k.readOn()
	}
	return s.done
}

// readOn takes steps until one fails, as it does while damage is being mended. The next question tries that one again.
func (k *Keeper) readOn() {
	s := &k.search
	s.reading = true
	next := s.next
	var err error
	k.links.Work(func() { next, err = k.store.ReadBack(next) }, func() {
		s.reading = false
		if err != nil {
			return
		}
		s.next, s.done = next, next == 0
		if !s.done && k.links.Now() <= s.askedAt+searchLapses {
			k.readOn()
		}
	})
}
