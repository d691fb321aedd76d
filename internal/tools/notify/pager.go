// Package notify follows a watch, and remembers in a file what it has reported.
// After a restart, or on another node, it reports only what rose or fell meanwhile.
//
// It resumes the node's watch where it can. Otherwise it starts a new one, which
// names all that stands, and asks after each finding on which that and its memory differ.
// Event or answer, a state is reported only if it follows the one last reported: see order.go.
package notify

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/pause"
)

const (
	// spreadTime is how far a ready node may be behind the nodes that it covers.
	spreadTime = 5 * time.Second
	// upkeepEvery is how often the file is flushed, and disputed findings are asked after.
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
	// Key is the same only for a report that comes twice, whichever pagers share a receiver.
	Key string `json:"-"`
}

// Pager is the settings of one run.
type Pager struct {
	Node      *client.Client
	Threshold client.Threshold
	// Deliver hands a report over. Any error but ErrSetAside ends the run, and the next run delivers that report first.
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
	// disputed holds the findings on which the present watch and the memory differ.
	// A resumed watch would not bring them up again, so no cursor is saved while there are any.
	disputed map[string]bool
}

// ErrSetAside is Deliver's answer for a report that the receiver will never take. The file keeps it, and it is not delivered again.
var ErrSetAside = errors.New("the report is set aside")

var errLimit = errors.New("the limit is reached")

// Run reports until ctx ends, with its state in the file at path.
func (p Pager) Run(ctx context.Context, path string) (err error) {
	t := p.Threshold
	saved, existed, err := openState(path, selection{t.MinCount, t.MinCited, t.MinNodes, t.MinMethods, t.Verdict, t.Prefix, t.Open, t.Joined, t.Links})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, saved.close()) }()
	r := &run{Pager: p, state: saved, disputed: map[string]bool{}}
	r.Threshold.FromNow, r.Threshold.Regroups = false, t.Joined
	if t.FromNow && !existed {
		r.SkipBefore = time.Now()
	}
	if err = r.rewrite(); err == nil {
		err = r.finishReport()
	}
	if err == nil && r.Name == "" { // only now, since a report that was begun keeps its key
		r.Name = "-" + rand.Text()
		err = r.rewrite()
	}
	if err == nil && !r.SkipBefore.IsZero() {
		err = r.patiently(ctx, r.skipStanding)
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
		if ctx.Err() != nil || !client.Temporary(err) && !errors.Is(err, errUnanswered) {
			return err
		}
		r.Waiting(err)
		_ = pause.For(ctx, max(retryAfter, client.RetryAfter(err)))
	}
}

// watch follows the node from the cursor, and afresh whenever the node does not know that.
func (r *run) watch(ctx context.Context) error {
	for {
		if r.Cursor == "" {
			// A node that has yet to hear of the last report would seem to undo it.
			_ = pause.For(ctx, min(spreadTime, time.Until(r.ReportedAt.Add(spreadTime))))
			r.disputeAll()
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
	for upkeep, disputed := time.Tick(upkeepEvery), len(r.disputed); err == nil; {
		select {
		case event := <-events:
			position = event.EventID
			err = r.take(event)
		case err = <-failed:
		case <-upkeep:
			// A new watch names what stands first, so ask only once it has stopped naming.
			if len(r.disputed) >= disputed {
				if err = r.askAfterDisputed(ctx); err == nil && r.amended {
					err = r.rewrite()
				}
			}
			disputed = len(r.disputed)
			if err == nil {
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

func (r *run) usable(position string) (cursor string) {
	if len(r.disputed) > 0 {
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
		report := *r.Unsure
		report.Key = fmt.Sprintf("%s%s-%d", report.ID, r.Name, report.Number)
		err = r.Deliver(report)
	}
	if refused := errors.Is(err, ErrSetAside); err == nil || refused {
		err = r.add(entry{Cursor: r.Cursor, SetAside: refused})
	}
	r.delivered++
	if err == nil && r.delivered == r.Limit {
		return errLimit
	}
	return err
}
