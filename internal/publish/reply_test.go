package publish

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/mesh/copies"
	"tallowreach.example/echomem/internal/pack"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/store/tally"
)

// watchedWrite counts the reads between a claim's write and the request for its second copy.
type watchedWrite struct {
	query.Source
	fullPeer
	writing atomic.Bool
	reads   atomic.Int32
}

func (w *watchedWrite) Read(fn func(tally.Pinned) error) error {
	if w.writing.Load() {
		w.reads.Add(1)
	}
	return w.Source.Read(fn)
}

func (w *watchedWrite) Pack([]claim.Block) []pack.Frame {
	w.writing.Store(true)
	return nil
}

func (w *watchedWrite) Confirm(ctx context.Context, ids []claim.ID, accepted []pack.Frame, meanwhile func()) []copies.Safety {
	w.writing.Store(false)
	return w.fullPeer.Confirm(ctx, ids, accepted, meanwhile)
}

func TestTheWriteThatPublishesShareJudgesNoClaim(t *testing.T) {
	watched := new(watchedWrite)
	p, agent := newPublisher(t, watched)
	watched.Source = p.Store
	p.Queries = query.New(watched)
	request := in(0, logOf("1"))
	request.Now = time.Now()
	for _, attempt := range []string{"first", "second"} {
		o := must(p.Publish(t.Context(), Request{
			Agent: agent, Charge: func(int) error { return nil }, Drafts: func(seal func(Draft) error) error { return seal(request) },
		}))[0]
		if o.Claim == nil || !o.Claim.Stands || watched.reads.Load() > 0 {
			t.Errorf("the %s attempt gave %+v, after %d reads within the write", attempt, o.Claim, watched.reads.Load())
		}
	}
}
