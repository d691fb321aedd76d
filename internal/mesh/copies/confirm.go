package copies

import (
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/pack"
	"tallowreach.example/echomem/internal/store"
)

const (
	// maxAsked caps the unanswered Confirms on a link. Later requests share the next one, and its flush.
	maxAsked = 2
	// maxAskedFar is the cap on a link to a distant zone, where two would add almost half a round trip to a publish.
	maxAskedFar = 8
	// maxIDs and maxBytes bound the ids and blocks of one Confirm.
	maxIDs   = 4096
	maxBytes = 2 << 20
	// A drain sends pageBytes at a time, which cross a narrow link in its patience, and names so many claims with them.
	pageIDs = 512
)

// question is one Confirm.
type question struct {
	at         time.Duration
	parts      []part
	withBlocks bool
	// answer, in one of an audit, takes the reply and reports whether it fits.
	answer func([]wire.Holding) bool
}

// part is the ids that a question has from one request, by their indexes.
type part struct {
	request *Request
	indexes []int
}

func (q *question) about(r *Request) bool {
	return slices.ContainsFunc(q.parts, func(p part) bool { return p.request == r })
}

// unsent is blocks that wait for a Confirm, and the bytes that they take plain.
type unsent struct {
	frames []pack.Frame
	bytes  int
}

// fill returns a Fill of the blocks, for the next message on l.
func (u unsent) fill(l *links.Link) wire.Fill {
	held := l.PeerHolds()
	return func(frame []byte) ([]byte, error) { return held.Append(frame, u.frames) }
}

// give has a request's blocks go with the next Confirm to p, if they fit. It reports whether p has been given them.
func (p *peer) give(r *Request) bool {
	if len(r.blocks) > 0 && !slices.Contains(r.given, p) && p.unsent.bytes+r.bytes <= maxBytes {
		if p.unsent.bytes == 0 || r.cut.Before(p.cut) {
			p.cut = r.cut
		}
		p.unsent, r.given = unsent{append(p.unsent.frames, r.blocks...), p.unsent.bytes + r.bytes}, append(r.given, p)
	}
	return slices.Contains(r.given, p)
}

// justAsked reports whether p's open question is under half its usual time old. Two that went together would share no more than one does.
func (c *Copies) justAsked(p *peer) bool {
	return len(p.asked) > 0 && !c.links.Due(p.askedAt+min(p.usual/2, groupGap))
}

// mostAsked is the cap for p. Releases from before zones allow only maxAsked, and a lab that requires zones has none of those.
func (c *Copies) mostAsked(p *peer) int {
	if c.placement().required && p.link.RoundTrip() > hedge/3 {
		return maxAskedFar
	}
	return maxAsked
}

// askWaiting asks about all that is waiting, in one message. The blocks are read from the store if a publish has not
// brought them, or a peer has lacked them. A handover first asks without, since the peer may have much of it.
func (c *Copies) askWaiting(p *peer) {
	p.waiting = slices.DeleteFunc(p.waiting, func(r *Request) bool { return r.over })
	if len(p.waiting) == 0 || len(p.asked) >= c.mostAsked(p) || p.reading || c.justAsked(p) {
		if p.unsent.bytes > 0 && p.link.Open() && !p.reading && !p.link.Writing() {
			c.links.Send(p.link, &wire.Confirm{Unasked: true, Cut: p.cut}, p.unsent.fill(p.link))
			p.unsent = unsent{}
		}
		return
	}
	q, confirm, read := new(question), &wire.Confirm{Cut: c.host.Own()}, false
	var parents []claim.ID
	most := maxBytes
	for _, r := range p.waiting {
		next, adopt := r.next()
		if len(confirm.IDs) == maxIDs || len(q.parts) > 0 && adopt != confirm.Adopt {
			break
		}
		confirm.Adopt = adopt
		if r.drain && r.lacking {
			next, most = next[:min(len(next), r.lacked, pageIDs)], pageBytes
		}
		indexes := slices.Clone(next[:min(len(next), maxIDs-len(confirm.IDs))])
		for _, i := range indexes {
			confirm.IDs = append(confirm.IDs, r.ids[i])
		}
		if r.handover {
			confirm.Through = max(confirm.Through, r.through)
		}
		q.parts, parents = append(q.parts, part{r, indexes}), append(parents, r.parents...)
		read = len(indexes) > 0 && (r.lacking || !r.handover && !p.give(r)) || read
		q.withBlocks = q.withBlocks || read || !r.handover
	}
	if p.unsent.bytes > 0 {
		confirm.Cut = p.cut
	}
	p.waiting = slices.Delete(p.waiting, 0, len(q.parts))
	if read {
		c.sendWithBlocks(p, q, confirm, parents, most)
	} else {
		c.send(p, q, confirm)
	}
}

// send asks a question, behind all the blocks that p has been given.
func (c *Copies) send(p *peer, q *question, confirm *wire.Confirm) {
	q.at, p.askedAt, p.asked = c.links.Now(), c.links.Now(), append(p.asked, q)
	c.links.Send(p.link, confirm, p.unsent.fill(p.link))
	p.unsent = unsent{}
}

