package checker_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

// Ann and Bob observe before Cy resolves. A span shows in a history as its first date, so one from 0 excuses nothing.
func TestAResolveClosesNoDateThatItsBlockDoesNotList(t *testing.T) {
	steps := []step{observe("ann", "s", ""), observe("bob", "s", ""), {"cy", httpapi.Resolve, "", "", []int{1}}}
	for name, c := range map[string]struct {
		seen     []history.Time
		mayClose bool
	}{
		"both dates":    {[]history.Time{1, 2}, true},
		"one date":      {[]history.Time{1}, false},
		"a span from 0": {[]history.Time{0, 1}, false},
	} {
		block := history.Block{ID: id(3), Hash: strings.Split(id(3), "-")[1], Version: 8, Seen: c.seen, NamedFrom: 3}
		records := []history.Event{{Op: history.AllBlocks, Node: "n", Code: 200, Final: true, Blocks: []history.Block{block}}}
		allowed := allowedBy(t, steps, records, "open count", func(f *httpapi.Finding, n int) {
			f.Count, f.OpenCount, f.ResolvedAt, f.ResolvedBy = 2, &n, history.Time(3).String(), "cy"
		})
		if slices.Contains(allowed, 0) != c.mayClose {
			t.Errorf("with %s, the checker allows the open counts %v", name, allowed)
		}
	}
}

// Cy resolves "s" while it has no run. Ann then brings a run's time into it by a conclusion, which she retracts, and Bob reports that run.
func TestAResolveClosesTheRunsThatItListsForItsGroup(t *testing.T) {
	resolve, inGroup, outside := step{"cy", httpapi.Resolve, "", "", []int{3}}, observe("ann", "t", "log"), observe("ann", "u", "log")
	plain, concluded := []step{inGroup, resolve}, []step{outside, outside, derive("ann", "t", 5), resolve}
	datedLater := []step{resolve, inGroup}
	for name, c := range map[string]struct {
		held             []step // from the fourth step on
		root             int
		seen             []history.Time
		joined, oldBuild bool
		open             []int // none, if the block lists what it may not
	}{
		"a run":                     {plain, 4, []history.Time{3, 4}, true, false, []int{0}},
		"an unlisted run":           {plain, 4, []history.Time{3}, true, false, []int{1}},
		"a run with no join":        {plain, 4, []history.Time{3, 4}, false, false, nil},
		"a conclusion's run":        {concluded, 5, []history.Time{3, 4, 6}, true, false, []int{0}},
		"a conclusion with no join": {concluded, 5, []history.Time{3, 4, 6}, false, false, nil},
		"a run outside the group":   {[]step{outside, observe("ann", "t", "job"), resolve}, 4, []history.Time{3, 4, 5}, true, false, nil},
		"a later run of older code": {datedLater, 5, []history.Time{3, 5}, true, true, []int{0}},
		"older code with no join":   {datedLater, 5, []history.Time{3, 5}, false, true, nil},
		"a later run with no build": {datedLater, 5, []history.Time{3, 5}, true, false, nil},
	} {
		steps := append([]step{observe("dee", "t", ""), observe("eve", "t", ""), observe("cy", "s", "")}, c.held...)
		signed, resolved := len(steps), 1+slices.IndexFunc(steps, func(s step) bool { return s.kind == httpapi.Resolve })
		steps = append(steps, derive("ann", "s", c.root), retract("ann", signed+1), observe("bob", "s", "log"))
		block := history.Block{ID: id(resolved), Hash: strings.Split(id(resolved), "-")[1], Version: 8, Seen: c.seen, NamedFrom: history.Time(signed + 1)}
		h := historyOf(steps, []history.Event{{Op: history.AllBlocks, Node: "n", Code: 200, Final: true, Blocks: []history.Block{block}}})
		for _, link := range []*history.Event{h["1"], h["2"]} {
			link.Request.SameAs, link.Request.Verdict = "s", ""
		}
		if c.joined { // a link needs two nodes
			h["2"].Node = "m"
		}
		if c.oldBuild {
			h[fmt.Sprint(c.root)].Request.BuiltAt = history.Time(1).String()
		}
		reply := h[fmt.Sprint(resolved)]
		reply.End, reply.Code, reply.Claims = history.Time(signed), 201, []httpapi.Claim{{ID: id(resolved), Status: httpapi.Stored}}
		allowed := allowedIn(t, h, "open count", func(f *httpapi.Finding, n int) {
			f.Count, f.OpenCount, f.ResolvedAt, f.ResolvedBy = 3, &n, history.Time(resolved).String(), "cy"
		})
		if !slices.Equal(allowed, c.open) {
			t.Errorf("with %s, the checker allows the open counts %v, want %v", name, allowed, c.open)
		}
	}
}
