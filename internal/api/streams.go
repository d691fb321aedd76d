package api

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/store"
)

const (
	lastEventID = "Last-Event-ID"
	// heartbeat is the longest that a stream stays silent.
	heartbeat = 15 * time.Second
	// readyPoll is how often a stream that is held back asks whether the node has caught up.
	readyPoll = 50 * time.Millisecond
)

type feedParams struct {
	LastEventID string `header:"Last-Event-ID" doc:"Resume after this event."`
}

type watchParams struct {
	MinCount    int    `query:"min_count" minimum:"1"`
	MinCited    int    `query:"min_cited" minimum:"1"`
	LastEventID string `header:"Last-Event-ID" doc:"Resume after this event."`
}

func (s *server) routeStreams() {
	handle(s, route{
		id: "feed", method: http.MethodGet, path: "/v1/feed", summary: "Stream each claim as this node accepts it",
		current: true, slots: s.limits.streams,
		gives: map[int]content{http.StatusOK: contentOf[client.FeedEvent](s, eventsType)},
	}, s.feed)
	handle(s, route{
		id: "watch", method: http.MethodGet, path: "/v1/watch", summary: "Stream the findings that stand at, reach or fall below a threshold",
		current: true, slots: s.limits.streams,
		gives: map[int]content{http.StatusOK: contentOf[client.WatchEvent](s, eventsType)},
	}, s.watch)
}

func (s *server) feed(c *call, params *feedParams) error {
	open := func(position string) (cursor[store.FeedEvent], error) { return s.Store.Feed(position) }
	return (&stream[store.FeedEvent]{server: s, call: c, open: open, encode: encodeFeedEvent}).run(params.LastEventID)
}

// encodeFeedEvent spells client.FeedEvent by hand, because it runs for every claim on every open feed.
func encodeFeedEvent(out *bytes.Buffer, e *store.FeedEvent) (string, error) {
	b := append(append(out.AvailableBuffer(), "id: "...), e.EventID...)
	b, _ = e.ID.AppendText(append(b, "\ndata: {\"id\":\""...))
	b = strconv.AppendInt(append(b, `","count":`...), int64(e.Count), 10)
	out.Write(append(b, "}\n\n"...))
	return e.EventID, nil
}

func (s *server) watch(c *call, params *watchParams) error {
	if params.MinCount == 0 && params.MinCited == 0 {
		return invalid("min_count", "is required, unless min_cited is given")
	}
	threshold := store.Threshold{MinCount: params.MinCount, MinCited: params.MinCited}
	open := func(position string) (cursor[store.WatchEvent], error) { return s.Store.Watch(store.WatchQuery{Threshold: threshold}, position) }
	return (&stream[store.WatchEvent]{server: s, call: c, open: open, encode: encodeWatchEvent}).run(params.LastEventID)
}

func encodeWatchEvent(out *bytes.Buffer, e *store.WatchEvent) (string, error) {
	out.WriteString("id: " + e.EventID + "\ndata: ")
	err := writeJSON(out, client.WatchEvent{Finding: findingOf(e.Finding), Fell: e.Fell})
	out.WriteString("\n\n")
	return e.EventID, err
}

// cursor is a place in the store's history. A slow reader costs no memory beyond it.
type cursor[E any] interface {
	Next(context.Context) ([]E, error)
	Position() string
}

// stream sends one caller server-sent events.
type stream[E any] struct {
	server *server
	call   *call
	open   func(position string) (cursor[E], error)
	encode func(*bytes.Buffer, *E) (eventID string, err error)

	cursor cursor[E]
	sent   string // the id of the last event sent
	out    bytes.Buffer
}

// run starts with an id and no data, so that a caller can resume without a gap
// even if the connection breaks before the first event.
func (s *stream[E]) run(position string) (err error) {
	if s.cursor, err = s.open(position); errors.Is(err, store.ErrBadCursor) {
		return invalid(lastEventID, "is not the id of an event of this stream")
	} else if err != nil {
		return err
	}
	s.sent = s.cursor.Position()
	s.call.writer.Header().Set("Cache-Control", "no-store")
	s.call.writer.Header().Set("X-Accel-Buffering", "no") // or nginx holds events back until it has a buffer full
	s.call.start(http.StatusOK, eventsType)
	s.out.WriteString("id: " + s.sent + "\n\n")
	for err == nil {
		if err = s.flush(); err == nil {
			err = s.runUntilHeartbeat()
		}
		s.out.WriteString(":\n\n")
	}
	// A stream has no natural end, so a caller resumes after any, and learns the cause then.
	s.server.Log.Debug("stream ended", "route", s.call.request.Pattern, "cause", err)
	return nil
}

// runUntilHeartbeat uses one timer for the whole period, not one for each batch.
func (s *stream[E]) runUntilHeartbeat() (err error) {
	ctx, cancel := context.WithTimeout(s.call.Context, heartbeat)
	defer cancel()
	for err == nil {
		err = s.sendNext(ctx)
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return nil
	}
	return err
}

// sendNext waits for a batch of events, and sends it in one write.
func (s *stream[E]) sendNext(ctx context.Context) (err error) {
	if s.cursor == nil {
		if err := s.resumeOnceReady(ctx); err != nil {
			return err
		}
	}
	events, err := s.cursor.Next(ctx)
	if err != nil {
		return err
	}
	if !s.mayRead() {
		s.cursor = nil // the node was paused, so these counts may be old
		return nil
	}
	for i := range events {
		if s.sent, err = s.encode(&s.out, &events[i]); err != nil {
			return err
		}
	}
	return s.flush()
}

func (s *stream[E]) mayRead() bool { return s.call.stale || s.server.Mesh.Status().Ready }

// resumeOnceReady waits for the node to catch up, then reads again from the last event sent.
func (s *stream[E]) resumeOnceReady(ctx context.Context) (err error) {
	for !s.mayRead() {
		if err := sleep(ctx, readyPoll); err != nil {
			return err
		}
	}
	s.cursor, err = s.open(s.sent)
	return err
}

// flush sends what has been encoded, unless the caller's token has ended meanwhile.
func (s *stream[E]) flush() error {
	if _, err := s.server.authenticate(s.call.request); err != nil {
		return err
	}
	if _, err := s.out.WriteTo(s.call); err != nil {
		return err
	}
	return s.call.control.Flush()
}
