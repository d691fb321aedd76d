package checker

import "tallowreach.example/echomem/test/history"

// stream is the order in which one node said that it accepted claims.
type stream struct {
	node     string
	opened   history.Time
	drained  bool
	position []int32 // by claim index, from 1; 0 if absent
}

func (k *checker) judgeFeed(v view) {
	s := k.streamOf(v.Event)
	for i, item := range v.Feed.Items {
		c := k.byID[item.ID]
		switch {
		case c == nil:
			// A publish with no known outcome can be accepted and then lost with
			// its node. If it lasts, the audit's list has it.
			continue
		case c.unfounded:
			k.fail(AncestorsFirst, v.Event, "announced %s, which has an ancestor that never existed", c.id)
			continue
		}
		// The count is from some moment after the claim was sent.
		k.judgeCount(view{k.model, &history.Event{Op: v.Op, Node: v.Node, Start: c.sent, End: item.Seen}}, c, item.Count)
		k.mu.Lock()
		again := s.position[c.index] != 0
		s.position[c.index] = int32(v.Feed.First + i + 1)
		k.timeArrival(c, v.Node, item.Seen)
		k.mu.Unlock()
		if again {
			k.fail(Interface, v.Event, "announced %s twice", c.id)
		}
	}
}

func (k *checker) streamOf(e *history.Event) *stream {
	k.mu.Lock()
	defer k.mu.Unlock()
	s := k.streams[e.Feed.Stream]
	if s == nil {
		s = &stream{node: e.Node, opened: e.Feed.Opened, position: make([]int32, len(k.claims))}
		k.streams[e.Feed.Stream] = s
	}
	s.drained = s.drained || e.Feed.Drained
	return s
}

// judgeStreams wants parents first and no gaps. A claim sent before a stream
// opened may be absent from it.
func (k *checker) judgeStreams() {
	for _, s := range k.streams {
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
}
