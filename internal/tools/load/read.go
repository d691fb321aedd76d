package load

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/tools/load/traffic"
)

// An outcome in the ledger starts with the call that it is the outcome of.
const (
	publishing      = "publish: "
	reading         = "read "
	readingClaim    = reading + "claim: "
	readingFindings = reading + "findings: "
)

// readAll reads stored claims, and their subjects' findings, on random nodes.
func (r *run) readAll(ctx context.Context) {
	if r.Reads == 0 {
		return
	}
	rng := rand.New(rand.NewPCG(r.Seed, 1))
	nodes := r.sound()
	var flying sync.WaitGroup
	defer flying.Wait()
	for at, n := r.Warmup, 0; ; n++ {
		at += time.Duration(rng.ExpFloat64() / r.Reads * float64(time.Second))
		if at >= r.Warmup+r.Duration || !sleepUntil(ctx, r.start.Add(at)) {
			return
		}
		stored := r.ledger.storedSoFar()
		if len(stored) == 0 {
			continue
		}
		node, c := nodes[rng.IntN(len(nodes))], stored[rng.IntN(len(stored))]
		read, due := r.readClaim, r.start.Add(at)
		if n%2 == 1 {
			read = r.readFindings
		}
		flying.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			outcome := read(ctx, node, c)
			r.ledger.record(outcome, time.Since(due))
		})
	}
}

func (r *run) readClaim(ctx context.Context, node *member, c *traffic.Claim) (outcome string) {
	id, _ := c.ID()
	reply, err := node.client.Claim(ctx, id.String())
	switch {
	case client.StatusCode(err) == http.StatusNotFound || err == nil && reply.Count == nil:
		return readingClaim + "not there yet"
	case err != nil:
		return readingClaim + r.failure(node, err)
	}
	r.faults.checkCount(node, c, *reply.Count)
	r.faults.addChecked(1)
	if reply.Subject != c.Finding.Subject || reply.Verdict != c.Finding.Verdict {
		r.faults.add("%s gives %s the subject %q and the verdict %q", node.Name, id, reply.Subject, reply.Verdict)
	}
	return readingClaim + "ok"
}

func (r *run) readFindings(ctx context.Context, node *member, c *traffic.Claim) (outcome string) {
	page, err := node.client.Findings(ctx, client.FindingQuery{Subject: c.Finding.Subject})
	if err != nil {
		return readingFindings + r.failure(node, err)
	}
	for _, f := range page.Findings {
		if f.Subject != c.Finding.Subject {
			r.faults.add("%s lists a finding on %q under %q", node.Name, f.Subject, c.Finding.Subject)
		}
	}
	return readingFindings + "ok"
}
