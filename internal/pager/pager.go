// Package pager follows a watch, and remembers in a file what it has reported.
// After a restart, or on another node, it reports only what rose or fell meanwhile.
//
// It resumes the node's watch where it can. Otherwise it starts a new one, which
// names all that stands, and asks after each remembered finding that goes unnamed.
package pager

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/pause"
)

const (
	// spreadTime is how far a ready node may be behind the nodes that it covers.
	spreadTime = 5 * time.Second
	// upkeepEvery is how often the file is flushed, and unnamed findings are asked after.
	upkeepEvery = 500 * time.Millisecond
	retryAfter  = time.Second
)

// A Report is one rise, change or fall.
type Report struct {
	client.WatchEvent
	EventID string `json:"event_id,omitempty"`
	// Number counts a file's reports from 1. A report that was being delivered as
	// the pager died is the only one that comes twice, and has the same number.
	Number uint64 `json:"report,omitzero"`
}

// Pager is the settings of one run.
type Pager struct {
	Node      *client.Client
	Threshold client.Threshold
	// Deliver hands a report over. An error ends the run, and the next run delivers that report first.
	Deliver func(Report) error
	// Waiting is told why the node does not answer. The pager keeps trying.
	Waiting func(error)
	// Limit, unless it is 0, ends the run after so many reports.
	Limit int
	// Careful flushes the file before each delivery, so that numbers hold through a power cut too.
	Careful bool
}

type run struct {
	Pager
	*state
	delivered int
	// unnamed holds the standing findings that the present watch has not named.
	// The node will never say that these fell, so no cursor is saved while there are any.
	unnamed map[string]known
}

var errLimit = errors.New("the limit is reached")

// Run reports until ctx ends, with its state in the file at path.
func (p Pager) Run(ctx context.Context, path string) (err error) {
	t := p.Threshold
	saved, existed, err := openState(path, selection{t.MinCount, t.MinCited, t.MinNodes, t.Verdict, t.Prefix, t.Open})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, saved.close()) }()
	r := &run{Pager: p, state: saved}
	r.Threshold.FromNow = false
	if t.FromNow && !existed {
		err = r.patiently(ctx, r.skipStanding)
	}
	if err == nil {
		err = r.rewrite()
	}
	if err == nil {
		err = r.finishReport()
	}
	if err == nil {
		err = r.patiently(ctx, r.watch)
	}
	if errors.Is(err, errLimit) {
		return nil
	}
	return err
}

// patiently repeats step for as long as the node is away.
func (r *run) patiently(ctx context.Context, step func(context.Context) error) error {
	for {
		err := step(ctx)
		if ctx.Err() != nil || !client.Temporary(err) {
			return err
		}
		r.Waiting(err)
		_ = pause.For(ctx, retryAfter)
	}
}

// skipStanding takes the findings that stand now as reported.
func (r *run) skipStanding(ctx context.Context) error {
	s := r.Selection
	query := client.FindingQuery{MinCount: s.MinCount, MinCited: s.MinCited, MinNodes: s.MinNodes, Verdict: s.Verdict, Prefix: s.Prefix, Open: s.Open, Limit: client.MaxLimit}
	for f, err := range r.Node.AllFindings(ctx, query) {
		if err != nil {
			return err
		}
		if s.reachedBy(f) {
			r.remember(f)
		}
	}
	return nil
}

// watch follows the node from the cursor, and afresh whenever the node does not know that.
func (r *run) watch(ctx context.Context) error {
	for {
		if r.Cursor == "" {
			// A node that has yet to hear of the last report would seem to undo it.
			_ = pause.For(ctx, min(spreadTime, time.Until(r.ReportedAt.Add(spreadTime))))
			r.unnamed = maps.Clone(r.Standing)
		}
		err := r.follow(ctx)
		if client.StatusCode(err) != http.StatusGone && !isAboutCursor(err) {
			return err
		}
		if err := r.add(entry{}); err != nil {
			return err
		}
	}
}

