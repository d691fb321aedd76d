package notify

import (
	"context"
	"maps"
	"slices"
	"time"

	"tallowreach.example/echomem/client"
)

const (
	// upkeepEvery is how often the place is saved, and pending falls are looked at.
	upkeepEvery = 250 * time.Millisecond
	// mostSavedQuestions bounds the agenda that is saved with a place. With a longer one the earlier place stays.
	mostSavedQuestions = 256
)

// always is ready in any select.
var always = func() chan struct{} {
	c := make(chan struct{})
	close(c)
	return c
}()

// follow takes the events of the node's watch, and asks one question at a time, until the watch cannot go on.
func (r *run) follow(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.agenda = newAgenda()
	events, position := make(chan event, eventBuffer), r.Resume.EventID
	if err := r.open(ctx, events); err != nil {
		return err
	}
	for _, id := range slices.Sorted(maps.Keys(r.Resume.Ask)) {
		if r.Doubted[id] { // there may be all the lab's old bugs
			r.agenda.askWhenIdle(id)
		} else {
			r.agenda.askSoon(id)
		}
	}
	for id, was := range r.Standing {
		// One that was taken from an event, or from an older pager's file, has no sightings. With a condition, its subject leads to it.
		if r.Threshold.Open && len(was.Sightings) == 0 && r.If.Count == 0 {
			r.agenda.askWhenIdle(id)
		} else if position == "" {
			r.agenda.unnamed[id] = true
		}
	}
	for upkeep := time.Tick(upkeepEvery); ; {
		var asking <-chan struct{}
		if r.agenda.hasQuestion() {
			asking = always
		}
		var err error
		select {
		case e := <-events:
			position, err = r.takeAll(e, events, position)
		case <-asking:
			err = r.askNext(ctx)
		case <-upkeep:
			r.agenda.askAfterRipeFalls()
			err = r.savePlace(position)
		case <-ctx.Done():
			err = ctx.Err()
		}
		if err != nil {
			return err
		}
	}
}

// open starts the watches. With a condition few of the findings at the threshold stand, so it is the condition's
// watch that names them, at each start, and no place is kept.
func (r *run) open(ctx context.Context, events chan<- event) error {
	if r.If.Count == 0 {
		return r.listen(ctx, r.hinted(false), r.Resume.EventID, false, events)
	}
	if err := r.listen(ctx, r.hinted(true), "", false, events); err != nil {
		return err
	}
	return r.listen(ctx, r.conditionWatch(), "", true, events)
}

func (r *run) hinted(fromNow bool) client.Threshold {
	t := r.Threshold
	t.FromNow, t.Hints, t.Rivals = fromNow, true, false
	return t
}

func (r *run) conditionWatch() client.Threshold {
	return client.Threshold{Verdict: r.If.Verdict, MinCount: r.If.Count, MinNodes: r.Threshold.MinNodes, Joined: r.Threshold.Joined, Hints: true}
}

// takeAll takes an event and those that have come behind it, and returns the position after them.
func (r *run) takeAll(e event, events <-chan event, position string) (string, error) {
	for left := len(events); ; left-- {
		if err := r.take(e); err != nil {
			return position, err
		}
		if e.err == nil && r.If.Count == 0 {
			position = e.position
		}
		if left == 0 {
			return position, nil
		}
		e = <-events
	}
}

// take only puts questions on the agenda, so that no event waits for an answer.
func (r *run) take(e event) error {
	switch {
	case client.Temporary(e.err): // the watch resumes by itself
		r.Waiting(e.err)
	case e.err != nil:
		return e.err
	case e.Hint == client.Named:
		if e.ofCondition || r.If.Count == 0 {
			r.agenda.judgedAll = true
			r.agenda.askAfterUnnamed()
		}
	case e.ID == "":
	case e.ofCondition:
		r.compareCondition(e.WatchEvent)
	default:
		r.compare(e.WatchEvent)
	}
	return nil
}

