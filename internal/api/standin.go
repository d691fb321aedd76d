package api

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/guest"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/clocks"
	"tallowreach.example/echomem/internal/mesh/coverage"
	"tallowreach.example/echomem/internal/pause"
	"tallowreach.example/echomem/internal/publish"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/store"
)

// This file is a ready node's side of the calls that a guest passes. Package guest has the rules.

// syncWithin is how long a node may need to be in sync as of a moment, if it stays ready.
const syncWithin = coverage.Lifetime + time.Second

var errBehind = errors.New("it has yet to get claims that agents have written or been shown")

// A visit is what a passed call has in place of a token.
type visit struct {
	publish.Guest
	node  identity.Node
	agent claim.EnrolmentID
	via   string
	send  func(guest.Answer) error
	// received is when it began to come. clock is what the guest's clock read no later than that.
	received, clock time.Time
}

// started returns when the guest did, or a later moment. If this node's clocks have stood still, its old watermarks look as much younger as its time is behind.
func (v *visit) started() time.Time {
	behind := max(0, v.clock.Sub(v.received))
	return v.received.Add(-max(0, v.Age-behind))
}

type visitKey struct{}

// ServeGuest answers the calls that a peer passes on a connection, until either ends.
func (s *server) ServeGuest(ctx context.Context, conn net.Conn, from identity.Node) {
	share := s.limits.guests.ShareOf(from.Name)
	if share.Grow(1) != nil {
		guest.TurnAway(conn)
		return
	}
	defer share.Release()
	guest.Serve(ctx, conn, func(ctx context.Context, r *guest.Request, caller guest.Caller) guest.Reply {
		v := &visit{
			Guest: publish.Guest{Sign: caller.Sign, Age: time.Duration(r.GuestFor) * time.Microsecond},
			node:  from, via: s.Node, send: caller.Send, received: caller.Began, clock: r.Clock,
		}
		labTime := s.Mesh.Now().Add(-time.Since(caller.Began))
		reply := guest.Reply{WrongClock: r.Clock.Sub(labTime).Abs() > clocks.Tolerance}
		if err := s.host(ctx, r, v, &reply); err != nil {
			return guest.Reply{Declined: withoutReady(err.Error()), WrongClock: reply.WrongClock}
		}
		return reply
	})
}

// mayHost says why this node cannot answer for a guest.
func (s *server) mayHost(from identity.Node) error {
	peers, view := s.Mesh.Status(), s.Registry.Heard()
	switch {
	case !answers(&peers) || peers.Doubted:
		return errors.New("it is catching up too")
	case peers.Ephemeral || view.Left(s.Node) || s.Leaving():
		return errors.New("it may not stay")
	case !view.Admits(from.Enrolment) || view.Left(from.Name):
		return errors.New("the caller has left the lab")
	case time.Until(s.Mesh.Now()).Abs() > clocks.Tolerance: // it would correct default times that were never read from it
		return errors.New("its clock is wrong")
	}
	return s.Store.Writable()
}

func (s *server) host(ctx context.Context, r *guest.Request, v *visit, reply *guest.Reply) (err error) {
	if err := s.mayHost(v.node); err != nil {
		return err
	}
	switch {
	case r.Process == 0:
		err = s.admitGuest(ctx, v, r.Holders)
		reply.Process, reply.Summary = s.process, s.Registry.View().Summary()
	case r.Process != s.process:
		err = errors.New("it has restarted")
	case len(r.Records) > 0:
		_, err = s.Registry.Add(r.Records...)
	case len(r.Writes) > 0:
		err = s.Hold(ctx, r.Writes)
	case len(r.Shown) > 0:
		reply.Denied, err = s.confirm(ctx, r.Shown, v.received)
	case r.Call != nil && publishes(r.Call.Method, string(r.Call.URI)) && reply.WrongClock:
		err = errors.New("the caller's clock is wrong")
	case r.Call != nil:
		reply.Answer, err = s.standIn(ctx, r.Call, v)
	}
	return err
}

// admitGuest waits until this node holds all that a guest must show.
func (s *server) admitGuest(ctx context.Context, v *visit, holders []claim.EnrolmentID) error {
	if err := await(ctx, func() (bool, error) { return s.Mesh.MayStandIn(v.node, v.started(), len(holders) > 0), nil }); err != nil {
		return err
	}
	stays := map[claim.EnrolmentID]bool{}
	for _, n := range s.Registry.View().Permanent() {
		stays[n.Enrolment] = true
	}
	if slices.ContainsFunc(holders, func(id claim.EnrolmentID) bool { return !stays[id] }) {
		return errors.New("a node has left the lab, perhaps with the only other copy of a claim of the caller's")
	}
	return nil
}

// standIn answers a call through the same routes as any other.
func (s *server) standIn(ctx context.Context, call *guest.Call, v *visit) (answer guest.Answer, err error) {
	for _, shown := range call.Shown {
		if err := s.AwaitSync(ctx, shown.Moment(v.received)); err != nil {
			return answer, err
		}
	}
	v.agent, v.Corrections, v.PassedUntil = call.Agent, call.Corrections, call.PassedUntil
	v.LacksShown = s.lacksAny(call.Shown, v.received)
	request, err := http.NewRequestWithContext(context.WithValue(ctx, visitKey{}, v), call.Method, string(call.URI), bytes.NewReader(call.Body))
	if err != nil {
		return answer, err
	}
	w := &recorder{header: http.Header{}, send: v.send}
	if _, pattern := s.mux.Handler(request); !slices.Contains(passed, pattern) || !s.record(w, request) {
		if w.sent {
			return answer, errors.New("its reply broke off")
		}
		w = &recorder{header: w.header, send: v.send}
		newCall(w, request).refuse(refuse(client.ProblemCatchingUp, "this node is catching up, and cannot pass this call"))
	}
	if w.status >= http.StatusInternalServerError {
		err = s.mayHost(v.node) // another may do better
	}
	return w.part(), err
}