// isAboutCursor reports the refusal of a cursor's form, as after an upgrade.
func isAboutCursor(err error) bool {
	problem, ok := errors.AsType[*client.Problem](err)
	return ok && http.CanonicalHeaderKey(problem.Field) == "Last-Event-Id"
}

// follow reads one watch until it fails.
func (r *run) follow(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := r.Node.Watch(ctx, r.Threshold, r.Cursor)
	if err != nil {
		return err
	}
	position := stream.LastEventID()
	events, failed := read(ctx, stream)
	for upkeep, unnamed := time.Tick(upkeepEvery), len(r.unnamed); err == nil; {
		select {
		case event := <-events:
			position = event.EventID
			err = r.take(event)
		case err = <-failed:
		case <-upkeep:
			// A new watch names what stands first, so ask only once it has stopped naming.
			if len(r.unnamed) == unnamed {
				err = r.askAfterUnnamed(ctx)
			}
			if unnamed = len(r.unnamed); err == nil {
				err = r.saveCursor(position)
			}
		}
	}
	return err
}

func read(ctx context.Context, stream *client.Stream[client.WatchEvent]) (<-chan Report, <-chan error) {
	events, failed := make(chan Report), make(chan error, 1)
	go func() {
		defer stream.Close()
		for {
			event, err := stream.Next()
			if err == nil {
				select {
				case events <- Report{WatchEvent: event, EventID: stream.LastEventID()}:
					continue
				case <-ctx.Done():
					err = ctx.Err()
				}
			}
			failed <- err
			return
		}
	}()
	return events, failed
}

// take reports an event of the watch, if it is news.
func (r *run) take(event Report) error {
	delete(r.unnamed, event.ID)
	was, stood := r.Standing[event.ID]
	changed := r.Threshold.Changes && was.Count != r.Threshold.CountOf(event.Finding)
	// It was resolved and has come back, all while this pager was away.
	returned := r.Threshold.Open && event.ResolvedAt.After(was.ResolvedAt)
	if stood != event.Fell && (event.Fell || !changed && !returned) {
		return nil
	}
	return r.report(event, r.usable(event.EventID))
}

// askAfterUnnamed reports the fall of each unnamed finding that no longer stands.
func (r *run) askAfterUnnamed(ctx context.Context) error {
	for id, was := range r.unnamed {
		now, err := r.Node.Finding(ctx, id)
		if code := client.StatusCode(err); code == http.StatusNotFound || code == http.StatusGone {
			now.Finding = client.Finding{ID: id, Subject: was.Subject, Verdict: was.Verdict}
			if problem, _ := errors.AsType[*client.Problem](err); problem.View != nil {
				now.View = *problem.View
			}
		} else if err != nil {
			return err
		}
		if r.Selection.reachedBy(now.Finding) {
			continue
		}
		delete(r.unnamed, id)
		if err := r.report(Report{WatchEvent: client.WatchEvent{Finding: now.Finding, Fell: true, View: now.View}}, ""); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) usable(position string) (cursor string) {
	if len(r.unnamed) > 0 {
		return ""
	}
	return position
}

func (r *run) saveCursor(position string) error {
	if cursor := r.usable(position); cursor != r.Cursor {
		if err := r.add(entry{Cursor: cursor}); err != nil {
			return err
		}
	}
	return r.sync()
}

// report writes a report down before it delivers it, so that a crash cannot lose it or change its number.
func (r *run) report(report Report, cursor string) error {
	report.Number = r.Reports + 1
	if err := r.add(entry{Begin: &report, At: time.Now(), Cursor: cursor}); err != nil {
		return err
	}
	return r.finishReport()
}

func (r *run) finishReport() (err error) {
	if r.Unsure == nil {
		return nil
	}
	if r.Careful {
		err = r.sync()
	}
	if err == nil {
		err = r.Deliver(*r.Unsure)
	}
	if err == nil {
		err = r.add(entry{Cursor: r.Cursor})
	}
	if r.delivered++; err == nil && r.delivered == r.Limit {
		return errLimit
	}
	return err
}
