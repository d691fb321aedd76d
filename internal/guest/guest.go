// Package guest lets a node that is filling its disk or rebuilding its index, a guest, pass its agents' calls to a ready
// peer, its stand-in. The stand-in answers each as it would its own agent's. The guest signs claims, and a second peer confirms counts.
//
// Invariant: whichever store answers a call, a peer's or the guest's own, holds every claim that the guest has signed in the last minute.
// Invariant: one that takes over from another is first in sync as of that one's last answer.
// A call for which either cannot be had is refused.
package guest

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/publish"
)

// attempts bounds the peers that one call is tried on, and the answers that a second may deny.
const attempts = 3

// Reasons why a call was not passed.
var (
	errNoStandIn = errors.New("no peer can answer for it")
	// ErrSigned is in the error of a publish whose claims may be stored.
	ErrSigned   = errors.New("the claims may or may not be stored")
	errNoSecond = errors.New("no second peer can confirm the counts")
	errDenied   = errors.New("a second peer has a lower count")
	errLapsed   = errors.New("a second peer is too slow to confirm the counts")
	errReplaced = errors.New("another peer has taken over")
)

// Config is what a Guest is made from.
type Config struct {
	Node     string
	Registry *identity.Registry
	// Dial opens a connection that the peer gives to Serve.
	Dial func(context.Context, identity.Node) (net.Conn, error)
	Log  *slog.Logger
}

// Store is the guest's own, once it is open.
type Store interface {
	// Hold takes writes, and returns once all are accepted that may not wait.
	Hold(context.Context, []Write) error
	// AwaitSync returns once the node is in sync as of a moment.
	AwaitSync(context.Context, time.Time) error
}

// A stage is how far a node has come from its start.
//
//	home -> passing -> returning -> home
type stage int32

const (
	// home answers its own calls, with no help from this package.
	home stage = iota
	passing
	// returning is ready, but may yet lack what its agents have written or been shown.
	returning
)

// Guest is one node's side of passed calls. It is safe for concurrent use, and does nothing until a call comes.
type Guest struct {
	Config
	at       atomic.Int32 // a stage, which changes under mu
	began    atomic.Pointer[time.Time]
	passed   atomic.Bool
	signedAt atomic.Int64
	// holders is that of a Request.
	holders atomic.Pointer[[]claim.EnrolmentID]

	mu sync.Mutex
	choice
	memory
	shown
	// defaults has the latest DefaultAt that was signed for each process.
	defaults map[uint64]uint64
	// own and ownAccepted are the guest's store, as given writes that may wait and as given those that may not.
	own, ownAccepted holder
}

// New returns a node that is no guest yet.
func New(c Config) *Guest {
	return &Guest{
		Config: c, choice: choice{heard: make(chan struct{})}, shown: shown{shownBy: map[*peer]time.Time{}},
		defaults: map[uint64]uint64{}, own: newHolder(true), ownAccepted: newHolder(true),
	}
}

func (g *Guest) stage() stage { return stage(g.at.Load()) }

// Away reports whether calls must come through this package: the node is Passing, or has yet to Return.
func (g *Guest) Away() bool { return g.stage() != home }

// Passing reports whether the node has begun to pass calls, and not ended.
func (g *Guest) Passing() bool { return g.stage() == passing }

// HasPassed reports whether any call has been passed. Until then the node's own store needs no preparing.
func (g *Guest) HasPassed() bool { return g.passed.Load() }

// SignedAt returns when a passed claim was last signed, in microseconds since 1970, or 0.
func (g *Guest) SignedAt() int64 { return g.signedAt.Load() }

// PassedUntil returns the latest DefaultAt that was signed for any peer, or 0.
func (g *Guest) PassedUntil() uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.passedUntil(0)
}

// passedUntil leaves out one process. It needs mu.
func (g *Guest) passedUntil(but uint64) (until uint64) {
	for process, at := range g.defaults {
		if process != but {
			until = max(until, at)
		}
	}
	return until
}

// Age returns how long ago the node became a guest, which it must have.
func (g *Guest) Age() time.Duration { return time.Since(*g.began.Load()) }

// StandIn names the peer that calls go to now, if any.
func (g *Guest) StandIn() string {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.peers) == 0 {
		return ""
	}
	return g.peers[0].node.Name
}

