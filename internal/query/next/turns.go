package next

import "slices"

// An agent whose offer has lapsed may have the finding again, but not before those that wait for it: one that is stuck would never let go.

func (c *candidate) noteTurn(agent uint64) {
	c.holders = append(slices.DeleteFunc(c.holders, func(other uint64) bool { return other == agent }), agent)
	delete(c.awaitedAt, agent)
}

func (c *candidate) noteWait(agent uint64, now int64) {
	if c.awaitedAt == nil {
		c.awaitedAt = map[uint64]int64{}
	}
	c.awaitedAt[agent] = now
}

// owedToAnother reports whether an agent of this node waits for a candidate, and had its last turn before this one's, if any.
func (s *search) owedToAnother(c *candidate) (bool, error) {
	for other, at := range c.awaitedAt {
		if s.now-at > s.patience {
			delete(c.awaitedAt, other)
		} else if slices.Index(c.holders, other) < slices.Index(c.holders, s.agent) {
			if judged, err := s.backlog.judged(s.view, c, other); !judged || err != nil {
				return true, err
			}
		}
	}
	return false, nil
}
