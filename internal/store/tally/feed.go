package tally

import (
	"context"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/ledger"
)

// FeedEvent says that a claim was accepted here.
type FeedEvent struct {
	EventID string
	ID      claim.ID
	Count   int
}

// Feed follows the order of acceptance. It is only a position, so a slow reader costs no memory.
type Feed struct {
	store *Queries
	at    ledger.Mark
}

// Feed starts a feed after an event or, for "", from now. An event of a history
// that the store does not have is ErrGone.
func (s *Queries) Feed(lastEventID string) (*Feed, error) {
	f := &Feed{store: s}
	err := s.read(func(v view) (err error) {
		if f.at = v.Head; lastEventID != "" {
			f.at, _, err = v.parseToken(lastEventID)
		}
		return err
	})
	return f, err
}

// Position returns the event id from which a feed would go on as this one will.
func (f *Feed) Position() string { return token(f.at, nil) }

// Next waits for some events, and returns them.
func (f *Feed) Next(ctx context.Context) (events []FeedEvent, err error) {
	const most = 1024
	err = f.store.await(ctx, func(v view) (progress, error) {
		n := min(v.Head.Claims-f.at.Claims, most)
		if n == 0 {
			return idle, nil
		}
		events = make([]FeedEvent, n)
		for i := range events {
			c, err := v.Brief(f.at.Claims)
			if err != nil {
				return idle, err
			}
			r, err := v.ix.row(f.at.Claims)
			if err != nil {
				return idle, err
			}
			f.at = ledger.Mark{Claims: f.at.Claims + 1, Stamp: c.Stamp}
			events[i] = FeedEvent{EventID: f.Position(), ID: c.ID}
			if events[i].Count, err = v.count(r.Origins); err != nil {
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
