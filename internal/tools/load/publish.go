package load

import (
	"context"
	"encoding/hex"
	"fmt"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/tools/load/traffic"
)

// The outcomes of a publish, beside a client.ClaimStatus. A status code follows refused.
const (
	unanswered = "unanswered"
	unsent     = "unsent"
	refused    = "refused "
)

var statuses = map[client.ClaimStatus]traffic.Status{
	client.Stored: traffic.Stored, client.Local: traffic.Local, client.Pending: traffic.Pending,
}

// measuringKey seals a copy of each claim, only to learn the size of its block.
var measuringKey = sig.NewPrivateKey([32]byte{})

// preload fills the lab, closed-loop, and waits for it to agree.
func (r *run) preload(ctx context.Context) error {
	if r.Preload == 0 {
		return nil
	}
	r.progress("preloading %d claims", r.Preload)
	r.start = time.Now()
	var group errgroup.Group
	group.SetLimit(8)
	r.generator.Past(r.Preload, func(request traffic.Request) bool {
		group.Go(func() error {
			r.publish(ctx, request, client.RetryFor(callTimeout))
			return nil
		})
		return ctx.Err() == nil
	})
	_ = group.Wait() // publish has no error
	if a := r.awaitAgreement(ctx); !a.Agreed || a.Claims < uint64(r.Preload) {
		return fmt.Errorf("the lab did not take the preload: it holds %d claims (digests equal: %t)", a.Claims, a.Agreed)
	}
	return nil
}

// publishAll sends each request when it is due, and waits for the last answer.
func (r *run) publishAll(ctx context.Context) {
	var flying sync.WaitGroup
	defer flying.Wait()
	for {
		request := r.generator.Next()
		due := r.start.Add(request.Due)
		if request.Due >= r.Warmup+r.Duration || !sleepUntil(ctx, due) {
			for _, c := range request.Claims {
				c.Settle(claim.ID{}, traffic.Unsent)
			}
			return
		}
		r.ledger.lateness.Add(time.Since(due))
		flying.Go(func() { r.publish(ctx, request) })
	}
}

// publish makes one request, once its parents have ids, and settles its claims.
func (r *run) publish(ctx context.Context, request traffic.Request, options ...client.Option) {
	var claims []*traffic.Claim
	var unsigned []claim.Claim
	var requests []client.Request
	for _, c := range request.Claims {
		u, ok := c.Unsigned(r.start)
		if !ok {
			c.Settle(claim.ID{}, traffic.Unsent)
			r.acknowledged(c, unsent, time.Now())
			continue
		}
		if r.flood != nil {
			r.flood.expect(u.At)
		}
		claims, unsigned, requests = append(claims, c), append(unsigned, u), append(requests, requestOf(u))
	}
	if len(claims) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	results, err := send(ctx, r.agents[request.Agent].client.With(options...), requests)
	answered := time.Now()
	for i, c := range claims {
		switch {
		case err != nil:
			r.refused(c, err, answered)
		case results[i].Error != nil:
			r.refused(c, results[i].Error, answered)
		default:
			r.accepted(c, unsigned[i], results[i].Claim, answered)
		}
	}
}

// send returns one result for each request, or an error for them all.
func send(ctx context.Context, c *client.Client, requests []client.Request) ([]client.Result, error) {
	if len(requests) > 1 {
		return c.PublishBatch(ctx, requests)
	}
	reply, err := c.Publish(ctx, requests[0])
	return []client.Result{{Claim: reply}}, err
}

func (r *run) refused(c *traffic.Claim, err error, answered time.Time) {
	c.Settle(claim.ID{}, traffic.Unknown)
	r.acknowledged(c, r.failure(r.agents[c.Agent].node, err), answered)
}

// failure names a failed call. A valid request may go unanswered, or be refused
// for load, state or space, or for age in a lab with a horizon; any other refusal is a fault.
func (r *run) failure(node *member, err error) string {
	code := client.StatusCode(err)
	switch code {
	case 0:
		return unanswered
	case http.StatusTooManyRequests, http.StatusServiceUnavailable, http.StatusInsufficientStorage:
	case http.StatusGone:
		r.firstGone.CompareAndSwap(nil, new(fmt.Sprintf("%s: %v", node.Name, err)))
	default:
		r.faults.add("%s refused a valid request: %v", node.Name, err)
	}
	return fmt.Sprint(refused, code)
}

func (r *run) accepted(c *traffic.Claim, unsigned claim.Claim, reply client.Claim, answered time.Time) {
	node := r.agents[c.Agent].node
	id, err := claim.ParseID(reply.ID)
	status, known := statuses[reply.Status]
	if err != nil || !known {
		r.faults.add("%s answered a publish with id %q and status %q", node.Name, reply.ID, reply.Status)
		c.Settle(claim.ID{}, traffic.Unknown)
		return
	}
	c.Settle(id, status)
	var block claim.Block
	if r.timed(c) {
		block, _, _ = claim.Seal(unsigned, measuringKey) // valid: the node has just sealed it
	}
	for _, early := range r.ledger.admit(c, id, block.Size(), r.timed(c)) {
		early.feed.match([]sighting{early})
	}
	r.acknowledged(c, string(reply.Status), answered)
	if reply.Count != nil {
		r.faults.checkCount(node, c, *reply.Count)
		r.faults.addChecked(1)
	}
}

func (r *run) acknowledged(c *traffic.Claim, outcome string, answered time.Time) {
	if r.timed(c) {
		r.ledger.record(publishing+outcome, answered.Sub(r.start.Add(c.Due)))
	}
}

func requestOf(c claim.Claim) client.Request {
	request := client.Request{
		Kind: client.Kind(c.Kind.String()), Subject: c.Subject, Verdict: c.Verdict, Body: c.Body, Run: c.Run,
		Drop: c.Drop.Strings(), At: time.UnixMicro(int64(c.At)).UTC(),
	}
	for _, parent := range c.Parents {
		request.Parents = append(request.Parents, parent.String())
	}
	for _, e := range c.Evidence {
		request.Evidence = append(request.Evidence, client.Evidence{URI: e.URI, SHA256: hex.EncodeToString(e.SHA256)})
	}
	if c.Confidence != nil {
		request.Confidence = new(float64(*c.Confidence) / 10000)
	}
	return request
}
