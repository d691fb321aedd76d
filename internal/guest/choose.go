package guest

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"tallowreach.example/echomem/internal/identity"
)

// Level is the feature level from which a release can stand in for this one, or pass calls to it. The lab need not have reached it.
const Level = 6

const (
	// A search greets so many nodes, drawn at random. Those that answer first are near and have time, so they are used first.
	greeted = 6
	// searchEvery is the least time between searches, unless a peer has just been lost.
	searchEvery = time.Second
	// A call waits longWait for the first search, or for the one after a loss. It waits shortWait where the last found nobody.
	longWait, shortWait = 2 * time.Second, 100 * time.Millisecond
)

// choice is the peers that a guest can use. Guest.mu guards it.
type choice struct {
	// peers has the stand-in first.
	peers []*peer
	// greeting counts the greetings under way, and heard is closed and replaced as each ends.
	greeting int
	heard    chan struct{}
	// nextSearch is when another may begin, and waitUntil how long calls wait for this one.
	nextSearch, waitUntil time.Time
}

// candidates returns the other permanent nodes that could stand in. It takes two, since one checks the other.
func (g *Guest) candidates() []identity.Node {
	nodes := slices.DeleteFunc(slices.Clone(g.Registry.View().Permanent()), func(n identity.Node) bool {
		return n.Name == g.Node || n.Level < Level || n.Retired
	})
	if len(nodes) < 2 {
		return nil
	}
	return nodes
}

func (g *Guest) standIn(ctx context.Context) *peer {
	return g.choose(ctx, func(*peer) bool { return true })
}

// second returns a peer to check a stand-in. It is on another host, unless the lab has no other.
func (g *Guest) second(ctx context.Context, standIn *peer) *peer {
	return g.choose(ctx, func(p *peer) bool {
		elsewhere := func(n identity.Node) bool { return n.Host != standIn.node.Host }
		return p.node.Name != standIn.node.Name && (elsewhere(p.node) || !slices.ContainsFunc(g.candidates(), elsewhere))
	})
}

// choose returns the first peer that fits, or nil if a search finds none in time.
func (g *Guest) choose(ctx context.Context, fits func(*peer) bool) *peer {
	g.mu.Lock()
	defer g.mu.Unlock()
	for g.stage() == passing && ctx.Err() == nil {
		if i := slices.IndexFunc(g.peers, fits); i >= 0 {
			return g.peers[i]
		}
		g.search()
		heard, wait := g.heard, time.Until(g.waitUntil)
		if g.greeting == 0 || wait <= 0 {
			break
		}
		g.mu.Unlock()
		select {
		case <-heard:
		case <-time.After(wait):
		case <-ctx.Done():
		}
		g.mu.Lock()
	}
	return nil
}

// search begins one, if that is due. It needs mu.
func (g *Guest) search() {
	now, wait := time.Now(), shortWait
	if g.nextSearch.IsZero() {
		wait = longWait
	} else if g.greeting > 0 || now.Before(g.nextSearch) {
		return
	}
	g.nextSearch, g.waitUntil = now.Add(searchEvery), now.Add(wait)
	nodes := slices.DeleteFunc(g.candidates(), func(n identity.Node) bool { return g.knows(n.Name) })
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	for _, node := range nodes[:min(len(nodes), greeted)] {
		g.greeting++
		go g.meet(node)
	}
}

func (g *Guest) knows(name string) bool {
	return slices.ContainsFunc(g.peers, func(p *peer) bool { return p.node.Name == name })
}

func (g *Guest) meet(node identity.Node) {
	ctx, cancel := context.WithTimeout(context.Background(), maxSilence)
	defer cancel()
	p, err := g.greet(ctx, node)
	g.mu.Lock()
	defer g.mu.Unlock()
	if err == nil && g.stage() == passing && !g.knows(node.Name) {
		g.peers = append(g.peers, p)
	} else if err == nil {
		p.hangUp()
	}
	close(g.heard)
	g.greeting, g.heard = g.greeting-1, make(chan struct{})
}

// drop stops using a peer until a search finds it again.
func (g *Guest) drop(p *peer, cause error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if i := slices.Index(g.peers, p); i >= 0 {
		g.peers, g.nextSearch = slices.Delete(g.peers, i, i+1), time.Time{}
		g.Log.Info("no longer passing calls to a peer", "peer", p.node.Name, "cause", cause)
		p.hangUp()
	}
}

// dropIfLate drops a peer that has missed a call's deadline. Its beats go on while its disk hangs.
func (g *Guest) dropIfLate(ctx context.Context, p *peer) {
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		g.drop(p, ctx.Err())
	}
}

// isStandIn needs mu.
func (g *Guest) isStandIn(p *peer) bool { return len(g.peers) > 0 && g.peers[0] == p }
