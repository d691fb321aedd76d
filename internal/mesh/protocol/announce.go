package protocol

import (
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/store"
)

const (
	// Each node dials meshDials random peers, so it has twice as many neighbours on average.
	meshDials     = 3
	announceEvery = 60 * time.Millisecond
	// askTimeout is how long a claim may take to come before another neighbour that announced it is asked.
	askTimeout = 300 * time.Millisecond
)

// gossip is the state of spreading claims by announcing them to a few random neighbours, which ask for what they lack.
type gossip struct {
	nextDial, announcedAt time.Time
	announcedTo           uint64
	// held and heldBefore are two generations of the short ids that need no asking for.
	held, heldBefore map[uint64]struct{}
	heldSince        time.Time
	asked            map[uint64]*asking
	retryAt          time.Time
}

type asking struct {
	at     time.Time
	others []offer
}

type offer struct {
	link     *link
	position uint64
}

func inMesh(l *link) bool { return l.purpose == wire.Mesh }

func (m *Machine) noteHeldIDs(ids ...claim.ID) {
	g := &m.gossip
	if g.held == nil || m.now.Sub(g.heldSince) > ringAge {
		g.held, g.heldBefore, g.heldSince = make(map[uint64]struct{}, len(g.held)), g.held, m.now
	}
	for _, id := range ids {
		g.held[shortID(id)] = struct{}{}
		delete(g.asked, shortID(id))
	}
}

func (m *Machine) keepGossiping() {
	g, ring := &m.gossip, &m.live.ring
	dialled := m.countLinks(func(l *link) bool { return inMesh(l) && l.dialled })
	if dialled < min(meshDials, len(m.roster.nodes)/2) && m.due(g.nextDial) {
		peer := m.roster.nodes[m.Rand.IntN(len(m.roster.nodes))]
		if peer.Name != m.Name && m.findLink(func(l *link) bool { return inMesh(l) && l.peer.Name == peer.Name }) == nil {
			m.dial(peer, wire.Mesh).next = ring.end
		}
		g.nextDial = m.after(dialHedge)
	}
	gap := reportEvery
	if g.announcedTo < ring.end {
		gap = announceEvery
	}
	if m.due(g.announcedAt.Add(gap)) {
		g.announcedAt, g.announcedTo = m.now, ring.end
		m.announce()
		m.askAgain()
	}
}

func (m *Machine) announce() {
	ring := &m.live.ring
	for _, l := range m.links {
		if !inMesh(l) || !l.open {
			continue
		}
		news := &wire.Announce{First: max(l.next, ring.since(m.now.Add(-time.Second)))}
		for l.next = news.First; l.next < ring.end; l.next++ {
			news.Shorts = append(news.Shorts, ring.at(l.next).short)
		}
		m.send(l, news)
	}
}

func (m *Machine) onAnnounce(l *link, news *wire.Announce) bool {
	g := &m.gossip
	if g.asked == nil {
		g.asked = map[uint64]*asking{}
	}
	var ask wire.Ask
	for i, short := range news.Shorts {
		_, held := g.held[short]
		if _, heldBefore := g.heldBefore[short]; held || heldBefore {
			continue
		}
		if position, a := news.First+uint64(i), g.asked[short]; a != nil {
			a.others = append(a.others, offer{l, position})
		} else {
			g.asked[short], ask.Positions = &asking{at: m.now}, append(ask.Positions, position)
		}
	}
	if len(ask.Positions) > 0 {
		m.send(l, &ask)
	}
	return true
}

func (m *Machine) askAgain() {
	asks := map[*link][]uint64{}
	for short, a := range m.gossip.asked {
		switch {
		case m.now.Sub(a.at) < askTimeout:
		case len(a.others) == 0:
			delete(m.gossip.asked, short)
		default:
			next := a.others[0]
			a.at, a.others, asks[next.link] = m.now, a.others[1:], append(asks[next.link], next.position)
		}
	}
	for l, positions := range asks {
		m.send(l, &wire.Ask{Positions: positions})
	}
}

func (m *Machine) onAsk(l *link, ask *wire.Ask) bool {
	ring := &m.live.ring
	var push wire.Push
	for size, i := 0, 0; i < len(ask.Positions) && size < liveFrameBytes; i++ {
		if position := ask.Positions[i]; position >= ring.first && position < ring.end {
			push.Blocks = append(push.Blocks, ring.at(position).block)
			size += ring.at(position).block.Size()
		}
	}
	m.send(l, &push)
	return true
}

// onAsked takes claims in whatever order the neighbours gave them. Those ahead of their parents wait in the pool.
func (m *Machine) onAsked(l *link, push *wire.Push) bool {
	m.ingest(l, push.Blocks, pushed{l.id, 0}, func(results []store.Result) {
		for _, r := range results {
			if r.Status == store.Pending {
				m.notePooled(r.ID, l)
				m.noteHeldIDs(r.ID)
			}
		}
	})
	return true
}
