package api

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"tallowreach.example/echomem/claim/sig"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/api/limit"
	"tallowreach.example/echomem/internal/guest"
	"tallowreach.example/echomem/internal/httpserver"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/manifest"
	"tallowreach.example/echomem/internal/mesh"
	"tallowreach.example/echomem/internal/publish"
)

const batchRoute = "POST /v1/claims/batch"

// passed has the calls that a guest passes to a peer. Streams and standing are left out, so that no page rests on a peer's word.
// So is whatever describes one node's own store.
var passed = []string{
	"GET /v1/claims", "GET /v1/claims/{id}", "GET /v1/claims/{id}/block", "GET /v1/claims/{id}/explain", "GET /v1/claims/{id}/lineage",
	"GET /v1/claims/{id}/roots", "GET /v1/compare", "GET /v1/findings", "GET /v1/findings/{id}", "GET /v1/findings/{id}/evidence",
	"GET /v1/findings/{id}/explain", "GET /v1/group", "GET /v1/next", "GET /v1/similar", "POST /v1/similar",
	"POST " + PublishPath, batchRoute,
}

// awaited has the other reads of claims. The node's own store answers them, once it has what was passed.
var awaited = []string{
	"GET /v1/feed", "GET /v1/watch", "GET /v1/findings/{id}/standing", "GET /v1/findings/{id}/attestation", "GET /v1/ids", "GET /v1/blocks",
}

// passDeadline ends a passed call before its client takes this node for frozen.
const passDeadline = 30 * time.Second

// Passer is a guest's side of the API. It needs no store.
type Passer struct {
	guest   *guest.Guest
	keyring *identity.Keyring
	routes  *http.ServeMux // for its patterns alone
	limits  limits
	// allowances are those of the node's own Server too.
	allowances *limit.Allowances
	record     atomic.Pointer[func() *manifest.Record]
}

// NewPasser returns the Passer of a node that takes so many connections.
func NewPasser(g *guest.Guest, keyring *identity.Keyring, allowances *limit.Allowances, connections int) *Passer {
	p := &Passer{guest: g, keyring: keyring, allowances: allowances, routes: http.NewServeMux(), limits: newLimits(connections, runtime.GOMAXPROCS(0))}
	for _, pattern := range slices.Concat(passed, awaited) {
		p.routes.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			match := w.(*routeMatch)
			match.pattern, match.id = pattern, r.PathValue("id")
		})
	}
	return p
}

// Follow says where to read the node's manifest, before any call is passed and as each store opens.
func (p *Passer) Follow(record func() *manifest.Record) { p.record.Store(&record) }

// A routeMatch is given to the routes in place of a writer. It stays empty for a call that is neither passed nor awaited.
type routeMatch struct {
	http.ResponseWriter
	pattern, id string
}

func (m *routeMatch) passes(r *http.Request) bool {
	local := r.Header.Get(operatorHeader) != "" || r.Header.Get(client.LocalHeader) == "true"
	return !local && r.Method != http.MethodHead && slices.Contains(passed, m.pattern)
}

// Serve answers a call, or returns the request that own is to answer in its place. own is nil while the store is shut.
func (p *Passer) Serve(w http.ResponseWriter, r *http.Request, own *Server) (left *http.Request) {
	if !p.guest.Away() {
		return r
	}
	peers := mesh.Status{Roster: len(p.guest.Registry.View().Permanent())}
	if own != nil {
		peers = own.Mesh.Status()
	}
	if peers.Ready {
		p.guest.End()
	}
	// A retired node serves no agent's claims. While a restore holds the lab, every peer declines.
	mayPass := !p.guest.Registry.Heard().Left(p.guest.Node)
	if r.URL.Path == "/readyz" && r.URL.Query().Get("via") == "true" && mayPass && p.serveReadiness(newCall(w, r), peers) {
		return nil
	}
	match := &routeMatch{ResponseWriter: &recorder{header: http.Header{}, send: func(guest.Answer) error { return nil }}}
	if p.routes.ServeHTTP(match, r.WithContext(r.Context())); match.pattern == "" {
		return r
	}
	agent, err := authenticate(p.keyring, r)
	if err != nil {
		return r
	}
	setDeadlines(w, r)
	c, answered := newCall(w, r), false
	c.agent, c.keyring = agent, p.keyring
	defer httpserver.Keep(r.Context())()
	defer c.out.empty()
	if mayPass && match.passes(r) {
		answered, err = p.pass(c, match, own)
	}
	if !answered && own != nil {
		err = p.prepare(c, own)
	}
	switch {
	case err == nil && !answered:
		return c.request
	case err != nil && c.started:
		panic(http.ErrAbortHandler)
	case err != nil:
		if own != nil {
			peers = own.Mesh.Status()
		}
		c.cover(peers)
		c.refuse(refusalOf(err))
	}
	return nil
}

