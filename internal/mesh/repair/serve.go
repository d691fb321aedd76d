package repair

import (
	"errors"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/reconcile"
)

const (
	supplyBytes = 2 << 20
	// maxRequested caps the ids queued for one link. It leaves room for fetchAhead and one more answer.
	maxRequested = 128 << 10
)

// supply is the state of serving a peer's pull.
type supply struct {
	// requested lists the blocks to send, and reading is set while a job reads the first of them.
	requested []claim.ID
	reading   bool
}

func (r *Repair) answer(s *session, msg *wire.Compare) {
	answer := new(wire.Compared)
	if msg.First {
		answer.Head, answer.Mark = r.host.Head(), r.host.Mark(s.link)
	}
	var err error
	r.links.WorkFor(s.link, func() {
		err = r.store.WithRanges(func(ranges *reconcile.Tree) (err error) {
			answer.Answer, err = ranges.Answer(msg.Request)
			return err
		})
	}, func() {
		if r.rangesRead(s.link, err) {
			r.links.Send(s.link, answer, nil)
		}
	})
}

func (r *Repair) onFetch(s *session, msg *wire.Fetch) bool {
	if len(msg.Prefixes) > maxFetch {
		return false
	}
	// A node makes one pull at a time from a peer, so it has given up any other. A peer that never reads thus costs
	// one queue of ids and one frame, however many links it makes.
	for _, o := range r.sessions {
		if o != s && len(o.requested) > 0 && o.link.Peer().Name == s.link.Peer().Name {
			r.links.Drop(o.link, "the peer fetches on another link")
		}
	}
	var ids []claim.ID
	var err error
	r.links.WorkFor(s.link, func() { ids, err = idsWith(r.store, msg.Prefixes) }, func() {
		if err != nil {
			r.links.Drop(s.link, err.Error())
		} else if r.hasExpired(s, len(ids), len(msg.Prefixes)) {
			return
		} else if s.requested = append(s.requested, ids...); len(s.requested) > maxRequested {
			r.links.Shun(s.link, errors.New("it fetches more than it reads"))
		}
	})
	return true
}

// idsWith returns the ids that have one of the rising prefixes. It reads long pages of ids where the prefixes lie
// close together, and short ones where they are scattered.
func idsWith(s Store, prefixes []wire.Prefix) (ids []claim.ID, err error) {
	const minPage, maxPage = 64, 4096 // a seek costs as much as reading about minPage ids
	var after claim.ID
	for pageSize := minPage; len(prefixes) > 0 && len(ids) <= maxRequested; {
		if start := prefixes[0].First(); start.Compare(after) > 0 {
			after = start
		}
		page, err := s.IDs(after, pageSize)
		if err != nil || len(page) == 0 {
			return ids, err
		}
		before := len(prefixes)
		for _, id := range page {
			for len(prefixes) > 0 && prefixes[0].Compare(wire.PrefixOf(id)) < 0 {
				prefixes = prefixes[1:]
			}
			if len(prefixes) > 0 && prefixes[0] == wire.PrefixOf(id) {
				ids = append(ids, id)
			}
		}
		after, pageSize = page[len(page)-1], min(maxPage, minPage*max(1, min(len(prefixes), before-len(prefixes))))
	}
	return ids, nil
}

// serve reads and sends the next frame of requested blocks, once the last has been written.
func (r *Repair) serve(s *session) {
	if len(s.requested) == 0 || s.reading || s.link.Writing() {
		return
	}
	ids := s.requested
	var blocks []claim.Block
	var consumed int
	var err error
	s.reading = true
	r.links.Work(func() { blocks, consumed, err = r.store.Blocks(ids, supplyBytes) }, func() {
		if err != nil {
			r.links.Drop(s.link, err.Error())
			return
		}
		if s.reading, s.requested = false, s.requested[consumed:]; !r.hasExpired(s, len(blocks), consumed) && len(blocks) > 0 {
			r.links.Send(s.link, new(wire.Supply), func(frame []byte) ([]byte, error) { return wire.Pack(frame, blocks), nil })
		}
	})
}
