package api

import "testing"

func TestAListByCountGoesOnAfterATotalsDropUnlessThatHasThinnedAFinding(t *testing.T) {
	for thins, want := range map[bool]string{false: "[bug]", true: "422"} {
		withPagedNode(t, confirmed, func(n *pagedNode) {
			n.see("lone", 0)
			far := n.see("top", 0)
			if last := n.see("top", 1, 2, 3, 4); thins {
				far = last
			}
			n.see("bug", 1, 2)
			const path = "/v1/findings?sort=count&min_count=2"
			first, next := n.subjectsAt(path+"&limit=1", "")
			equal(t, "the first page", first, "[top]")
			must(n.server.Registry.Add(n.lab.Retain(withTotal)))
			n.thin(clockOf(far.ID))
			rest, _ := n.subjectsAt(path, next)
			equal(t, "the rest", rest, want)
		})
	}
}
