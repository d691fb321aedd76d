package notify

import (
	"context"
	"maps"
	"time"

	"tallowreach.example/echomem/client"
)

// promptAnswer is how soon after the first start a watch must open to be taken as of that start.
const promptAnswer = time.Second

// skipAtOnce skips what stands, if the node answers promptly. If not, it leaves the time of this start in SkipBefore.
// A watch names what stood when it opened, however long that takes.
func (r *run) skipAtOnce(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	limit := time.AfterFunc(promptAnswer, cancel)
	defer limit.Stop()
	r.SkipBefore = time.Now()
	stood, err := r.whatStood(ctx, time.Time{}, func() error {
		if limit.Stop(); r.path == "" {
			return nil
		}
		return r.rewrite() // since the time of the first start must outlast a restart
	})
	if err == nil {
		r.skip(stood)
	}
}

// skipPast skips what the node had at the first start, if it did not answer then.
func (r *run) skipPast(ctx context.Context) error {
	if r.SkipBefore.IsZero() {
		return nil
	}
	present, err := r.whatStoodDespiteDrops(ctx, time.Time{})
	if err != nil {
		return err
	}
	ahead, err := r.Node.ClockAhead(ctx) // only now, since a node corrects its clock as it becomes ready
	if err != nil {
		return err
	}
	then := r.SkipBefore.Add(-ahead)
	stood, err := r.whatStoodDespiteDrops(ctx, then)
	if err != nil {
		return err
	}
	r.skip(stood)
	for id, f := range present.findings {
		_, skipped := r.Standing[id]
		// A node that was down lacked what the lab confirmed meanwhile. That looks just like news with old dates.
		mayBeOld := !f.latest.After(then) || stood.unsure[id] && !f.earliest.After(then)
		mark(r.Doubted, id, (mayBeOld || stood.doubted[id]) && !skipped)
	}
	return nil
}

// skip takes all that surely stood as reported. The pager goes on from there.
func (r *run) skip(stood naming) {
	for id, f := range stood.findings {
		r.remember(id, f.known)
	}
	r.SkipBefore, r.Doubted = time.Time{}, maps.Clone(stood.doubted)
	if r.If.Count == 0 {
		r.Resume = place{stood.position, stood.unsure}
	}
}

// A naming is what a new watch gives before its first news.
type naming struct {
	findings map[string]named
	// unsure has those that may have come to stand only after the time that was asked for. They are not among findings.
	unsure map[string]bool
	// doubted has those that met the condition if their links are old. Nor are they among findings.
	doubted  map[string]bool
	position string
	// past is empty from a node of 0.6.0.
	past client.Past
}

type named struct {
	known
	// subjects has those of its group then.
	subjects         []string
	earliest, latest time.Time
}

func (r *run) whatStoodDespiteDrops(ctx context.Context, then time.Time) (naming, error) {
	for {
		if stood, err := r.whatStood(ctx, then, func() error { return nil }); !lostPlace(err) {
			return stood, err
		}
	}
}

// whatStood returns what met the threshold and any condition at a time, or at present if that is zero.
// It calls opened once the node has fixed that moment.
func (r *run) whatStood(ctx context.Context, then time.Time, opened func() error) (stood naming, err error) {
	watches := []client.Threshold{r.hinted(false)}
	if r.If.Count > 0 {
		watches = append(watches, r.conditionWatch())
	}
	streams := make([]*client.Stream[client.WatchEvent], len(watches))
	for i, t := range watches {
		t.AsOf = then
		if streams[i], err = r.Node.Watch(ctx, t, ""); err != nil {
			return stood, err
		}
		defer streams[i].Close()
	}
	if err = opened(); err == nil {
		stood, err = r.readNaming(ctx, streams[0], then)
	}
	if err != nil || r.If.Count == 0 {
		return stood, err
	}
	judged, err := r.readNaming(ctx, streams[1], then)
	if err != nil {
		return stood, err
	}
	met, mayHaveMet, err := r.subjectsOf(ctx, judged)
	for id, f := range stood.findings {
		if !met[f.Subject] {
			delete(stood.findings, id)
			mark(stood.doubted, id, mayHaveMet[f.Subject])
		}
	}
	return stood, err
}

// subjectsOf returns the subjects of a naming's groups. A node must be asked if it runs 0.6.0, or gives only one subject of a very long group.
// Only a prompt answer is as of the first start. A later one may have a newer link, so its subjects are returned apart.
func (r *run) subjectsOf(ctx context.Context, n naming) (surely, perhaps map[string]bool, err error) {
	surely, perhaps = map[string]bool{}, map[string]bool{}
	for _, f := range n.findings {
		surely[f.Subject] = true
		subjects, into := f.subjects, surely
		if unnamed := n.past == "" || len(subjects) == 1; unnamed && r.Threshold.Joined {
			group, err := r.Node.Group(ctx, f.Subject)
			for r.waitedOut(ctx, err) {
				group, err = r.Node.Group(ctx, f.Subject)
			}
			if err != nil {
				return nil, nil, err
			}
			if subjects = group.Subjects; time.Since(r.SkipBefore) > promptAnswer {
				into = perhaps
			}
		}
		for _, subject := range subjects {
			into[subject] = true
		}
	}
	return surely, perhaps, nil
}

// readNaming takes what a new watch with hints names.
func (r *run) readNaming(ctx context.Context, stream *client.Stream[client.WatchEvent], then time.Time) (naming, error) {
	n := naming{findings: map[string]named{}, unsure: map[string]bool{}, doubted: map[string]bool{}}
	for {
		switch e := next(stream); {
		case r.waitedOut(ctx, e.err):
		case e.err != nil:
			return n, e.err
		case e.Hint == client.Named:
			n.position, n.past = e.position, e.Past
			n.setAsideUnsure(e.Past, then)
			return n, nil
		case e.ID != "" && !e.Fell:
			n.findings[e.ID] = named{r.Selection.knownOf(e.WatchEvent, nil), e.Subjects, e.Version.Earliest, e.Version.Latest}
		}
	}
}

// setAsideUnsure goes by what the node says of its start. If it says nothing, only dates can tell.
func (n *naming) setAsideUnsure(past client.Past, then time.Time) {
	for id, f := range n.findings {
		byDate := past == "" && !then.IsZero() && f.latest.After(then)
		if past == client.PastLater || byDate {
			n.unsure[id] = true
			delete(n.findings, id)
		}
	}
}
