package query

import (
	"cmp"
	"context"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/tally"
)

// FeedEvent says that a claim was accepted here.
type FeedEvent struct {
	ID    claim.ID
	Count int
	after ledger.Mark
}

// AppendEventID appends the id from which a feed goes on after this event.
func (e *FeedEvent) AppendEventID(b []byte) []byte { return appendToken(b, e.after, nil) }

// Feed follows the order of acceptance.
type Feed struct {
	stream[FeedEvent]
	at ledger.Mark
}

// Feed starts a feed after an event or, for "", from now. An event of a history
// that the store does not have is ErrGone.
func (q *Queries) Feed(lastEventID string) (*Feed, error) {
	f := new(Feed)
	f.stream = stream[FeedEvent]{queries: q, advance: f.follow}
	return f, q.read(context.Background(), func(v *view) (err error) {
		if f.at = v.Head; lastEventID != "" {
			f.at, _, err = v.resume(lastEventID)
		}
		return err
	})
}

// Position returns the event id from which a feed would go on as this one will.
func (f *Feed) Position() string { return token(f.at, nil) }

func (f *Feed) follow(v *view) (events []FeedEvent, idle bool, err error) {
	const most = 1024
	if v.hasGapAfter(f.at) {
		return nil, false, ErrGone
	}
	end := min(v.Head.Claims, f.at.Claims+most)
	events = make([]FeedEvent, 0, min(most, end-f.at.Claims))
	rowErr := v.ix.EachRow(f.at.Claims, end, func(r *tally.Row) bool {
		brief, briefErr := v.Brief(r.Seq)
		count, countErr := v.count(r.Origins, v.census)
		if f.at = (ledger.Mark{Claims: r.Seq + 1, Stamp: brief.Stamp}); briefErr != nil || countErr != nil {
			err = cmp.Or(briefErr, countErr)
		}
		events = append(events, FeedEvent{brief.ID, count, f.at})
		return err == nil
	})
	return events, end == v.Head.Claims, cmp.Or(err, rowErr)
}
