package workload

import (
	"context"
	"math/rand/v2"
	"time"

	"tallowreach.example/echomem/test/history"
)

// voidNowAndThen voids a few seconds of one agent's work at a time: mostly past, and sometimes partly to come.
func (r *Run) voidNowAndThen(ctx context.Context) {
	rng := rand.New(rand.NewPCG(r.Seed, 5))
	upTo := func(d time.Duration) time.Duration { return time.Duration(rng.Int64N(int64(d))) }
	for sleep(ctx, time.Second+upTo(2*time.Second)) {
		agents := r.Nodes[rng.IntN(len(r.Nodes))].Agents
		e := history.Event{Op: history.Voided, Agent: agents[rng.IntN(len(agents))].Name, Start: history.Now()}
		e.Since = e.Start.Add(-upTo(8 * time.Second))
		e.Before = e.Since.Add(time.Second + upTo(3*time.Second))
		r.void(ctx, e, rng.IntN(len(r.Nodes)))
	}
}

// void tries one node after another until one takes the void, since a try that fails may still have worked.
// Once the load has ended, each node gets one more.
func (r *Run) void(ctx context.Context, e history.Event, first int) {
	for i, left := first, len(r.Nodes); left > 0; i++ {
		if ctx.Err() != nil {
			left--
		}
		node := r.Nodes[i%len(r.Nodes)]
		try, cancel := context.WithTimeout(context.Background(), r.Timeout)
		err := r.Void(try, node.As(0), e.Agent, e.Since, e.Before)
		cancel()
		e.Node, e.End, e.Note = node.Name, history.Now(), ""
		if err == nil {
			break
		}
		e.Note = err.Error()
		sleep(ctx, 200*time.Millisecond)
	}
	r.recorder.Record(e)
}
