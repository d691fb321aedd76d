package importer

import (
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/pause"
)

// The pause between two looks lies between these. It is longer after a slow one, so that a busy pipe costs the node little.
const quickestLook, slowestLook = 50 * time.Millisecond, time.Second

// A lookout asks, as a pipe's bytes come, for the agent's retractions that are dated ahead. Once
// such a date has passed, nothing else tells that the retraction was made before those bytes.
type lookout struct {
	io.Reader
	came   chan struct{}
	asker  *meanwhile
	looked time.Time // when the node last answered
	*glimpse
}

// A glimpse is what a lookout has learnt.
type glimpse struct {
	ahead  map[string]time.Time // by a retraction's id: when the node was last known to lack it
	failed []time.Time          // when the node could not be asked
}

// mayPrecede reports whether a retraction may have been made before a moment, though it is dated so long after.
func (s *glimpse) mayPrecede(id string, moment time.Time, after time.Duration) bool {
	if lacked, seen := s.ahead[id]; seen {
		return lacked.Before(moment)
	}
	return after <= sameMoment && slices.ContainsFunc(s.failed, func(t time.Time) bool { return t.Sub(moment).Abs() <= slowestLook })
}

// Open is the function Open, for a source that the import will publish. The pipe never waits for the node.
func (im *Import) Open(ctx context.Context, node *client.Client, name string, file io.Reader, options Options) (*Source, error) {
	if sizeOf(file) > 0 || options.Project == "" { // it is no piped log
		return Open(name, file, options)
	}
	l := &lookout{Reader: file, came: make(chan struct{}, 1), glimpse: &im.seen}
	im.seen = glimpse{ahead: map[string]time.Time{}}
	ctx, stop := context.WithCancel(ctx)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer stop()
	watching.Go(func() { l.watch(ctx, node.With(client.Stale(), client.RetryFor(0))) })
	return Open(name, l, options) // which reads a log to its end
}

func (l *lookout) Read(p []byte) (int, error) {
	n, err := l.Reader.Read(p)
	if n > 0 {
		select {
		case l.came <- struct{}{}:
		default:
		}
	}
	return n, err
}

func (l *lookout) watch(ctx context.Context, node *client.Client) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.came:
		}
		began := time.Now()
		if l.look(ctx, node) == nil {
			l.looked = time.Now()
		} else if ctx.Err() == nil {
			l.failed = append(l.failed, began)
		}
		_ = pause.For(ctx, min(max(quickestLook, 9*time.Since(began)), slowestLook))
	}
}

func (l *lookout) look(ctx context.Context, node *client.Client) (err error) {
	if l.asker == nil {
		if l.asker, err = newMeanwhile(ctx, node); err != nil {
			return err
		}
	}
	for c, err := range node.AllClaims(ctx, client.ClaimQuery{Agent: l.asker.agent, Since: l.asker.now(), Limit: client.MaxLimit}) {
		if err != nil {
			return err
		}
		if _, known := l.ahead[c.ID]; !known && c.Kind == client.Retract && c.At.After(l.asker.now()) {
			l.ahead[c.ID] = l.looked
		}
	}
	return nil
}
