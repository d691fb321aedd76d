package store

import (
	"context"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/lineage"
)

// recentClaims lets a feed that keeps up run without reading the disk.
type recentClaims struct {
	ring  [1 << 12]recentClaim
	first uint32 // the lowest seq in the ring
}

type recentClaim struct {
	id      claim.ID
	origins lineage.SetRef
	stamp   uint32
}

func (r *recentClaims) add(seq uint32, c recentClaim) {
	size := uint32(len(r.ring))
	r.ring[seq%size] = c
	if seq-r.first == size {
		r.first++
	}
}

func (v view) brief(seq uint32) (recentClaim, error) {
	if seq >= v.recent.first {
		return v.recent.ring[seq%uint32(len(v.recent.ring))], nil
	}
	h, err := v.load(seq)
	return recentClaim{h.id, h.row.Origins, h.record.Stamp}, err
}

// FeedEvent says that a claim was accepted here.
type FeedEvent struct {
	EventID string
	ID      claim.ID
	Count   int
}

// Feed follows the order of acceptance. It is only a position, so a slow reader costs no memory.
type Feed struct {
	store *Store
	at    mark
}

// Feed starts a feed after an event or, for "", from now. An event of a history
// that the store does not have is ErrGone.
func (s *Store) Feed(lastEventID string) (*Feed, error) {
	f := &Feed{store: s}
	err := s.read(func() (err error) {
		if f.at = s.mark(); lastEventID == "" {
			return nil
		}
		if f.at, _, err = parseMark(lastEventID); err != nil {
			return err
		}
		return s.view().resume(f.at)
	})
	return f, err
}

// Position returns the event id from which a feed would go on as this one will.
func (f *Feed) Position() string { return f.at.token(nil) }

// Next waits for some events, and returns them.
func (f *Feed) Next(ctx context.Context) (events []FeedEvent, err error) {
	const most = 1024
	err = f.store.await(ctx, func(v view) (progress, error) {
		n := min(v.head.claims-f.at.claims, most)
		if n == 0 {
			return idle, nil
		}
		events = make([]FeedEvent, n)
		for i := range events {
			c, err := v.brief(f.at.claims)
			if err != nil {
				return idle, err
			}
			f.at = mark{f.at.claims + 1, c.stamp}
			events[i] = FeedEvent{EventID: f.Position(), ID: c.id}
			if events[i].Count, err = v.count(c.origins); err != nil {
				return idle, err
			}
		}
		return produced, nil
	})
	if err != nil {
		return nil, err
	}
	return events, nil
}
