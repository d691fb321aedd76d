package api

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/guest"
	"tallowreach.example/echomem/internal/httpserver"
	"tallowreach.example/echomem/internal/identity"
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

// passDeadline ends a passed call before its client takes this node for frozen.
const passDeadline = 30 * time.Second

// Passer is a guest's side of the API. It needs no store.
type Passer struct {
	guest   *guest.Guest
	keyring *identity.Keyring
	routes  *http.ServeMux // for its patterns alone
	limits  limits
}

// NewPasser returns the Passer of a node that takes so many connections.
func NewPasser(g *guest.Guest, keyring *identity.Keyring, connections int) *Passer {
	p := &Passer{guest: g, keyring: keyring, routes: http.NewServeMux(), limits: newLimits(connections, runtime.GOMAXPROCS(0))}
	for _, pattern := range passed {
		p.routes.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			match := w.(*routeMatch)
			match.pattern, match.id = pattern, r.PathValue("id")
		})
	}
	return p
}

// A routeMatch is given to the routes in place of a writer. It stays empty for a call that is not passed.
type routeMatch struct {
	recorder
	pattern, id string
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
	// All nodes are held together for a restore, and a retired node serves no agent's claims.
	mayPass := !peers.Held && !p.guest.Registry.Heard().Left(p.guest.Node)
	if r.URL.Path == "/readyz" && r.URL.Query().Get("via") == "true" && mayPass && p.serveReadiness(newCall(w, r), peers) {
		return nil
	}
	match := &routeMatch{recorder: recorder{header: http.Header{}}}
	if p.routes.ServeHTTP(match, r.WithContext(r.Context())); match.pattern == "" || r.Method == http.MethodHead {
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
	if mayPass && r.Header.Get(operatorHeader) == "" && r.Header.Get(client.LocalHeader) != "true" {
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
	return s.HasShown != nil && s.HasShown() && !s.Mesh.Status().Ready
}

func notPassed(err error) error {
	if err == nil {
		return nil
	} else if errors.Is(err, guest.ErrBusy) {
		return refuse(client.ProblemOverloaded, "%v", guest.ErrBusy)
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
	answer, err := p.guest.Read(ctx, callOf(c, question), id)
	if err != nil {
		return notPassed(err)
	}
	if err := c.checkToken(); err != nil {
		return err
	}
	c.out.Share = p.limits.replies.ShareOf(c.caller())
	return c.relay(&answer)
}

// publish is pass for claims. If no peer has been given a signature, an open store can still take them.
func (p *Passer) publish(c *call, batch, open bool) (bool, error) {
	most := int64(maxClaimBytes)
	if batch {
		most = guest.MaxBody
	}
	const copies = 3 // as it came, as drafts and as sealed
	body, err := p.limits.openBody(c, most, copies)
	if err != nil {
		return true, err
	}
	defer body.release()
	request, err := c.readAndKeep(body)
	if err != nil {
		return true, err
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
	answer, err := p.guest.Publish(ctx, callOf(c, request), publish.SignerOf(drafts, p.guest.Registry.Lab(), c.agent))
	if err == nil {
		return true, c.relay(&answer)
	} else if !open || errors.Is(err, guest.ErrSigned) || errors.Is(err, guest.ErrBusy) {
		return true, notPassed(err)
	}
	return false, nil
}

// readAndKeep reads a call's whole body, and leaves it to be read again if the call is not passed after all.
func (c *call) readAndKeep(body io.Reader) ([]byte, error) {
	text, err := io.ReadAll(body)
	if err != nil {
		c.failed = err
		return nil, err
	}
	c.request = c.request.WithContext(c.Context)
	c.request.Body = io.NopCloser(bytes.NewReader(text))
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

// relay sends a stand-in's answer on. It takes no header from the peer but those of coverage, and the wait before a retry.
func (c *call) relay(answer *guest.Answer) error {
	if _, err := c.out.Write(answer.Body); err != nil {
		return err
	}
	header, mediaType := c.writer.Header(), jsonType
	for name, value := range map[string]string{
		client.ViaHeader: answer.Via, client.ConnectedHeader: answer.Connected, client.SyncedAtHeader: answer.SyncedAt,
		"Retry-After": answer.RetryAfter, "Content-Length": strconv.Itoa(len(answer.Body)),
	} {
		if value != "" && !bytes.ContainsFunc([]byte(value), func(r rune) bool { return r < ' ' }) {
			header.Set(name, value)
		}
	}
	if answer.Status >= http.StatusBadRequest {
		mediaType = problemType
	}
	answer.Body = nil
	c.start(answer.Status, mediaType)
	return c.out.sendTo(c)
}
