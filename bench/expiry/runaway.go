package main

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
)

var (
	runawayLoops = flag.Int("runaway", 0, "loops in which one agent publishes as fast as it can, heeding no 429")
	runawayBatch = flag.Int("runaway-batch", 100, "claims in each of its requests")
	runawayBody  = flag.Int("runaway-body", 8<<10, "bytes in the body of each")
	runawaySpent = flag.Bool("spent", false, "start the lab's traffic only once the runaway has spent its burst")
)

// runaway is one agent of the first node, which takes no part in the lab's traffic.
type runaway struct {
	loops                 sync.WaitGroup
	sent, taken, refusals atomic.Int64
}

// startRunaway returns the nodes without the runaway's agent, and a function that stops it and reports.
func startRunaway(ctx context.Context, nodes []cluster.Node) (others []cluster.Node, stop func()) {
	others, last := slices.Clone(nodes), len(nodes[0].Agents)-1
	others[0].Agents = others[0].Agents[:last]
	r, c := new(runaway), nodes[0].Client(last, client.RetryFor(0))
	ctx, cancel := context.WithCancel(ctx)
	for range *runawayLoops {
		r.loops.Go(func() { r.loop(ctx, c) })
	}
	for *runawaySpent && *runawayLoops > 0 && r.refusals.Load() == 0 && ctx.Err() == nil {
		time.Sleep(100 * time.Millisecond)
	}
	began, taken, refusals := time.Now(), r.taken.Load(), r.refusals.Load()
	return others, func() {
		cancel()
		r.loops.Wait()
		if *runawayLoops > 0 {
			seconds := time.Since(began).Seconds()
			fmt.Printf("the runaway published %.2f MB a second meanwhile, and was refused %.0f times a second\n",
				float64(r.taken.Load()-taken)*float64(*runawayBody)/1e6/seconds, float64(r.refusals.Load()-refusals)/seconds)
		}
	}
}

func (r *runaway) loop(ctx context.Context, c *client.Client) {
	body, batch := strings.Repeat("x", *runawayBody), make([]client.Request, *runawayBatch)
	for ctx.Err() == nil {
		for i := range batch {
			batch[i] = client.Request{Kind: client.Observe, Subject: fmt.Sprint("loop ", r.sent.Add(1)), Verdict: "crashes", Body: body}
		}
		if results, err := c.PublishBatch(ctx, batch); client.StatusCode(err) == http.StatusTooManyRequests {
			r.refusals.Add(1)
		} else {
			r.taken.Add(int64(len(results)))
		}
	}
}
