package guest

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/pause"
	"tallowreach.example/echomem/internal/publish"
)

// A guest has at most mostLinks calls under way with one peer, or down to fewestLinks if that is busy. It keeps mostIdle links for later ones.
const mostLinks, fewestLinks, mostIdle = 256, 8, 32

// A peer is one process of a node that was ready when it was greeted.
type peer struct {
	holder
	node    identity.Node
	process uint64
	links   *semaphore.Weighted
	// givenUp counts the links for which it had no room.
	givenUp atomic.Int64
	// wrongClock is that of its last Reply.
	wrongClock atomic.Bool
	// summary is that of its records as it was greeted. told is the guest's view that it has been given since, if any.
	summary []byte
	told    atomic.Pointer[identity.View]

	mu      sync.Mutex
	idle    []*link
	dropped bool
}

// greet returns a node as a peer, if it will serve.
func (g *Guest) greet(ctx context.Context, node identity.Node) (*peer, error) {
	p := &peer{holder: newHolder(false), node: node, links: semaphore.NewWeighted(mostLinks)}
	reply, err := g.ask(ctx, p, Request{Holders: *g.holders.Load()}, Hooks{})
	if err == nil && reply.Level < Level {
		err = errors.New("it runs an earlier release")
	}
	if err != nil {
		p.hangUp()
		return nil, err
	}
	p.process, p.summary = reply.Process, reply.Summary
	return p, nil
}

// ask makes one request, once the peer has room for it.
func (g *Guest) ask(ctx context.Context, p *peer, r Request, hooks Hooks) (reply Reply, err error) {
	if !g.Registry.Heard().Admits(p.node.Enrolment) { // its links may be from before that
		return reply, identity.ErrNotAdmitted
	}
	for {
		if err := p.links.Acquire(ctx, 1); err != nil {
			return reply, err
		}
		reply, err = g.askOnALink(ctx, p, r, hooks)
		if reply.Busy && p.givenUp.Add(1) <= mostLinks-fewestLinks { // so the guest comes down to the links that the peer allows
			continue
		}
		p.links.Release(1)
		if !reply.Busy || pause.For(ctx, shortWait) != nil {
			break
		}
	}
	if err != nil {
		return reply, err
	}
	p.wrongClock.Store(reply.WrongClock)
	return reply, reply.refusal()
}

func (g *Guest) askOnALink(ctx context.Context, p *peer, r Request, hooks Hooks) (reply Reply, err error) {
	l := p.takeIdle()
	if l == nil {
		l = &link{silence: maxSilence}
		if l.conn, err = g.Dial(ctx, p.node); err != nil {
			return reply, err
		}
	}
	stop := sync.OnceValue(context.AfterFunc(ctx, l.close))
	r.Level, r.Process, r.Clock, r.GuestFor = Level, p.process, time.Now(), g.Age().Microseconds()
	reply, err = l.exchange(r)
	if err == nil && len(reply.Unsigned) > 0 {
		reply, err = l.answerWithSignatures(reply.Unsigned, hooks.Sign)
	}
	reply.Answer.Via, reply.Answer.began = p.node.Name, time.Now()
	if err == nil && reply.Answer.More {
		if hooks.streams(&reply.Answer) { // its claims are stored, so a deadline would only have them sent again
			stop()
		}
		err = l.takeRest(&reply.Answer, hooks)
	}
	if !stop() || err != nil || reply.Busy || !p.keepIdle(l) {
		l.close()
	}
	return reply, err
}

// exchange listens while it sends, since only the peer's beats tell a narrow line from a dead one.
func (l *link) exchange(message any) (reply Reply, err error) {
	frame, err := frameOf(message)
	if err != nil {
		return reply, err
	}
	var sending sync.WaitGroup
	defer sending.Wait()
	sending.Go(func() {
		if l.write(frame) != nil {
			l.close()
		}
	})
	if err = l.receive(&reply); err != nil || reply.Busy {
		l.close()
	}
	return reply, err
}

func (l *link) answerWithSignatures(claims []publish.Unsigned, sign publish.Sign) (Reply, error) {
	if sign == nil {
		return Reply{}, errors.New("it asks for signatures outside a publish")
	}
	signatures, err := sign(claims)
	if err != nil {
		return Reply{}, err
	}
	reply, err := l.exchange(signatures)
	if len(reply.Unsigned) > 0 {
		err = errors.New("it asks for signatures twice")
	}
	return reply, err
}

func (p *peer) takeIdle() *link {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.idle) > 0 {
		l := p.idle[len(p.idle)-1]
		p.idle = p.idle[:len(p.idle)-1]
		if time.Since(l.usedAt) < patience/2 {
			return l
		}
		l.close()
	}
	return nil
}

func (p *peer) keepIdle(l *link) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.dropped || len(p.idle) >= mostIdle {
		return false
	}
	l.usedAt, p.idle = time.Now(), append(p.idle, l)
	return true
}

// hangUp closes the idle links, and the others as their calls end.
func (p *peer) hangUp() {
	p.mu.Lock()
	idle := p.idle
	p.idle, p.dropped = nil, true
	p.mu.Unlock()
	for _, l := range idle {
		go l.close() // TLS waits for a frozen peer to take its last word
	}
}
