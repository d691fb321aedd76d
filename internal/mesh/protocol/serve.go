package protocol

import (
	"errors"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/reconcile"
)

// onConfirm answers only after a flush that began once the claims were seen to be accepted.
// An accepted claim has all its ancestors before it in the log, so the flush covers them too.
func (m *Machine) onConfirm(l *link, msg *wire.Confirm) bool {
	if len(msg.IDs) > MaxConfirmIDs {
		return false
	}
	answer := &wire.Confirmed{Held: make([]bool, len(msg.IDs))}
	if m.readiness.full {
		m.send(l, answer)
		return true
	}
	var err error
	m.workFor(l, func() {
		for i, id := range msg.IDs {
			if answer.Held[i], err = m.Store.Has(id); err != nil {
				return
			}
		}
		err = m.Store.Sync()
	}, func() {
		if err != nil {
			clear(answer.Held)
			m.storeFailed(l, err)
		}
		m.send(l, answer)
	})
	return true
}

func (m *Machine) onCompare(l *link, msg *wire.Compare) bool {
	m.countMembers()
	answer := &wire.Compared{Ready: m.readiness.ready, Full: m.readiness.full, Busy: m.inBulk(), Gathered: m.roster.write(m.readiness.gathered)}
	var err error
	m.workFor(l, func() {
		err = m.Store.WithRanges(func(ranges *reconcile.Tree) (err error) {
			answer.Answer, err = ranges.Answer(msg.Request)
			return err
		})
	}, func() {
		if m.rangesRead(l, err) {
			// Records that this node holds as it answers are part of what the peer is getting level with.
			m.followRoster()
			m.feedRecords(l)
			m.send(l, answer)
		}
	})
	return true
}

// rangesRead deals with the error, if any, from a step of reconciliation on l, and reports whether there was none.
func (m *Machine) rangesRead(l *link, err error) bool {
	if errors.Is(err, reconcile.ErrProtocol) {
		m.shun(l, err)
	} else if err != nil {
		m.drop(l, err.Error())
	}
	return err == nil
}

func (m *Machine) onFetch(l *link, msg *wire.Fetch) bool {
	if len(msg.Prefixes) > maxFetch {
		return false
	}
	var ids []claim.ID
	var err error
	m.workFor(l, func() { ids, err = idsWith(m.Store, msg.Prefixes) }, func() {
		if err != nil {
			m.drop(l, err.Error())
		} else if !l.request(ids) {
			m.shun(l, errors.New("it fetches more than it reads"))
		} else {
			m.endFormerPull(l)
		}
	})
	return true
}

// endFormerPull drops any link but l on which l's peer has yet to read what it fetched. A node makes one pull at a time
// from a peer, so it has given that one up. A peer that never reads thus costs one queue of ids and one frame, however
// many links it makes.
func (m *Machine) endFormerPull(l *link) {
	for _, o := range m.links {
		if o != l && o.forRepair() && o.peer.Name == l.peer.Name && len(o.requested) > 0 {
			m.drop(o, "the peer fetches on another link")
		}
	}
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

// request queues blocks to be sent from the store, and reports whether there was room.
func (l *link) request(ids []claim.ID) bool {
	if len(l.requested)+len(ids) > maxRequested {
		return false
	}
	l.requested = append(l.requested, ids...)
	return true
}

// feedRequested reads and sends the next frame of requested blocks, once the last has been written.
func (m *Machine) feedRequested(l *link) {
	if len(l.requested) == 0 || l.reading || l.writing {
		return
	}
	ids, limit := l.requested, liveFrameBytes
	if l.forRepair() {
		limit = supplyBytes
	}
	var blocks []claim.Block
	var consumed int
	var err error
	l.reading = true
	m.work(func() { blocks, consumed, err = m.Store.Blocks(ids, limit) }, func() {
		if err != nil {
			m.drop(l, err.Error())
			return
		}
		l.reading, l.requested = false, l.requested[consumed:]
		if len(blocks) == 0 {
			return
		}
		m.followRoster()
		m.feedRecords(l)
		if l.writing = true; l.forRepair() {
			m.send(l, &wire.Supply{Blocks: blocks})
		} else {
			m.send(l, &wire.Push{Blocks: blocks})
		}
	})
}
