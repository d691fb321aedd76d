package api

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/mesh"
	"tallowreach.example/echomem/internal/store"
)

// confirmDeadline is how long a publish waits for a second copy.
const confirmDeadline = 2 * time.Second

type publishParams struct {
	Missing string `query:"missing" enum:"wait,refuse" doc:"Whether a claim with missing parents waits as pending (the default) or is refused with 409."`
}

func (p *publishParams) refusesMissing() bool { return p.Missing == "refuse" }

func (s *server) routePublishing() {
	handle(s, route{
		id: "publish", method: http.MethodPost, path: "/v1/claims",
		summary:   "Publish a claim: 201 if stored on two nodes, 202 if local or pending",
		publishes: true, takes: jsonOf[client.Request](s),
		gives: map[int]content{http.StatusCreated: jsonOf[client.Claim](s), http.StatusAccepted: jsonOf[client.Claim](s)},
	}, s.publishOne)
	handle(s, route{
		id: "publish-batch", method: http.MethodPost, path: "/v1/claims/batch",
		summary:   "Publish up to 1,000 claims, with a result for each in order",
		publishes: true, takes: jsonOf[batchRequest](s),
		gives: map[int]content{http.StatusOK: jsonOf[batchReply](s)},
	}, s.publishBatch)
}

// publication is one claim on its way from a request to a reply.
type publication struct {
	block     claim.Block
	id        claim.ID
	finding   claim.FindingID // in a batch, of all but a relay
	kind      claim.Kind
	status    client.ClaimStatus
	confirmed bool // a second node has flushed it, if the lab has one
	// held is the claim as it stood before the flush. A batch keeps only its pending ones, which inherit nothing.
	held   *store.Resolved
	single bool  // it came alone, and not in a batch
	err    error // if refused: why
}

// openClaims opens the body of a publish, unless this node or the lab can take no more claims.
func (s *server) openClaims(c *call, limit int64) (*meteredBody, error) {
	// A small claim might still fit on a full disk, but a node that cannot take its peers' claims cannot spread its own.
	if err := s.Store.Writable(); err != nil {
		return nil, err
	}
	if c.peers.Overloaded {
		return nil, refuse(http.StatusTooManyRequests, "claims are being published faster than the lab can take them")
	}
	if err := s.charge(c); err != nil {
		return nil, err
	}
	return s.openBody(c, limit)
}

// charge takes sealed claims from their agent's allowance, or refuses them all.
func (s *server) charge(c *call, batch ...*publication) error {
	bytes := 0
	for _, p := range batch {
		if p.err == nil {
			bytes += p.block.Size()
		}
	}
	return s.Allowances.spend(c.agent.Name(), bytes)
}

func (s *server) publishOne(c *call, params *publishParams) error {
	body, err := s.openClaims(c, maxClaimBytes)
	if err != nil {
		return err
	}
	defer body.release()
	request := buffers.Get().(*bytes.Buffer)
	defer recycle(request)
	if _, err := request.ReadFrom(body); err != nil {
		return err
	}
	p := (&sealer{server: s, call: c}).seal(request.Bytes(), time.Now())
	p.single = true
	if err := s.charge(c, p); err != nil {
		return err
	}
	defer s.Store.Publishing().Done() // a collection waits for this, to know whether the claim got a second copy
	if err := s.publishWithOthers(c, params, p); err != nil {
		return err
	}
	reply, err := s.replyTo(p, &c.peers)
	if err != nil {
		return err
	}
	if reply.Status == client.Stored {
		return c.reply(http.StatusCreated, &reply)
	}
	return c.reply(http.StatusAccepted, &reply)
}

// publishWithOthers publishes p together with the other single claims that come at about the same time.
func (s *server) publishWithOthers(ctx context.Context, params *publishParams, p *publication) error {
	if p.err != nil || params.refusesMissing() {
		return s.publish(ctx, params, []*publication{p})
	}
	// One caller's leaving must not cost the others their second copy.
	return s.singles.join(p, func(group []*publication) error { return s.publish(context.WithoutCancel(ctx), params, group) })
}

// publish ingests the sealed claims in order, and gives each a status or an
// error. When it returns nil, every claim with a status is flushed on this
// node, and each that is Stored on a second node too.
func (s *server) publish(ctx context.Context, params *publishParams, batch []*publication) error {
	sealed, blocks := make([]*publication, 0, len(batch)), make([]claim.Block, 0, len(batch))
	for _, p := range batch {
		if p.err == nil {
			sealed, blocks = append(sealed, p), append(blocks, p.block)
		}
	}
	if len(sealed) == 0 {
		return nil
	}
	results, err := s.Store.Ingest(blocks, store.IngestOptions{
		SignedHere: true, RefuseMissing: params.refusesMissing(),
	})
	if err != nil {
		return err
	}
	var taken []*publication
	for i, p := range sealed {
		if s.classify(p, results[i]); p.err == nil {
			taken = append(taken, p)
		}
	}
	if len(taken) == 0 {
		return nil
	}
	return s.flushAndConfirm(ctx, taken)
}

// classify records what ingesting did. It runs before the flush, so the flush covers the state that the reply reports.
func (s *server) classify(p *publication, result store.Result) {
	p.block = claim.Block{}
	if result.Status == store.Refused {
		p.err = refusalOfResult(result)
		return
	}
	// It is Local until a second node has it. A batch reads its accepted claims later, one at a time.
	if p.status = client.Local; result.Status != store.Pending && !p.single {
		return
	}
	// A pending claim's parents may have come since, perhaps later in the same batch.
	held, err := s.Store.Claim(p.id)
	switch {
	case errors.Is(err, store.ErrNotFound):
		p.err = refuse(http.StatusServiceUnavailable, "the pending pool was purged while this claim was entering it")
	case err != nil:
		p.err = err
	case held.Pending:
		p.status, p.held = client.Pending, &held
	case p.single:
		p.held = &held
	}
}

// flushAndConfirm waits for this node's disk and a second node's side by side.
func (s *server) flushAndConfirm(ctx context.Context, taken []*publication) error {
	ids := make([]claim.ID, len(taken))
	for i, p := range taken {
		ids[i] = p.id
	}
	ctx, cancel := context.WithTimeout(ctx, confirmDeadline)
	defer cancel()
	var err error
	confirmed := s.Mesh.Confirm(ctx, ids, func() { err = s.Store.Sync() })
	if err != nil {
		return err
	}
	for i, p := range taken {
		if p.confirmed = confirmed[i]; p.confirmed && p.status == client.Local {
			p.status = client.Stored
		}
	}
	return nil
}

// replyTo gives the reply for a publication. A node that is not ready leaves the count out.
func (s *server) replyTo(p *publication, peers *mesh.Status) (client.Claim, error) {
	if p.err != nil {
		return client.Claim{}, p.err
	}
	held := p.held
	if held == nil {
		accepted, err := s.Store.Claim(p.id)
		if errors.Is(err, store.ErrNotFound) { // a retry of one that was about to expire
			err = s.notHeld("at", p.id)
		}
		if err != nil {
			return client.Claim{}, err
		}
		held = &accepted
	}
	reply := claimOf(held)
	reply.Status, reply.Copies = p.status, 1
	if p.confirmed && peers.Roster > 1 {
		reply.Copies = 2
	}
	if !peers.Ready {
		reply.Count = nil
	}
	s.metrics.published[p.status].Inc()
	return reply, nil
}
