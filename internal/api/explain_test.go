package api

import "testing"

func TestBriefExplanationKeepsItsNumbers(t *testing.T) {
	n := newTestNode(t)
	first := n.publish(n.ann, observe("s", "bad"))
	n.publish(n.bob, observe("s", "bad"))
	rival := n.publish(n.ann, observe("s", "fine"))
	n.publish(n.cat, observe("s", "fine"))
	n.publish(n.cat, observe("s", "unsure"))

	e := must(n.ann.ExplainBriefly(t.Context(), first.Finding, 1))
	if e.Count != 2 || len(e.Witnesses) != 1 || !e.More || len(e.Rivals) != 1 || e.Rivals[0].ID != rival.Finding {
		t.Errorf("got %+v", e)
	}
}
