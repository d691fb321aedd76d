package checker

import (
	"cmp"
	"slices"
	"time"

	"tallowreach.example/echomem/test/history"
)

// Under a policy, digests are seldom seen to be equal, since the horizon keeps moving. But once each node
// has said that it covers the whole lab as of a time, all hold what was acknowledged before it.

// vouch is a reply at full connected: by its end, the node held all that was acknowledged before covered.
type vouch struct{ end, covered history.Time }

// vouchGap is the time for which one of a node's replies is enough.
const vouchGap = 200 * time.Millisecond

type nodeAt struct {
	node string
	gap  history.Time
}

// learnReply keeps what the headers of some replies say.
func (m *model) learnReply(e *history.Event) {
	at := (nodeAt{e.Node, e.End / history.Time(vouchGap.Microseconds())})
	if e.Op == history.Read && e.Code/100 == 2 && !e.Final && e.Covers != nil && e.Covers.Full() && e.Covers.Via == "" {
		if first := m.replies[at]; first == nil || e.End < first.End {
			m.replies[at] = &history.Event{Op: e.Op, Node: e.Node, Start: e.Start, End: e.End, Code: e.Code, Covers: e.Covers}
		}
	}
}

// learnVouches gives each node's vouches in order, or none unless the policy needs them and every node of the lab has some.
func (m *model) learnVouches(clockError time.Duration) (byNode map[string][]vouch) {
	byNode, roster := map[string][]vouch{}, 0
	for _, e := range m.replies {
		if moment := m.syncedAt(e, clockError); moment != never {
			byNode[e.Node], roster = append(byNode[e.Node], vouch{e.End, moment}), max(roster, e.Covers.Roster)
		}
	}
	if len(m.policies) == 0 || len(byNode) < roster {
		return nil
	}
	for _, vouches := range byNode {
		slices.SortFunc(vouches, func(a, b vouch) int { return cmp.Compare(a.end, b.end) })
		for i := 1; i < len(vouches); i++ {
			vouches[i].covered = max(vouches[i].covered, vouches[i-1].covered)
		}
	}
	return byNode
}

// vouchedFor returns the time by which every node had vouched for c, if that was before it could expire.
func vouchedFor(c *claim, byNode map[string][]vouch) (by history.Time) {
	stored := slices.IndexFunc(c.acks, ack.stored)
	if stored < 0 || len(byNode) == 0 {
		return never
	}
	for _, vouches := range byNode {
		i, _ := slices.BinarySearchFunc(vouches, c.acks[stored].end+1, func(v vouch, t history.Time) int { return cmp.Compare(v.covered, t) })
		if i == len(vouches) || vouches[i].end >= c.expires {
			return never
		}
		by = max(by, vouches[i].end)
	}
	return by
}
