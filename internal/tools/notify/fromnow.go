package notify

import (
	"context"
	"time"

	"tallowreach.example/echomem/client"
)

// promptAnswer is how soon after the first start an answer must come to be taken as of that start.
const promptAnswer = time.Second

// skipAtOnce skips what stands, if the node answers promptly. If not, it leaves the time of this start in SkipBefore.
func (r *run) skipAtOnce(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, promptAnswer)
	defer cancel()
	started := time.Now()
	if err := r.skipAsOf(ctx, time.Time{}); err != nil {
		clear(r.Standing)
		clear(r.joinedTo)
		r.SkipBefore = started
	}
}

// skipPast skips what the node had at the first start, if it did not answer then.
func (r *run) skipPast(ctx context.Context) error {
	if r.SkipBefore.IsZero() {
		return nil
	}
	ahead, err := r.Node.ClockAhead(ctx)
	if err != nil {
		return err
	}
	return r.skipAsOf(ctx, r.SkipBefore.Add(-ahead))
}

// skipAsOf takes all that stood at some time as reported, or at present if that is zero. The pager goes on from there.
func (r *run) skipAsOf(ctx context.Context, then time.Time) error {
	r.agenda = newAgenda()
	skip := r.skipConfirmed
	if r.If.Count > 0 {
		skip = r.skipJudged
	}
	for {
		if err := skip(ctx, then); !lostPlace(err) {
			return err
		}
	}
}

func (r *run) skipConfirmed(ctx context.Context, then time.Time) error {
	ask := map[string]bool{}
	for id := range r.Standing { // an earlier try named these, and they may have fallen since
		ask[id] = true
	}
	position, err := r.eachNamed(ctx, r.hinted(false), then, func(e client.WatchEvent) error {
		if mayBeNews(e, then) {
			ask[e.ID] = true
		} else {
			r.remember(e.ID, r.Selection.knownOf(e, nil))
		}
		return nil
	})
	if err == nil {
		r.Resume = place{position, ask}
	}
	return err
}

// mayBeNews reports whether a finding that is named as of some time has a claim that is dated later.
// A node that has filled an empty disk since cannot tell when the lab had what, and only dates can. So an old bug that was seen again is paged too.
func mayBeNews(e client.WatchEvent, then time.Time) bool {
	return !then.IsZero() && e.Version.Latest.After(then)
}

// skipJudged is for a pager with a condition. Both that and the threshold must have been met.
func (r *run) skipJudged(ctx context.Context, then time.Time) error {
	_, err := r.eachNamed(ctx, r.conditionWatch(), then, func(e client.WatchEvent) error {
		if mayBeNews(e, then) {
			return nil
		}
		return r.skipSubject(ctx, e.Subject)
	})
	if err != nil || then.IsZero() {
		return err
	}
	stood := map[string]known{} // those of them that were at the threshold then, as they were
	_, err = r.eachNamed(ctx, r.hinted(false), then, func(e client.WatchEvent) error {
		if _, stands := r.Standing[e.ID]; stands && !mayBeNews(e, then) {
			stood[e.ID] = r.Selection.knownOf(e, nil)
		}
		return nil
	})
	clear(r.Standing)
	clear(r.joinedTo)
	for id, was := range stood {
		r.remember(id, was)
	}
	return err
}

// eachNamed calls fn with each finding that a new watch with hints names as standing, and returns the position after them.
func (r *run) eachNamed(ctx context.Context, t client.Threshold, then time.Time, fn func(client.WatchEvent) error) (string, error) {
	t.AsOf = then
	stream, err := r.Node.Watch(ctx, t, "")
	if err != nil {
		return "", err
	}
	defer stream.Close()
	for {
		switch e := next(stream); {
		case r.waitedOut(ctx, e.err):
		case e.err != nil:
			return "", e.err
		case e.Hint == client.Named:
			return e.position, nil
		case e.ID != "" && !e.Fell:
			if err := fn(e.WatchEvent); err != nil {
				return "", err
			}
		}
	}
}

func (r *run) skipSubject(ctx context.Context, subject string) (err error) {
	if r.Threshold.Joined {
		err = r.askAfterGroup(ctx, subject, &r.agenda.soon)
	} else {
		err = r.askAfterSubject(ctx, subject, &r.agenda.soon)
	}
	for err == nil && r.agenda.hasQuestion() {
		var now answer
		if q, then := r.agenda.next(); q.about == aSubject {
			err = r.askAfterSubject(ctx, q.name, then)
		} else if now, err = r.ask(ctx, q.name); err == nil && !now.Fell && now.Leader == now.ID {
			r.remember(now.ID, r.Selection.knownOf(now.WatchEvent, now.Sightings))
		}
	}
	return err
}
