package copies

import (
	"errors"
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/store"
)

const (
	// maxAsked caps the unanswered Confirms on a link. Later requests share the next one, and its flush.
	maxAsked = 2
	// maxIDs and maxBytes bound the ids and blocks of one Confirm.
	maxIDs   = 4096
	maxBytes = 2 << 20
)

// question is one Confirm.
type question struct {
	at         time.Duration
	parts      []part
	withBlocks bool
}

// part is the ids that a question has from one request, by their indexes.
type part struct {
	request *Request
	indexes []int
}

func (q *question) about(r *Request) bool {
	return slices.ContainsFunc(q.parts, func(p part) bool { return p.request == r })
}

// askWaiting asks about all that is waiting, in one message. A tree link has carried a new claim already, and a peer
// may have much of a handover from an earlier try. Otherwise, or once a peer has lacked them, the blocks go along.
func (c *Copies) askWaiting(p *peer) {
	p.waiting = slices.DeleteFunc(p.waiting, func(r *Request) bool { return r.over })
	if len(p.waiting) == 0 || len(p.asked) >= maxAsked || p.reading {
		return
	}
	q, confirm := new(question), new(wire.Confirm)
	var parents []claim.ID
	for _, r := range p.waiting {
		if len(confirm.IDs) == maxIDs || len(q.parts) > 0 && r.old != confirm.Lasting || !c.host.Flush(p.link, r.through) {
			break
		}
		confirm.Lasting = r.old
		indexes := slices.Clone(r.open[:min(len(r.open), maxIDs-len(confirm.IDs))])
		for _, i := range indexes {
			confirm.IDs = append(confirm.IDs, r.ids[i])
		}
		if r.handover {
			confirm.Through = max(confirm.Through, r.through)
		}
		q.parts, parents = append(q.parts, part{r, indexes}), append(parents, r.parents...)
		q.withBlocks = q.withBlocks || len(indexes) > 0 && (r.lacking || !r.handover && p.link.Purpose() == wire.Copy)
	}
	if len(q.parts) == 0 {
		return
	}
	q.at, p.waitingSince = c.links.Now(), c.links.Now()
	p.waiting, p.asked = slices.Delete(p.waiting, 0, len(q.parts)), append(p.asked, q)
	if q.withBlocks {
		c.sendWithBlocks(p, q, confirm, parents)
	} else {
		c.links.Send(p.link, confirm, nil)
	}
}

func (c *Copies) sendWithBlocks(p *peer, q *question, confirm *wire.Confirm, parents []claim.ID) {
	var here []store.Status
	var blocks []claim.Block
	var err error
	p.reading = true
	c.links.Work(func() {
		ids := slices.Concat(parents, confirm.IDs)
		slices.SortFunc(ids, claim.ID.Compare)
		if here, err = c.store.Held(confirm.IDs); err == nil {
			blocks, _, err = c.store.AnyBlocks(slices.Compact(ids), maxBytes)
		}
	}, func() {
		if p.reading = false; err != nil {
			c.links.Drop(p.link, err.Error())
			return
		}
		for _, part := range q.parts {
			part.request.noteHere(part.indexes, here, c.store.Expiry().Horizon)
			here = here[len(part.indexes):]
		}
		c.links.Send(p.link, confirm, func(frame []byte) ([]byte, error) { return wire.Pack(frame, blocks), nil })
	})
}