// Begin makes the node a guest. keptDisk is set if it still has all that it has acknowledged.
func (g *Guest) Begin(keptDisk bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.stage() == passing {
		return
	}
	var holders []claim.EnrolmentID
	if keptDisk {
		for _, n := range g.Registry.View().Permanent() {
			holders = append(holders, n.Enrolment)
		}
	}
	g.holders.Store(&holders)
	g.began.Store(new(time.Now()))
	g.at.Store(int32(passing))
}

// End stops the passing of calls, once the node is ready or is stopping.
func (g *Guest) End() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.at.CompareAndSwap(int32(passing), int32(returning))
	for _, p := range g.peers {
		p.hangUp()
	}
	g.peers = nil
	if g.forgetOld(); !g.HasPassed() || len(g.writes) == 0 && time.Since(g.shownAt) > remembered {
		g.comeHome()
	}
}

// comeHome needs mu.
func (g *Guest) comeHome() {
	if g.at.CompareAndSwap(int32(returning), int32(home)) {
		g.memory = memory{first: g.first + uint64(len(g.writes))}
	}
}

// Return follows End. It waits until the node's own store may answer a call. A publish too may rest on what was shown, as a resolve does.
func (g *Guest) Return(ctx context.Context, own Store) error {
	g.mu.Lock()
	shownAt := g.shownAt
	g.mu.Unlock()
	if err := g.offer(ctx, &g.ownAccepted, func(writes []Write) error { return own.Hold(ctx, writes) }); err != nil {
		return err
	}
	if err := own.AwaitSync(ctx, shownAt); err != nil {
		return err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.comeHome()
	return nil
}

// StayHome is for a publish or a stale read that cannot be passed. The node's own store must first have the writes, since a claim may have to follow them.
func (g *Guest) StayHome(ctx context.Context, own Store) error {
	return g.offer(ctx, &g.own, func(writes []Write) error {
		for i := range writes {
			writes[i].MayWait = true
		}
		return own.Hold(ctx, writes)
	})
}

// CanPass reports whether there is a stand-in for a publish or a read.
func (g *Guest) CanPass(ctx context.Context, read bool) bool {
	p := g.standIn(ctx)
	g.mu.Lock()
	defer g.mu.Unlock()
	return p != nil && (read || !p.wrongClock.Load()) && time.Since(g.overflowedAt) > remembered
}

// Read returns a stand-in's answer, once a second peer has confirmed its counts. id is the one in the call's path, if any.
func (g *Guest) Read(ctx context.Context, call Call, id string, hooks Hooks) (Answer, error) {
	denials := 0
	return g.pass(ctx, func(p *peer) (answer Answer, next retry, err error) {
		answer, err = g.call(ctx, p, call, hooks)
		if err != nil {
			return answer, onAnother, err
		}
		arrived := time.Now()
		counts, err := countsIn(answer.Body, id)
		if err != nil {
			return answer, onAnother, err
		}
		if err = g.confirm(ctx, p, counts); errors.Is(err, errDenied) { // as when a retraction has come between the two
			if denials++; denials < attempts {
				return answer, again, err
			}
			g.Log.Warn("two peers keep differing on a count", "peer", p.node.Name, "cause", err)
			return answer, onAnother, err
		} else if err != nil {
			return answer, never, err
		} else if answer.hasLapsed(time.Since(arrived)) {
			return answer, again, errLapsed
		}
		g.mu.Lock()
		defer g.mu.Unlock()
		if !g.isStandIn(p) {
			return answer, again, errReplaced
		}
		g.noteAnswer(p, &answer)
		return answer, never, nil
	})
}

// Publish returns a stand-in's answer to a call that brings claims.
func (g *Guest) Publish(ctx context.Context, call Call, hooks Hooks) (Answer, error) {
	sign := hooks.Sign
	return g.pass(ctx, func(p *peer) (Answer, retry, error) {
		var signed []*write
		hooks.Sign = func(claims []publish.Unsigned) (signatures []sig.Signature, err error) {
			if signatures, err = sign(claims); err == nil {
				signed, err = g.noteSigned(p, call.DefaultAt, claims, signatures)
			}
			return signatures, err
		}
		answer, err := g.call(ctx, p, call, hooks)
		if err == nil && !answer.More {
			err = CheckUncounted(answer.Body)
		}
		g.mu.Lock()
		if err == nil || hooks.streams(&answer) {
			g.noteAnswer(p, &answer)
		}
		if err != nil || answer.Status >= http.StatusInternalServerError {
			g.offerAgain(signed)
		}
		g.mu.Unlock()
		switch refused := answer.Status/100 == 4; {
		case err != nil && signed == nil && !hooks.streams(&answer):
			return answer, onAnother, err
		case err != nil: // a request with no time of its own would make a second claim on another
			if ctx.Err() == nil && !IsOwn(err) {
				g.drop(p, err)
			}
			err = fmt.Errorf("%w, so %w", err, ErrSigned)
		case refused:
			g.mu.Lock()
			defer g.mu.Unlock()
			for _, w := range signed {
				w.void = true
			}
		}
		return answer, never, err
	})
}

// noteSigned remembers claims before their signatures leave. So whoever takes over has even those whose reply never came.
func (g *Guest) noteSigned(p *peer, defaultAt uint64, claims []publish.Unsigned, signatures []sig.Signature) ([]*write, error) {
	writes := make([]Write, len(claims))
	for i, c := range claims {
		writes[i] = Write{Payload: c.Payload, Signature: signatures[i]}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.isStandIn(p) {
		return nil, errReplaced
	}
	if signed := g.remember(writes, &p.holder); signed != nil {
		g.signedAt.Store(time.Now().UnixMicro())
		g.defaults[p.process] = max(g.defaults[p.process], defaultAt)
		return signed, nil
	}
	return nil, Own(ErrBusy)
}

// retry says what follows a failed attempt.
type retry int

const (
	never retry = iota
	again
	onAnother
)

// pass makes attempts at a call, each on the present stand-in.
func (g *Guest) pass(ctx context.Context, attempt func(*peer) (Answer, retry, error)) (Answer, error) {
	failure := errNoStandIn
	for range attempts {
		p := g.standIn(ctx)
		if p == nil {
			break
		}
		answer, next, err := Answer{}, onAnother, g.brief(ctx, p)
		if err == nil {
			answer, next, err = attempt(p)
		}
		if err == nil {
			return answer, nil
		}
		if !IsOwn(err) {
			g.dropIfLate(ctx, p)
		}
		if failure = fmt.Errorf("its call to %s failed: %w", p.node.Name, err); next == never || IsOwn(err) || ctx.Err() != nil {
			break
		} else if next == onAnother {
			g.drop(p, err)
		}
	}
	return Answer{}, failure
}

// brief gives a peer the records and the writes that it may lack. A record may enrol the caller, or withhold a text.
func (g *Guest) brief(ctx context.Context, p *peer) (err error) {
	if told, view := p.told.Load(), g.Registry.Heard(); told != view {
		var records [][]byte
		if told != nil {
			records = view.Since(told)
		} else if records, err = view.Differing(p.summary); err != nil {
			return err
		}
		if len(records) > 0 {
			if _, err := g.ask(ctx, p, Request{Records: records}, Hooks{}); err != nil {
				return err
			}
		}
		p.told.Store(view)
	}
	return g.offer(ctx, &p.holder, func(writes []Write) error {
		_, err := g.ask(ctx, p, Request{Writes: writes}, Hooks{})
		return err
	})
}

func (g *Guest) call(ctx context.Context, p *peer, call Call, hooks Hooks) (Answer, error) {
	g.passed.Store(true)
	g.mu.Lock()
	call.Shown, call.PassedUntil = g.showings(p.process), g.passedUntil(p.process)
	g.mu.Unlock()
	reply, err := g.ask(ctx, p, Request{Call: &call}, hooks)
	if class := reply.Answer.Status / 100; err == nil && class != 2 && class != 4 && class != 5 {
		err = fmt.Errorf("it answers with the status %d", reply.Answer.Status)
	}
	return reply.Answer, err
}

// confirm has a second peer check a stand-in's counts.
func (g *Guest) confirm(ctx context.Context, standIn *peer, counts []Count) error {
	if len(counts) == 0 {
		return nil
	}
	for range attempts {
		p := g.second(ctx, standIn)
		if p == nil {
			break
		}
		switch reply, err := g.ask(ctx, p, Request{Shown: counts}, Hooks{}); {
		case err != nil && ctx.Err() != nil:
			g.dropIfLate(ctx, p)
			return Own(err)
		case err != nil:
			g.drop(p, err)
		case reply.Denied != "":
			return fmt.Errorf("%w: %s, for %.100s", errDenied, p.node.Name, reply.Denied)
		default:
			return nil
		}
	}
	return errNoSecond
}
