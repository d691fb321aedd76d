package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/pause"
)

// publishRound sends batches side by side, so that the node signs on several
// cores. If any request may cite another, or name its finding, they go in order, or a claim would be
// pending or refused only for having overtaken that one. After an error, the
// results of the batches that were not answered are empty.
func (im *Import) publishRound(ctx context.Context, node *client.Client, requests []RawRequest) ([]client.Result, error) {
	calls, failed := errgroup.WithContext(ctx)
	inOrder := slices.ContainsFunc(requests, func(r RawRequest) bool {
		return bytes.Contains(r, []byte(`"parents"`)) || bytes.Contains(r, []byte(`"finding"`))
	})
	if inOrder {
		calls.SetLimit(1)
	}
	results := make([]client.Result, len(requests))
	for start, end := range batchesOf(requests) {
		calls.Go(func() error {
			if inOrder && failed.Err() != nil { // side by side, each goes on, since its answer is needed
				return context.Cause(failed)
			}
			answers, err := im.publishBatch(ctx, node, requests[start:end])
			copy(results[start:], answers)
			return err
		})
	}
	return results, calls.Wait()
}

// batchesOf yields the bounds of each batch. One ends at any resolve that no line may overtake.
func batchesOf(requests []RawRequest) iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		for start, end := 0, 0; start < len(requests); start = end {
			end = min(start+client.MaxBatch, len(requests))
			if i := slices.IndexFunc(requests[start:end], isPlacedResolve); i >= 0 {
				end = start + i + 1
			}
			if !yield(start, end) {
				return
			}
		}
	}
}

// isPlacedResolve is true of a file's undated resolve, which no import can publish once a later line is held. See keyer.recall.
func isPlacedResolve(request RawRequest) bool {
	var l line
	return bytes.Contains(request, []byte(`"resolve"`)) && json.Unmarshal(request, &l) == nil && l.Kind == client.Resolve && !isAbsentText(l.Line)
}

// publishBatch waits out every 429 and a refill, however long the client's own retries last.
// An agent's byte limit sets the pace of a large import, and is no failure of it.
func (im *Import) publishBatch(ctx context.Context, node *client.Client, requests []RawRequest) ([]client.Result, error) {
	b := batch{client.PinJSON(requests), make([]client.Result, len(requests))} // the attempt before a 429 may have been stored
	for deadline := time.Now().Add(client.DefaultRetryFor); ; {
		err := b.sendWithRetries(ctx, node)
		problem, wait := throttled(err), cmp.Or(client.RetryAfter(err), time.Second)
		_, ofItems := errors.AsType[putOff](err)
		switch inTime := time.Until(deadline) >= wait; {
		case problem != nil && !ofItems && (inTime || !im.Impatient || problem.Type == client.ProblemOverShare):
			im.OnWait(problem.Detail)
		case !ofItems || !inTime:
			return b.results, err
		}
		if err := pause.For(ctx, wait); err != nil {
			return b.results, err
		}
	}
}

// throttled returns a refusal that only time mends: a limit, or a node that must catch up before it can judge the claims.
func throttled(err error) *client.Problem {
	if problem, ok := errors.AsType[*client.Problem](err); ok && (problem.Status == http.StatusTooManyRequests || problem.Type == client.ProblemUndecided) {
		return problem
	}
	return nil
}

// A batch is requests whose times are fixed, and their results, which are empty until the node has judged them.
type batch struct {
	requests []RawRequest
	results  []client.Result
}

// putOff says that some items are signed, but on no permanent node yet, or that a resolve which ends its batch was refused for now.
// Only those are sent again. Any other that was refused for now would be signed after the items that follow it, and so escape their retractions.
type putOff struct{ error }

func (p putOff) Unwrap() error { return p.error }

func isPutOff(request RawRequest, refusal *client.Problem) bool {
	if refusal == nil {
		return false
	}
	return refusal.Type == client.ProblemUnkept || refusal.Temporary() && isPlacedResolve(request)
}

// sendWithRetries returns a 429 at once, which the client would wait out in silence.
func (b batch) sendWithRetries(ctx context.Context, node *client.Client) error {
	err := b.send(ctx, node.With(client.RetryFor(0)))
	wait := client.RetryAfter(err)
	if _, ofItems := errors.AsType[putOff](err); ofItems || !client.Temporary(err) || throttled(err) != nil || wait >= client.DefaultRetryFor {
		return err
	}
	if errors.Is(err, os.ErrDeadlineExceeded) { // the node may be frozen, and has had its time
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, client.DefaultRetryFor, err)
		defer cancel()
	}
	_ = pause.For(ctx, wait) // the call fails if ctx has ended
	return b.send(ctx, node)
}

// send publishes the requests that have no result.
func (b batch) send(ctx context.Context, node *client.Client) error {
	var places []int
	var requests []RawRequest
	for i, result := range b.results {
		if result.Status == "" {
			places, requests = append(places, i), append(requests, b.requests[i])
		}
	}
	answers, err := node.PublishBatchJSON(ctx, requests)
	for i, answer := range answers {
		if isPutOff(requests[i], answer.Error) {
			err = cmp.Or[error](err, putOff{answer.Error})
		} else {
			b.results[places[i]] = answer
		}
	}
	return err
}