func (c *Copies) sendWithBlocks(p *peer, q *question, confirm *wire.Confirm, parents []claim.ID, most int) {
	var here []store.Status
	var blocks []claim.Block
	var err error
	q.at, p.askedAt, p.asked, p.reading = c.links.Now(), c.links.Now(), append(p.asked, q), true
	given := p.unsent
	p.unsent = unsent{}
	c.links.Work(func() {
		ids := slices.Concat(parents, confirm.IDs)
		slices.SortFunc(ids, claim.ID.Compare)
		if here, err = c.store.Held(confirm.IDs); err == nil {
			blocks, _, err = c.store.AnyBlocks(slices.Compact(ids), max(1, min(most, maxBytes-given.bytes)))
		}
	}, func() {
		p.reading = false
		if err != nil {
			c.links.Drop(p.link, err.Error())
			return
		}
		for _, part := range q.parts {
			part.request.noteHere(part.indexes, here, c.host.Own().Horizon)
			here = here[len(part.indexes):]
		}
		given.frames = append(given.frames, pack.Frame{Blocks: blocks})
		c.links.Send(p.link, confirm, given.fill(p.link))
	})
}

// noteHere takes how this node holds some of r's claims. A second copy must be held no worse than the first, so one that
// has been purged from the pool needs none in a handover, nor does one that has expired.
func (r *Request) noteHere(indexes []int, here []store.Status, horizon uint64) {
	if r.needs == nil {
		r.needs = slices.Repeat([]wire.Holding{wire.Accepted}, len(r.ids))
	}
	for at, i := range indexes {
		r.needs[i] = holding(here[at])
		if !r.handover && r.ids[i].Clock() >= horizon {
			r.needs[i] = max(r.needs[i], wire.Pooled)
		}
	}
}

func holding(status store.Status) wire.Holding {
	switch status {
	case store.Accepted:
		return wire.Accepted
	case store.Pending:
		return wire.Pooled
	}
	return wire.Absent
}

// Answered takes a Confirmed, and reports whether it fits a question.
func (c *Copies) Answered(l *links.Link, msg *wire.Confirmed) bool {
	i := slices.IndexFunc(c.peers, func(p *peer) bool { return p.link == l })
	if i < 0 || len(c.peers[i].asked) == 0 || c.peers[i].reading && len(c.peers[i].asked) == 1 {
		return false
	}
	p := c.peers[i]
	q, held := p.asked[0], msg.Held
	c.noteLeaving(p, msg.Leaving)
	if p.leaving {
		clear(held)
	}
	c.reached(l.Peer())
	p.asked = slices.Delete(p.asked, 0, 1)
	if q.answer != nil {
		return q.answer(held)
	}
	took := c.links.Now() - q.at
	if len(q.parts) == 0 { // a probe, after which the earlier times mean nothing
		p.usual = took
	} else {
		p.noteTime(took)
		c.holders[l.Peer().Name] = l.Hello().Process
	}
	stuck := false
	for _, part := range q.parts {
		if len(held) < len(part.indexes) {
			return false
		}
		switch r := part.request; {
		case r.over:
		case p.leaving || !c.suits(l.Peer(), r):
			c.passOver(r, p)
		case !r.handover || r.asking == p:
			refused := !c.noteAnswer(p, part, held, msg) && q.withBlocks
			stuck = stuck || refused
			if r.drain && (r.lacking && q.withBlocks || r.over) {
				p.full = refused
			}
		}
		held = held[len(part.indexes):]
	}
	p.refused++
	if !stuck {
		p.refused = 0
	}
	return true
}

// noteAnswer reports whether the peer has got anywhere with a request's claims.
func (c *Copies) noteAnswer(p *peer, part part, held []wire.Holding, msg *wire.Confirmed) (progress bool) {
	r, l := part.request, p.link
	if r.handover && r.process != l.Hello().Process {
		r.process = l.Hello().Process
		r.reopen()
	}
	lacked, wasLevel, before := r.lacking, r.level, len(r.open)
	r.lacking, r.level = false, msg.Level
	holder, firsts := l.Peer(), r.firsts
	if r.first != nil {
		holder = new(*holder) // the link's follows the roster
	}
	for at, i := range part.indexes {
		has := held[at] == wire.Accepted || r.needs != nil && held[at] >= r.needs[i]
		r.Held[i] = r.Held[i] || has && c.placement().credit(holder, r, i)
		r.lacking = r.lacking || !r.Held[i] && !has
		if held[at] == wire.Pooled && !r.handover {
			p.vouched++
		}
	}
	r.open = slices.DeleteFunc(r.open, func(i int) bool { return r.Held[i] })
	progress = len(r.open) < before
	if r.drain {
		c.noteLog(p, msg.Level)
		r.lacked = min(len(r.open), max(0, max(r.lacked, len(part.indexes))-(before-len(r.open))))
		r.lacking = r.lacked > 0
		p.taken = max(p.taken, uint64(len(r.ids)-len(r.open)))
	}
	if !r.handover { // its ancestors come with the log, or by a pull
		progress = progress || len(msg.Missing) > 0 && !slices.Equal(r.parents, msg.Missing)
		r.parents = msg.Missing
	}
	safe := len(r.open) == 0 && (len(r.ids) > 0 || c.placement().credit(holder, r, 0))
	progress = progress || r.firsts > firsts
	switch {
	case safe && (msg.Level || !r.handover):
		r.Holder = *l.Peer()
		c.complete(r)
	case r.firsts > firsts && !r.lacking && c.awaited(r):
	case progress || r.lacking && !lacked || r.drain && r.level && !wasLevel:
		r.dueAt = 0
	case r.drain && r.lacking: // each try sends the same blocks
		r.dueAt = c.links.After(retryAfter << min(p.refused, 5))
	default:
		r.dueAt = c.links.After(retryAfter)
	}
	return progress || len(r.open) == 0
}
