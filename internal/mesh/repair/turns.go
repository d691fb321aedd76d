package repair

import (
	"math"
	"time"
)

const (
	// A node seeks a turn for seekFor after each sign that there is a large backlog to be had.
	seekFor = 3 * time.Second
	// For aloneFor it asks only for a peer that serves no other, and then for one that serves one. It puts up with one
	// more for each shareEvery that it has sought, so slow or lying pullers cannot keep it out.
	aloneFor   = 800 * time.Millisecond
	shareEvery = 10 * time.Second
	restFor    = time.Second
	// turnKept is how long a turn outlasts its last frame, which is time for its holder to compare again.
	turnKept = 250 * time.Millisecond
)

// search is the time in which this node asks random peers for a turn.
type search struct {
	since, until time.Duration
	// repaired is what Repaired returned as it began, and changes counts the slow peers that have been left.
	repaired uint64
	changes  int
}

// used notes the end of a turn. If that brought only a part, the next may be shared at once, and with one other only.
func (s *search) used(now time.Duration) { s.since = now - aloneFor }

func (r *Repair) seeking() bool { return r.links.Now() < r.search.until }

// isBehind reports whether this node is not ready, or knows of a large backlog and has yet to pull one.
func (r *Repair) isBehind() bool {
	return !r.ready || r.seeking() && r.repaired <= r.search.repaired+mendClaims
}

func (r *Repair) seek() {
	now := r.links.Now()
	if !r.seeking() {
		r.search = search{since: now, repaired: r.repaired}
		r.links.After(1)
	}
	r.search.until = now + seekFor
}

// considerTurn has a pull ask for a turn if it is large or dear, and reports whether it goes on. Other peers are worth
// asking only if this node is known to be behind: by that size, by its own state, or because the peer is pulling a
// backlog itself.
//
// Comparing costs as much as two sets differ, whichever is ahead. So a node that is not behind leaves a busy peer alone,
// or all that had finished a heal would fall on the few that had not.
func (r *Repair) considerTurn(s *session) bool {
	p, large := s.pull, s.pull.isLarge()
	if p.turn = large || p.isDear(); p.turn && !large && p.peerIsBusy() && !r.isBehind() {
		r.rest(s)
		r.end(s)
		return false
	}
	if large || p.peerIsBusy() || p.turn && !r.ready {
		r.seek()
	}
	return true
}

// share returns the Share to ask for.
func (r *Repair) share() uint8 {
	if sought := r.links.Now() - r.search.since; r.seeking() && sought >= aloneFor {
		return uint8(min(2+sought/shareEvery, math.MaxUint8))
	}
	return 1
}

// rest leaves the peer of s alone for a while, so that another is tried first.
func (r *Repair) rest(s *session) {
	r.restUntil[s.link.Peer().Name] = r.links.Now() + r.links.Jitter(restFor)
}

// grantTurn gives the peer of s a turn, unless so many others have one.
func (r *Repair) grantTurn(s *session, share int) bool {
	if r.usesTurn(s) {
		return true
	}
	for _, o := range r.sessions {
		if r.usesTurn(o) {
			share--
		}
	}
	s.hasTurn = share > 0
	return s.hasTurn
}

func (r *Repair) usesTurn(s *session) bool {
	kept := turnKept
	if s.requested > 0 || s.untaken > 0 || s.link.Held() {
		kept = stall
	}
	return s.hasTurn && !s.link.Closed() && r.links.Now() < s.activeAt+kept
}
