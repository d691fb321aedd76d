package notify

import (
	"context"
	"time"

	"tallowreach.example/echomem/client"
)

// promptAnswer is how soon after the first start an answer must come to be taken as of that start.
const promptAnswer = time.Second

// mayBeNews reports whether a finding that the node names now may not have stood at the first start, as when it was confirmed
// while the node was down. Only dates can tell, so an old bug that was seen again meanwhile is paged too.
func (r *run) mayBeNews(e client.WatchEvent) bool {
	return time.Since(r.SkipBefore).Abs() >= promptAnswer && e.Version.Latest.After(r.SkipBefore.Add(-r.clockAhead))
}

// beginFromNow skips what stands, if the node answers promptly. If not, it saves the time of this start, which must outlast a restart.
func (r *run) beginFromNow(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, promptAnswer)
	defer cancel()
	r.SkipBefore = time.Now()
	if err := r.skipStanding(ctx); err != nil {
		clear(r.Standing)
		clear(r.joinedTo)
		return r.rewrite()
	}
	r.SkipBefore = time.Time{}
	return nil
}

// skipStanding takes all that stood at the first start as reported. The node's watch names what stands as it is opened.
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
	if r.clockAhead, err = r.Node.ClockAhead(ctx); err != nil {
		return err
	}
	return r.skipNamed(ctx, stream)
}

// skipNamed reads a new watch with hints until it has named all that stood, and makes that the pager's place.
func (r *run) skipNamed(ctx context.Context, stream *client.Stream[client.WatchEvent]) error {
	r.agenda = newAgenda()
	ask := map[string]bool{}
	for id := range r.Standing { // an earlier try named these, and they may have fallen since
		ask[id] = true
	}
	for {
		switch e := next(stream); {
		case r.waitedOut(ctx, e.err):
		case lostPlace(e.err):
			return r.skipStanding(ctx)
		case e.err != nil:
			return e.err
		case e.Hint == client.Named:
			if r.If.Count == 0 {
				r.Resume = place{e.position, ask}
			}
			return nil
		case e.ID == "":
		case r.mayBeNews(e.WatchEvent):
			ask[e.ID] = true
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
		if now, err = r.ask(ctx, r.agenda.next()); err == nil && now.Leader == now.ID && !r.mayBeNews(now.WatchEvent) {
			r.remember(now.ID, r.Selection.knownOf(now.WatchEvent, now.Sightings))
		}
	}
	return err
}