func (p *Passer) serveReadiness(c *call, peers mesh.Status) bool {
	if !p.guest.CanPass(c, true) {
		return false
	}
	c.cover(peers)
	c.writer.Header().Set("Cache-Control", "no-store")
	_ = c.reply(http.StatusOK, client.Health{State: client.CatchingUp, Reason: "it passes calls to a peer"}) // the caller has gone
	return true
}

// pass reports whether it has dealt with a call. If not, the call is as it came.
func (p *Passer) pass(c *call, match *routeMatch, own *Server) (bool, error) {
	read := !publishes(c.request.Method, c.request.URL.Path)
	if c.request.ContentLength > guest.MaxBody || !p.guest.CanPass(c, read) {
		return false, nil
	} else if !read {
		return p.publish(c, match.pattern == batchRoute, own != nil)
	}
	err := p.read(c, match.id)
	if err == nil || c.started || c.failed != nil || own == nil {
		return true, err
	}
	return !own.Mesh.Status().Ready && !asksStale(c.request), err
}

func publishes(method, uri string) bool {
	return method == http.MethodPost && strings.HasPrefix(uri, PublishPath)
}

func asksStale(r *http.Request) bool {
	stale, _ := strconv.ParseBool(r.URL.Query().Get(staleParameter)) // own refuses any other word
	return stale
}

// prepare waits until the node's own store may take a call that is not passed.
func (p *Passer) prepare(c *call, own *Server) (err error) {
	if !p.guest.HasPassed() {
		return nil
	}
	ctx, cancel := context.WithTimeout(c, syncWithin)
	defer cancel()
	read := !publishes(c.request.Method, c.request.URL.Path)
	switch c.peers = own.Mesh.Status(); {
	case c.peers.Ready:
		p.guest.End()
		err = p.guest.Return(ctx, own)
	case !read || asksStale(c.request):
		err = p.guest.StayHome(ctx, own)
	default: // refused here, or the node could be ready by the time that own looks
		return c.mayRead()
	}
	if errors.Is(err, context.DeadlineExceeded) {
		err = errBehind
	}
	return notPassed(err)
}

// lacksShown reports whether this node's agents may have read claims through a peer that its own store has yet to get.
func (s *server) lacksShown() bool {
	catchingUp := s.Guest.HasShown() && !s.Mesh.Status().Ready
	return catchingUp || s.lacksAny(s.Guest.Shown(), time.Now())
}

// lacksAny reports whether this node has yet to be in sync with a peer since that answered a call. No wait shows that of a dead one.
func (s *server) lacksAny(shown []guest.Showing, now time.Time) bool {
	return slices.ContainsFunc(shown, func(by guest.Showing) bool { return by.Node != s.Node && !s.Mesh.SyncedWith(by.Node, by.Moment(now)) })
}

// passedUntil returns the latest default time of a claim that this node may have passed and lacks, in microseconds.
func (s *server) passedUntil() uint64 {
	noted := min(s.Store.Manifest().Record().PassedUntil, time.Now().Add(-s.publisher.Age()).UnixMicro())
	last := max(noted, s.Guest.SignedAt())
	if last == 0 {
		return 0
	}
	if peers := s.Mesh.Status(); peers.Ready && peers.Connected == peers.Roster && peers.SyncedAt.UnixMicro() > last {
		return 0
	}
	if noted != 0 { // the manifest goes by this node's clock, and an agent's may be ahead
		noted += publish.MaxAhead.Microseconds()
	}
	return max(uint64(noted), s.Guest.PassedUntil())
}

func notPassed(err error) error {
	if err == nil {
		return nil
	} else if errors.Is(err, guest.ErrBusy) {
		return refuse(client.ProblemOverloaded, "%v", guest.ErrBusy)
	} else if overShare, ok := errors.AsType[*limit.Refusal](err); ok {
		return overShare
	}
	r := refuse(client.ProblemCatchingUp, "this node is catching up, and %v; try again", err)
	r.Reason = withoutReady(err.Error())
	return r
}

func callOf(c *call, body []byte) guest.Call {
	return guest.Call{Agent: c.agent.Enrolment(), Method: c.request.Method, URI: []byte(c.request.URL.RequestURI()), Body: body}
}

