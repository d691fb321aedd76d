package notify

import (
	"context"

	json "github.com/go-json-experiment/json/v1"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/pause"
)

// eventBuffer is how many events may come while the pager waits for one answer.
const eventBuffer = 1024

// An event is the next thing that a watch gave. One with no finding and no error only gives a later position.
type event struct {
	client.WatchEvent
	position    string
	ofCondition bool
	err         error
}

func next(stream *client.Stream[client.WatchEvent]) (e event) {
	data, err := stream.NextJSON()
	for err == nil && stream.LastEventID() == client.GoneEventID {
		data, err = stream.NextJSON()
	}
	if len(data) > 0 {
		err = json.Unmarshal(data, &e.WatchEvent)
	}
	e.position, e.err = stream.LastEventID(), err
	return e
}

// listen opens a watch, and passes on what it gives until ctx ends.
func (r *run) listen(ctx context.Context, t client.Threshold, after string, ofCondition bool, events chan<- event) error {
	stream, err := r.Node.Watch(ctx, t, after)
	if err != nil {
		return err
	}
	go func() {
		defer stream.Close()
		for ctx.Err() == nil {
			e := next(stream)
			e.ofCondition = ofCondition
			select {
			case events <- e:
			case <-ctx.Done():
			}
			if e.err != nil {
				_ = pause.For(ctx, max(retryAfter, client.RetryAfter(e.err)))
			}
		}
	}()
	return nil
}
