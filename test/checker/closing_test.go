package checker_test

import (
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
