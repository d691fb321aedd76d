package repair

import (
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/mesh/links"
)

const (
	// More missing claims than these make a backlog, in a CatchUp and in any other pull.
	catchUpClaims, mendClaims = 64, 4096
	// A comparison is dear once it has cost so many bytes, beside findingBytes for each missing id, as a lone one takes.
	dearBytes, findingBytes = 32 << 10, 1 << 10
	// A backlog is starved once it has waited for blocks so much longer than it has spent on them. That doubles each
	// time that a search changes its peer, for the cause may be this node's own link.
	starvedAfter = 2 * time.Second
)

// rivalry is what decides which of several pulls fetches the claims that all of them find.
type rivalry struct {
	// overtaken is set once another pull has fetched what this one found.
	overtaken bool
	// hunger is how much longer the pull has lately waited for blocks than it has had some, as of hungerAt. It was
	// then waiting if hungry is set.
	hunger, hungerAt time.Duration
	hungry           bool
}

// lacks returns how many claims, at least, the pull has yet to fetch.
func (p *pull) lacks() int { return len(p.missing) + p.exchange.Left() }

func (p *pull) isLarge() bool { return p.lacks() > mendClaims }

func (p *pull) isDear() bool { return p.cost > dearBytes }

func (p *pull) peerIsBusy() bool { return p.mark.Mark != nil && p.mark.Busy }

// isBacklog reports whether a pull is to run alone. It has found too much to send on to the neighbours or, after a long
// break, is dear before it has found anything: so it is with a peer that has since collected.
func (r *Repair) isBacklog(s *session) bool {
	p := s.pull
	if p.kind == CatchUp || r.noTree || !r.ready || p.peerIsBusy() || p.began > r.host.Watermark(s.link.Peer())+links.MaxSilence {
		return p.lacks() > catchUpClaims || p.isDear()
	}
	return p.isLarge()
}

// givesWay reports whether a pull has been ended, or must wait, because another brings the same claims. If not, it may
// have become a backlog.
func (r *Repair) givesWay(s *session) bool {
	p, backlog := s.pull, r.isBacklog(s)
	switch rival := r.backlog(); {
	case !backlog && len(p.missing) == 0:
		return false
	case rival != nil && r.isStarved(rival.pull):
		if !r.replaces(s, rival) {
			return s.pull == nil
		}
	case rival != nil || r.backlogAt > p.began:
		r.postpone(s)
		return true
	case !backlog && r.isFetched(p.missing[0]):
		p.overtaken = true
		return true
	case p.overtaken:
		r.postpone(s)
		return true
	}
	p.backlog = backlog
	return false
}

// replaces ends a starved backlog for the pull of s, once that is large and may fetch. One that will never be is put off.
func (r *Repair) replaces(s, starved *session) bool {
	p := s.pull
	p.turn = p.turn || p.isLarge()
	if p.granted || p.turn && p.comparedAt != 0 {
		r.rest(starved)
		r.links.Drop(starved.link, "another peer may be quicker")
		r.search.changes++
		return true
	}
	if !p.turn && (p.comparedAt != 0 || p.isDear()) {
		r.rest(s)
		r.postpone(s)
	}
	return false
}

// postpone ends a pull, and has it begin again when it may.
func (r *Repair) postpone(s *session) {
	s.due = s.pull.kind
	r.end(s)
}

// isFetched reports whether some pull is waiting for a block.
func (r *Repair) isFetched(id claim.ID) bool {
	return r.find(func(s *session) bool {
		return s.pull != nil && slices.ContainsFunc(s.pull.open, func(f *fetched) bool {
			_, found := slices.BinarySearchFunc(f.ids, id, claim.ID.Compare)
			return found
		})
	}) != nil
}

// noteWait brings a pull's hunger up to date.
func (r *Repair) noteWait(p *pull) {
	now := r.links.Now()
	if p.hungry {
		p.hunger += now - p.hungerAt
	} else {
		p.hunger = max(0, p.hunger-(now-p.hungerAt))
	}
	p.hungerAt, p.hungry = now, p.expected > 0 && len(p.arrived) == 0
}

// isStarved reports whether a backlog's peer is too slow for it to keep other pulls out.
func (r *Repair) isStarved(p *pull) bool { return p.hunger > starvedAfter<<r.search.changes }