// record reports whether a reply is whole. Like the HTTP server, it survives a handler's panic.
func (s *server) record(w *recorder, r *http.Request) (whole bool) {
	defer func() {
		if cause := recover(); cause != nil && cause != any(http.ErrAbortHandler) {
			s.Log.Error("a passed call failed", "path", r.URL.Path, "cause", cause)
		}
	}()
	s.ServeHTTP(w, r)
	return true
}

// A recorder keeps one part of a reply, and sends it on when more comes. So a handler holds its shares until the line has taken its reply, as for any caller.
type recorder struct {
	header http.Header
	status int
	body   []byte
	send   func(guest.Answer) error
	sent   bool
}

func (w *recorder) Header() http.Header    { return w.header }
func (w *recorder) WriteHeader(status int) { w.status = status }
func (w *recorder) Flush()                 {}

func (w *recorder) Write(p []byte) (int, error) {
	if len(w.body) > 0 && len(w.body)+len(p) > guest.PartBytes {
		w.sent = true
		if err := w.send(w.part()); err != nil {
			return 0, err
		}
		w.body = w.body[:0]
	}
	w.body = append(w.body, p...)
	return len(p), nil
}

func (w *recorder) part() guest.Answer {
	return guest.Answer{
		Status: w.status, Connected: w.header.Get(client.ConnectedHeader), SyncedAt: w.header.Get(client.SyncedAtHeader),
		RetryAfter: w.header.Get("Retry-After"), Body: w.body,
	}
}

// await returns errBehind unless something comes to hold within syncWithin.
func await(ctx context.Context, holds func() (bool, error)) error {
	const firstPoll, longestPoll = 2 * time.Millisecond, 50 * time.Millisecond
	for until, poll := time.Now().Add(syncWithin), firstPoll; ; poll = min(2*poll, longestPoll) {
		if done, err := holds(); done || err != nil {
			return err
		} else if time.Now().After(until) {
			return errBehind
		}
		if err := pause.For(ctx, poll); err != nil {
			return err
		}
	}
}

// AwaitSync is that of a guest.Store.
func (s *server) AwaitSync(ctx context.Context, moment time.Time) error {
	return await(ctx, func() (bool, error) {
		peers := s.Mesh.Status()
		if !peers.Ready {
			return false, errBehind
		}
		return !peers.SyncedAt.Before(moment), nil
	})
}

// Hold is that of a guest.Store. It brings back no claim that is known to have expired. One that may have was judged within the minute.
func (s *server) Hold(ctx context.Context, writes []guest.Write) error {
	blocks := make([]claim.Block, len(writes))
	for i, w := range writes {
		blocks[i] = claim.Block{Payload: w.Payload, Signature: w.Signature}
	}
	horizon := func() uint64 { return max(s.Collector.LabHorizon(), s.abandoned()) }
	results, err := s.Store.Ingest(blocks, store.IngestOptions{Copy: true, Horizon: horizon, Admit: func(clock uint64) bool { return clock >= horizon() }})
	if err != nil {
		return err
	}
	var awaited []claim.ID
	for i, r := range results {
		expired := errors.Is(r.Err, store.ErrNotAdmitted) || errors.Is(r.Err, store.ErrParentExpired)
		if r.Status == store.Refused && !expired {
			return r.Err
		} else if !expired && !writes[i].MayWait {
			awaited = append(awaited, r.ID)
		}
	}
	return await(ctx, func() (bool, error) {
		held, err := s.Store.Held(awaited)
		return !slices.Contains(held, store.Pending), err
	})
}

// confirm returns the id of a count that this node does not reach, though it is in sync as of when it was asked.
func (s *server) confirm(ctx context.Context, counts []guest.Count, asked time.Time) (denied string, err error) {
	ctx, cancel := context.WithTimeout(ctx, syncWithin)
	defer cancel()
	err = await(ctx, func() (bool, error) {
		inSync := !s.Mesh.Status().SyncedAt.Before(asked)
		for ; len(counts) > 0; counts = counts[1:] {
			if reached, err := s.reaches(ctx, &counts[0]); err != nil && !errors.Is(err, query.ErrNotFound) {
				return false, err
			} else if !reached {
				return inSync, nil
			} else if ctx.Err() != nil {
				return false, ctx.Err()
			}
		}
		return true, nil
	})
	if len(counts) > 0 {
		denied = counts[0].ID
	}
	return denied, err
}

func (s *server) reaches(ctx context.Context, shown *guest.Count) (bool, error) {
	var own client.Finding
	if id, err := parseID("id", shown.ID); err == nil {
		held, err := s.Queries.Claim(id)
		c := claimOf(&held)
		return err == nil && c.Count != nil && float64(*c.Count) >= shown.Count, err
	} else if id, err := parseFindingID("id", shown.ID); err == nil {
		f, _, _, err := s.Queries.ReadFinding(ctx, id, false, false)
		if err != nil {
			return false, err
		}
		own = findingOf(f)
	}
	same := func(shown *string, own string) bool { return shown == nil || *shown == own }
	return same(shown.Subject, own.Subject) && same(shown.Verdict, own.Verdict) &&
		float64(own.Count) >= shown.Count && float64(own.OpenCount) >= shown.Open &&
		float64(own.JoinedCount) >= shown.Joined && float64(own.JoinedOpenCount) >= shown.JoinedOpen, nil
}
