package load

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/tools/load/traffic"
)

// Agreement is the state of the lab after the traffic.
type Agreement struct {
	Agreed  bool     `json:"agreed"` // every node that answers is ready, with the same digest
	Seconds float64  `json:"seconds"`
	Digest  string   `json:"digest"`
	Claims  uint64   `json:"claims"`
	Pending uint64   `json:"pending"`
	Down    []string `json:"down"`

	up       []*member
	expiring bool // some node has a horizon
	totalled bool // some node has a far horizon
}

// awaitAgreement waits, for Settle at most, until the nodes agree and their
// feeds have shown every stored claim. What is still amiss then is a fault.
func (r *run) awaitAgreement(ctx context.Context) Agreement {
	start, stored, inAll := time.Now(), r.ledger.storedSoFar(), r.storedInAll()
	pause := 200*time.Millisecond + time.Duration(len(r.nodes))*time.Millisecond
	for {
		a := r.agreement(ctx)
		a.Seconds = time.Since(start).Seconds()
		unseen := map[*member]*traffic.Claim{}
		for _, node := range a.up {
			if node.feed == nil {
				continue
			}
			if c := node.feed.missing(stored); c != nil {
				unseen[node] = c
			}
		}
		settled := a.Agreed && len(unseen) == 0 && (a.expiring || a.Claims >= uint64(inAll))
		if settled || time.Since(start) >= r.Settle || !sleepUntil(ctx, time.Now().Add(pause)) {
			r.judge(a, inAll, unseen)
			return a
		}
	}
}

// storedInAll counts the claims that have got a 201, the flood's included.
func (r *run) storedInAll() int {
	stored := len(r.ledger.storedSoFar())
	if f := r.flood; f != nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		stored += f.stored
	}
	return stored
}

func (r *run) agreement(ctx context.Context) Agreement {
	statuses := make([]*client.Status, len(r.nodes))
	forEach(ctx, r.nodes, func(ctx context.Context, i int, node *member) {
		if status, err := node.client.Status(ctx); err == nil {
			statuses[i] = &status
		}
	})
	a := Agreement{Down: []string{}}
	for i, status := range statuses {
		if status == nil {
			a.Down = append(a.Down, r.nodes[i].Name)
			continue
		}
		if len(a.up) == 0 {
			a.Agreed, a.Digest, a.Claims = true, status.Digest, status.Claims
		}
		a.up = append(a.up, r.nodes[i])
		a.Agreed = a.Agreed && status.Digest == a.Digest && status.State == client.Ready
		a.Pending, a.expiring = a.Pending+status.Pending, a.expiring || status.Horizon != nil
		a.totalled = a.totalled || status.FarHorizon != nil
	}
	return a
}

func (r *run) judge(a Agreement, stored int, unseen map[*member]*traffic.Claim) {
	switch {
	case len(a.up) == 0:
		r.faults.add("no node answers")
	case !a.Agreed:
		r.faults.add("after %.0f s the nodes are not all ready with the same digest", a.Seconds)
	case stored == 0:
		r.faults.add("no claim was stored")
	case a.Claims < uint64(stored) && !a.expiring:
		r.faults.add("the lab holds %d claims, but acknowledged %d as stored", a.Claims, stored)
	}
	if len(a.Down) > 0 && !r.AllowDown {
		r.faults.add("%d nodes do not answer, among them %s", len(a.Down), a.Down[0])
	}
	for node, c := range unseen {
		id, _ := c.ID()
		r.faults.add("the feed of %s never showed the stored claim %s", node.Name, id)
	}
}

// judgeGone takes a 410 for a fault unless the lab lets claims expire.
func (r *run) judgeGone(a Agreement) {
	if first := r.firstGone.Load(); first != nil && !a.expiring {
		r.faults.add("no node has a horizon, yet a valid request was refused by %s", *first)
	}
}

// checkFindings holds the busiest findings, and as many random ones, against
// the generator's tallies, each on another node. It returns how many it checked.
func (r *run) checkFindings(ctx context.Context, a Agreement) int {
	if !a.Agreed {
		return 0
	}
	var checked atomic.Int64
	forEach(ctx, r.generator.SampleFindings((r.Findings+1)/2), func(ctx context.Context, i int, f *traffic.Finding) {
		node := a.up[i%len(a.up)]
		patient := node.client.With(client.RetryFor(callTimeout))
		reply, err := patient.Finding(ctx, claim.FindingOf(f.Subject, f.Verdict, f.Body).String())
		if err != nil && client.StatusCode(err) != http.StatusNotFound {
			r.failure(node, err)
			return
		}
		checked.Add(1)
		got := traffic.Tally{Count: reply.Count, Cited: reply.Cited, Claims: reply.Claims}
		least, most := f.Bounds()
		if a.totalled {
			least, most = traffic.Tally{}, f.MostWithRunsForgotten()
		} else if a.expiring && got.Claims > 0 && f.Span() < r.Episode {
			least = traffic.Tally{Count: least.Count}
		} else if a.expiring { // it may have gone whole, and been observed afresh
			least = traffic.Tally{}
		}
		if !least.AtMost(got) || !got.AtMost(most) {
			r.faults.add("%s gives %+v for %q, %q; right is from %+v to %+v", node.Name, got, f.Subject, f.Verdict, least, most)
		}
	})
	return int(checked.Load())
}