// noteHere takes how this node holds some of r's claims. A second copy must be held no worse than the first, so one that
// has been purged from the pool needs none in a handover, nor does one that has expired.
func (r *Request) noteHere(indexes []int, here []store.Status, horizon uint64) {
	if r.needs == nil {
		r.needs = slices.Repeat([]wire.Holding{wire.Accepted}, len(r.ids))
	}
	for at, i := range indexes {
		if r.needs[i] = holding(here[at]); !r.handover && r.ids[i].Clock() >= horizon {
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

// Answer deals with a peer's Confirm. It answers only after a flush that began once the claims were seen to be held.
// An accepted claim has all its ancestors before it in the log, so the flush covers them too.
func (c *Copies) Answer(l *links.Link, msg *wire.Confirm) bool {
	if len(msg.IDs) > maxIDs {
		return false
	}
	if l.Purpose() == wire.Copy { // a tree link has brought that much, or said what it has not
		l.Need(msg.Through)
	}
	answer := &wire.Confirmed{Level: l.Level() || l.Pulled() >= msg.Through, Floor: c.store.Expiry().Floor}
	c.links.Ingest(l, msg.Blocks, store.IngestOptions{AnyAge: msg.Lasting, SecondCopy: true}, func() error {
		held, err := c.store.Held(msg.IDs)
		if err != nil {
			return err
		}
		answer.Held = make([]wire.Holding, len(held))
		for i, status := range held {
			answer.Held[i] = holding(status)
		}
		return c.store.Sync()
	}, func(results []store.Result) {
		expired := map[claim.ID]bool{}
		for i := range results {
			if errors.Is(results[i].Err, store.ErrExpired) {
				expired[results[i].ID] = true
			} else if len(answer.Missing) < maxIDs {
				answer.Missing = append(answer.Missing, results[i].Missing...)
			}
		}
		c.wantOld(l, answer.Missing)
		for i, id := range msg.IDs {
			if answer.Held[i] == wire.Absent && expired[id] {
				answer.Held[i] = wire.Expired
			}
		}
		c.links.Send(l, answer, nil)
	})
	return true
}

// wantOld has a pull fetch those of some parents that may have expired here, for it brings what decides their counts too.
func (c *Copies) wantOld(l *links.Link, parents []claim.ID) {
	floor := c.store.Expiry().Floor
	if old := slices.DeleteFunc(slices.Clone(parents), func(id claim.ID) bool { return id.Clock() >= floor }); len(old) > 0 {
		c.host.Want(l.Peer(), old)
	}
}

// Answered takes a Confirmed, and reports whether it fits a question.
func (c *Copies) Answered(l *links.Link, msg *wire.Confirmed) bool {
	i := slices.IndexFunc(c.peers, func(p *peer) bool { return p.link == l })
	if i < 0 || len(c.peers[i].asked) == 0 {
		return false
	}
	p := c.peers[i]
	q, held := p.asked[0], msg.Held
	p.asked = slices.Delete(p.asked, 0, 1)
	c.slowest.Note(c.links.Now(), c.links.Now()-q.at)
	c.holders[l.Peer().Name] = l.Hello().Process
	stuck := false
	for _, part := range q.parts {
		if len(held) < len(part.indexes) {
			return false
		}
		if r := part.request; !r.over {
			stuck = !c.noteAnswer(l, part, held, msg) && q.withBlocks || stuck
		}
		held = held[len(part.indexes):]
	}
	if p.refused++; !stuck {
		p.refused = 0
	}
	return true
}

// noteAnswer reports whether the peer has got anywhere with a request's claims.
func (c *Copies) noteAnswer(l *links.Link, part part, held []wire.Holding, msg *wire.Confirmed) (progress bool) {
	r := part.request
	if r.handover && r.process != l.Hello().Process {
		r.process = l.Hello().Process
		r.reopen()
	}
	lacked, before := r.lacking, len(r.open)
	r.lacking = false
	var expired []int // rising, as the indexes are
	for at, i := range part.indexes {
		if held[at] == wire.Expired {
			expired = append(expired, i)
			continue
		}
		r.Held[i] = r.Held[i] || held[at] == wire.Accepted || r.needs != nil && held[at] >= r.needs[i]
		r.lacking = r.lacking || !r.Held[i]
	}
	r.open = slices.DeleteFunc(r.open, func(i int) bool {
		_, gone := slices.BinarySearch(expired, i)
		return r.Held[i] || gone
	})
	if !r.handover { // a handover will follow, and bring the peer any of these that the policy keeps
		c.lone += uint64(len(expired))
	}
	progress = len(r.open) < before
	if !r.handover { // its ancestors come with the log, or by a pull
		progress = progress || len(msg.Missing) > 0 && !slices.Equal(r.parents, msg.Missing)
		r.parents = msg.Missing
	}
	switch {
	case len(r.open) == 0 && (msg.Level || !r.handover):
		r.Holder, r.floor = *l.Peer(), msg.Floor
		c.complete(r)
	case progress || r.lacking && !lacked:
		r.dueAt = 0
	default:
		r.dueAt = c.links.After(retryAfter)
	}
	return progress || len(r.open) == 0
}