// compare puts on the agenda each finding about which an event differs from the memory.
func (r *run) compare(e client.WatchEvent) {
	concerned := r.concernedBy(r.Selection.groupOf(e.Finding))
	for _, id := range r.reportedOf(e.Finding) {
		r.agenda.noteSide(id, !e.Fell)
	}
	if len(concerned) != 1 || !r.agrees(e, concerned[0]) {
		r.agenda.askSoon(concerned...)
		if !e.Fell {
			r.agenda.askSoon(e.ID)
		}
		return
	}
	// A new watch has not told of any fall, and a resolve that is dated before an earlier one does not show in resolved_at.
	id := concerned[0]
	if r.agenda.unnamed[id] && r.Threshold.Open && e.Version.Steps != r.Standing[id].Steps {
		r.agenda.askWhenIdle(id)
	}
	delete(r.agenda.unnamed, id)
}

// agrees reports whether an event says of a reported finding just what is remembered.
func (r *run) agrees(e client.WatchEvent, id string) bool {
	was, is := r.Standing[id], r.Selection.knownOf(e, nil)
	switch {
	case e.Fell, e.Hint == client.Regrouped, !slices.Equal(was.Group, is.Group):
		return false
	case r.Threshold.Changes && was.Count != is.Count:
		return false
	case r.Threshold.Open && !was.sameResolves(is):
		return false
	}
	return true
}

// compareCondition puts on the agenda a subject whose condition may have changed. An event that says what the last one did is
// asked after too, since an answer may have seen the condition fail in between, but only when the pager is idle.
func (r *run) compareCondition(e client.WatchEvent) {
	a, changed := &r.agenda, e.Hint == client.Regrouped
	for _, id := range r.Selection.groupOf(e.Finding) {
		changed = changed || a.judged[id] == e.Fell
		mark(a.judged, id, !e.Fell)
	}
	to, q := &a.idle, question{aSubject, e.Subject}
	if changed && a.judgedAll {
		to = &a.soon
	}
	if r.Threshold.Joined {
		q.about = aGroup
	}
	a.put(to, q)
}

// askNext puts a question that gets no answer behind the others, so that one cannot hold them all up.
func (r *run) askNext(ctx context.Context) (err error) {
	var now answer
	q, then := r.agenda.next()
	switch q.about {
	case aGroup:
		err = r.askAfterGroup(ctx, q.name, then)
	case aSubject:
		err = r.askAfterSubject(ctx, q.name, then)
	case aFinding:
		now, err = r.ask(ctx, q.name)
	}
	if r.waitedOut(ctx, err) {
		r.agenda.cancelFall(q.name)
		r.agenda.put(&r.agenda.idle, q)
		return nil
	} else if err != nil || q.about != aFinding {
		return err
	}
	return r.settle(now)
}

func (r *run) askAfterGroup(ctx context.Context, subject string, then *queue) error {
	group, err := r.Node.Group(ctx, subject)
	for _, subject := range group.Subjects {
		r.agenda.drop(question{aGroup, subject}) // this answer serves for those
		r.agenda.put(then, question{aSubject, subject})
	}
	return err
}

func (r *run) askAfterSubject(ctx context.Context, subject string, then *queue) error {
	for f, err := range r.Node.AllFindings(ctx, client.FindingQuery{Subject: subject, Verdict: r.Threshold.Verdict, Links: r.Threshold.Links}) {
		if err != nil {
			return err
		}
		r.agenda.put(then, question{aFinding, f.ID})
	}
	return nil
}

func (r *run) savePlace(position string) error {
	if position != "" && r.agenda.size() <= mostSavedQuestions {
		now := place{position, r.agenda.findings()}
		if now.EventID != r.Resume.EventID || !maps.Equal(now.Ask, r.Resume.Ask) {
			if err := r.add(entry{Resume: &now}); err != nil {
				return err
			}
		}
	}
	return r.sync()
}