func (p *Passer) read(c *call, id string) error {
	slot := p.limits.reads.ShareOf(c.caller())
	if err := slot.Grow(1); err != nil {
		return err
	}
	defer slot.Release()
	var question []byte
	if c.request.Method == http.MethodPost {
		body, err := p.limits.openBody(c, maxQuestionBytes, 1)
		if err != nil {
			return err
		}
		defer body.release()
		if question, err = c.readAndKeep(body); err != nil {
			return err
		}
	}
	if err := c.checkBeforePassing(question); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c, passDeadline)
	defer cancel()
	c.out.Share = p.limits.replies.ShareOf(c.caller())
	answer, err := p.guest.Read(ctx, callOf(c, question), id, guest.Hooks{Pay: c.out.payFor})
	if err != nil {
		return notPassed(err)
	}
	if err := c.checkToken(); err != nil {
		return err
	}
	return c.relay(&answer)
}

// publish is pass for claims. If no peer has been given a signature, an open store can still take them.
func (p *Passer) publish(c *call, batch, open bool) (bool, error) {
	most := int64(maxClaimBytes)
	if batch {
		most = guest.MaxBody + 1
	}
	if err := p.allowances.Spend(c.caller(), 0); err != nil {
		return true, err
	}
	const copies = 3 // as it came, as drafts and as sealed
	body, err := p.limits.openBody(c, most, copies)
	if err != nil {
		return true, err
	}
	defer body.release()
	request, err := c.readAndKeep(io.LimitReader(body, guest.MaxBody+1))
	if err != nil {
		return true, err
	} else if len(request) > guest.MaxBody { // its length was not declared
		return false, nil
	}
	drafts, err := p.draftsOf(request, batch)
	if err == nil {
		err = c.checkBeforePassing(request)
	}
	if err != nil {
		return true, err
	}
	ctx, cancel := context.WithTimeout(c, passDeadline)
	defer cancel()
	call := callOf(c, request)
	call.Corrections = publish.CorrectionsFor(drafts, (*p.record.Load())().Corrections)
	call.DefaultAt = publish.LatestDefault(drafts)
	hooks := guest.Hooks{Sign: p.signerOf(c, drafts, call.Corrections)}
	if batch {
		hooks.Stream = c.relayResults
	}
	switch answer, err := p.guest.Publish(ctx, call, hooks); {
	case c.started:
		return true, err
	case err == nil:
		return true, c.relay(&answer)
	case !open || errors.Is(err, guest.ErrSigned) || guest.IsOwn(err):
		return true, notPassed(err)
	}
	return false, nil
}

// signerOf takes what it signs from the agent's allowance.
func (p *Passer) signerOf(c *call, drafts []publish.Draft, corrections []publish.Correction) publish.Sign {
	sign := publish.SignerOf(drafts, p.guest.Registry.Lab(), c.agent, corrections)
	return func(claims []publish.Unsigned) ([]sig.Signature, error) {
		signatures, err := sign(claims)
		if err != nil {
			return nil, err
		}
		size := 0
		for i, u := range claims {
			size += len(u.Payload) + len(signatures[i])
		}
		return signatures, guest.Own(p.allowances.Spend(c.caller(), size))
	}
}

// readAndKeep reads a call's body, or the start of it, and leaves that to be read again if the call is not passed after all.
func (c *call) readAndKeep(body io.Reader) ([]byte, error) {
	text, err := io.ReadAll(body)
	if err != nil {
		c.failed = err
		return nil, err
	}
	var again io.Reader = bytes.NewReader(text)
	if !c.drained {
		again = io.MultiReader(again, c.request.Body)
	}
	c.request = c.request.WithContext(c.Context)
	c.request.Body = io.NopCloser(again)
	return text, nil
}

// draftsOf reads a request as the stand-in will. A secret refuses all of a batch, since it must not reach the peer.
func (p *Passer) draftsOf(request []byte, batch bool) (drafts []publish.Draft, err error) {
	now := time.Now()
	add := func(item []byte) error {
		if len(drafts) == client.MaxBatch {
			return errLongBatch
		}
		d := draftOf(item, now)
		drafts = append(drafts, d)
		err := d.CheckSecrets(p.keyring)
		if err != nil && batch {
			return invalid("claims", "item %d: %s", len(drafts)-1, refusalOf(err).Detail)
		}
		return err
	}
	if batch {
		err = eachItem(bytes.NewReader(request), "claims", add)
	} else {
		err = add(request)
	}
	return drafts, err
}
