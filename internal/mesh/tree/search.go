package tree

import (
	"slices"
	"time"

	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/wire"
)

const (
	// grace is how long after its next frame was due an uplink is taken to be silent.
	grace = 120 * time.Millisecond
	// dialHedge is how long one dial may go unanswered before another peer is dialled beside it.
	dialHedge = 50 * time.Millisecond
	// Passes over the lower ranks are as far apart as the search has lasted, from firstPause up to searchPause. A low
	// rank has few to try, and waits at most pausePerRank for each.
	firstPause, searchPause = 10 * time.Millisecond, time.Second
	pausePerRank            = 250 * time.Millisecond
)

// search is the state of looking for a link up.
type search struct {
	// joining lists the links that have been dialled and not yet granted.
	joining []*links.Link
	// candidates are the ranks left to dial in this pass.
	candidates                []int
	began, nextDial, nextPass time.Duration
	// rehomeAt is when to look for a better uplink, after so many looks that have found none.
	rehomeAt time.Duration
	looks    int
	// outnumberedAt is since when the covered nodes outside the tree have outnumbered those above this node, or 0.
	outnumberedAt time.Duration
	// alarmed is set while the uplink is silent.
	alarmed bool
	// The uplink's last mark came at heardAt, and promised another frame within beat.
	heardAt, beat time.Duration
	uplinkReady   bool
}

// Leads reports whether no waves are to be expected from above.
func (t *Tree) Leads() bool { return t.uplink == nil || t.search.alarmed }

// Search looks for an uplink while there is none or it is silent, and for a better one if the node is settled:
// ready, and neither late nor in a heal. Whatever is wrong with an uplink, it is kept until another has answered.
// Covered is how many nodes this one covers.
func (t *Tree) Search(settled bool, covered int) {
	s := &t.search
	before := len(s.joining)
	if s.joining = slices.DeleteFunc(s.joining, (*links.Link).Closed); len(s.joining) < before {
		s.nextDial = 0
	}
	silent := t.uplink != nil && t.links.Silent(t.uplink.link, t.links.Patience(s.beat+grace))
	if s.alarmed != silent {
		t.stopSearch()
	}
	if s.alarmed = silent; t.Leads() {
		t.dialCandidates()
	} else if t.links.Now() >= s.rehomeAt {
		if t.noteCovered(covered); settled && t.links.Now() >= t.stayUntil && len(s.joining) == 0 && t.rehome() {
			s.looks++
		}
		s.rehomeAt = t.links.Now() + t.links.Jitter(rehomeAfter<<min(s.looks/2, maxBackoff))
	}
}

func (t *Tree) heardUplink(mark links.Heard) {
	s, now := &t.search, t.links.Now()
	t.links.NoteLate(now - s.heardAt - s.beat)
	s.heardAt, s.beat, s.uplinkReady = now, mark.Next, mark.Ready
}

// dialCandidates dials one candidate after another, without waiting long for those before.
func (t *Tree) dialCandidates() {
	s := &t.search
	if t.roster.Rank == 0 {
		return
	}
	if s.nextPass == 0 {
		s.began = t.links.Now()
	}
	if len(s.candidates) == 0 && t.links.Due(s.nextPass) {
		s.candidates = t.candidates()
	}
	for len(s.candidates) > 0 && t.links.Due(s.nextDial) {
		if t.dial(s.candidates[0]) {
			s.nextDial = t.links.After(dialHedge + t.links.Late()/2)
		}
		if s.candidates = s.candidates[1:]; len(s.candidates) == 0 {
			pause := min(searchPause, pausePerRank*time.Duration(t.roster.Rank), max(firstPause, t.links.Now()-s.began))
			s.nextPass = t.links.After(t.links.Jitter(pause))
		}
	}
}

// dial tries a rank, unless it is shunned or linked already.
func (t *Tree) dial(rank int) bool {
	peer := &t.roster.Nodes[rank]
	toPeer := func(l *links.Link) bool { return l != nil && l.Peer().Name == peer.Name }
	if t.links.Shuns(peer) || toPeer(t.Uplink()) || slices.ContainsFunc(t.search.joining, toPeer) {
		return false
	}
	t.search.joining = append(t.search.joining, t.links.Dial(*peer, wire.Tree))
	return true
}

// candidates lists lower ranks, best first: the parent in the heap, random nodes on its level and on each level
// above, and last some on this node's own level, which would deepen the tree.
func (t *Tree) candidates() []int {
	ranks := []int{heapParent(t.roster.Rank)}
	sample := func(first, end int) {
		order := t.links.Rand.Perm(end - first)
		for _, i := range order[:min(len(order), fanOut)] {
			if !slices.Contains(ranks, first+i) {
				ranks = append(ranks, first+i)
			}
		}
	}
	ownLevel, _ := heapLevel(t.roster.Rank)
	for end := ownLevel; end > 0; {
		first, _ := heapLevel(end - 1)
		sample(first, end)
		end = first
	}
	sample(ownLevel, t.roster.Rank)
	return ranks
}

// Ask asks to be adopted, on a link that this node dialled. A ready node never goes beneath one that is catching up,
// which would hold back every claim whose ancestors it lacks.
func (t *Tree) Ask(l *links.Link, ready bool) {
	if ready && !l.Hello().Ready {
		t.links.Drop(l, "the peer is catching up")
	} else if !t.Leads() && !t.isBetter(l) {
		t.links.Drop(l, "it is no better than the uplink")
	} else {
		t.links.Send(l, &wire.Join{}, nil)
	}
}

// Granted makes l the uplink, and reports whether this node had asked for that.
func (t *Tree) Granted(l *links.Link) bool {
	i := slices.Index(t.search.joining, l)
	if i < 0 {
		return false
	}
	t.search.joining = slices.Delete(t.search.joining, i, i+1)
	if t.stopSearch(); t.uplink != nil {
		t.links.Drop(t.uplink.link, "another has answered")
	}
	t.links.Log.Info("took an uplink", "peer", l.Peer().Name)
	now := t.links.Now()
	t.uplink, t.changes = &neighbour{link: l, members: t.members}, t.changes+1
	t.search = search{rehomeAt: now + t.links.Jitter(rehomeAfter), heardAt: now, beat: searchPause, uplinkReady: l.Hello().Ready}
	return true
}

func (t *Tree) stopSearch() {
	for _, l := range t.search.joining {
		t.links.Drop(l, "no longer needed")
	}
	t.search.joining, t.search.candidates, t.search.nextPass = nil, nil, 0
}
