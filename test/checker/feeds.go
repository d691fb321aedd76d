package checker

import (
	"sync"

	"tallowreach.example/echomem/test/history"
)

// stream is the order in which one node said that it accepted claims.
type stream struct {
	node   string
	opened history.Time

	mu        sync.Mutex // guards the rest
	drained   bool
	position  []int32        // by claim index, from 1; 0 if absent
	seen      []history.Time // by claim index: the earliest event so far
	repeats   []repeat
	announced map[*claim]int // how many of them each has
}

func (k *checker) judgeFeed(e *history.Event) {
	s := k.streamOf(e)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.drained = s.drained || e.Feed.Drained
	var arrivals []arrival
	moment := view{model: k.model, Event: &history.Event{Op: e.Op, Node: e.Node}}
	for i, item := range e.Feed.Items {
		c := k.byShortID[item.ID]
		switch {
		case c == nil:
			// A publish with no known outcome can be accepted and then lost with
			// its node. If it lasts, the audit's list has it.
			continue
		case c.unfounded:
			k.fail(AncestorsFirst, e, "announced %s, which has an ancestor that never existed", c.id)
			continue
		}
		// The count is from some moment after the claim was sent.
		moment.Start, moment.End = c.sent, item.Seen
		k.judgeCount(moment, c, item.Count)
		switch {
		case s.position[c.index] != 0:
			// Stretches are judged in any order, so the repeat is whichever event is later.
			s.repeats = append(s.repeats, repeat{c, max(s.seen[c.index], item.Seen)})
			s.seen[c.index] = min(s.seen[c.index], item.Seen)
			s.position[c.index] = min(s.position[c.index], int32(e.Feed.First+i+1))
			continue
		case c.sent <= s.opened && c.expires <= item.Seen && (c.mayComeBack() || k.keptAgain(c, item.Seen)):
			continue // its first event can have come before the stream opened
		}
		s.position[c.index], s.seen[c.index] = int32(e.Feed.First+i+1), item.Seen
		arrivals = append(arrivals, arrival{c, item.Seen})
	}
	k.timeArrivals(e.Node, arrivals)
}

func (k *checker) streamOf(e *history.Event) *stream {
	k.mu.Lock()
	defer k.mu.Unlock()
	s := k.streams[e.Feed.Stream]
	if s == nil {
		s = &stream{node: e.Node, opened: e.Feed.Opened, position: make([]int32, len(k.claims)), seen: make([]history.Time, len(k.claims))}
		k.streams[e.Feed.Stream] = s
	}
	return s
}

// judgeStreams wants parents first and no gaps. A claim sent before a stream
// opened may be absent from it.
func (k *checker) judgeStreams() {
	var judges sync.WaitGroup
	for _, s := range k.streams {
		judges.Go(func() { k.judgeStream(s) })
	}
	judges.Wait()
}

func (k *checker) judgeStream(s *stream) {
	s.announced = map[*claim]int{}
	for _, r := range s.repeats {
		s.announced[r.claim]++
		k.judgeRepeat(s, r)
	}
	for _, c := range k.claims {
		at := s.position[c.index]
		if at == 0 {
			if s.drained && c.held() && c.sent > s.opened {
				k.fail(Interface, nil, "the feed of %s never announced %s", s.node, c.id)
			}
			continue
		}
		for _, parent := range c.parents {
			if before := s.position[parent.index]; before > at || before == 0 && parent.sent > s.opened {
				k.fail(AncestorsFirst, nil, "the feed of %s announced %s before its parent %s", s.node, c.id, parent.id)
			}
		}
	}
}
