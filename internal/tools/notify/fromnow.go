package notify

import (
	"context"

	"tallowreach.example/echomem/client"
)

// skipStanding takes all that stands as reported. The node's watch names that as of the moment at which it is opened.
func (r *run) skipStanding(ctx context.Context) error {
	t := r.hinted(false)
	if r.If.Count > 0 {
		t = r.conditionWatch()
	}
	stream, err := r.Node.Watch(ctx, t, "")
	if err != nil {
		return err
	}
	defer stream.Close()
	return r.skipNamed(ctx, stream)
}

// skipNamed reads a new watch with hints until it has named all that stood, and makes that the pager's place.
func (r *run) skipNamed(ctx context.Context, stream *client.Stream[client.WatchEvent]) error {
	r.agenda = newAgenda()
	for {
		switch e := next(stream); {
		case r.waitedOut(ctx, e.err):
		case lostPlace(e.err):
			return r.skipStanding(ctx)
		case e.err != nil:
			return e.err
		case e.Hint == client.Named:
			if r.If.Count == 0 {
				r.Resume = place{EventID: e.position}
			}
			return nil
		case e.ID == "":
		case r.If.Count > 0:
			if err := r.skipSubject(ctx, e.Subject); err != nil {
				return err
			}
		case !e.Fell:
			r.remember(e.ID, r.Selection.knownOf(e.WatchEvent, nil))
		}
	}
}

func (r *run) skipSubject(ctx context.Context, subject string) error {
	err := r.askAfterSubject(ctx, subject)
	for err == nil && r.agenda.hasQuestion() {
		var now client.Standing
		if now, err = r.ask(ctx, r.agenda.next()); err == nil && now.Leader == now.ID {
			r.remember(now.ID, r.Selection.knownOf(now.WatchEvent, now.Sightings))
		}
	}
	return err
}
