package api

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/retention"
	"tallowreach.example/echomem/internal/tools/importer"
)

// importingNode is at feature level 4, and holds a sighting of the bug that theFix resolves.
type importingNode struct {
	*testNode
	bug client.Claim
}

var theFix = client.Request{Kind: client.Resolve, Finding: claim.FindingOf("bug", "v", "").String()}

func newImportingNode(t *testing.T) importingNode {
	n := newTestNode(t)
	return importingNode{n, n.publish(n.ann, observe("bug", "v"))}
}

// fileOf writes some requests in a file that is dated so far from now.
func (n importingNode) fileOf(dated time.Duration, requests ...client.Request) string {
	path, changed := filepath.Join(n.t.TempDir(), "lines.jsonl"), time.Now().Add(dated)
	text := strings.Join(mapped(requests, func(r client.Request) string { return toJSON(r) }), "\n")
	if err := errors.Join(os.WriteFile(path, []byte(text), 0o600), os.Chtimes(path, changed, changed)); err != nil {
		n.t.Fatal(err)
	}
	return path
}

func (n importingNode) wantOpen(when string, want int) {
	n.t.Helper()
	equal(n.t, "the open count "+when, must(n.ann.Finding(n.t.Context(), n.bug.Finding)).OpenCount, want)
}

func TestNoRefusedLineMakesAFilesResolveNew(t *testing.T) {
	n, bad := newImportingNode(t), observe("bug", "v")
	bad.Confidence = new(90.0)
	path := n.fileOf(0, append(slices.Repeat([]client.Request{bad}, 40), theFix)...)
	n.importFile(path)
	n.publish(n.ann, observe("bug", "v"))
	again := n.importFile(path)
	equal(t, "the refused and the repeated", [2]int{again.Refused, again.SkippedAs[importer.Repeated]}, [2]int{40, 1})
	n.wantOpen("of the regression", 1)
}

func TestAFileIsKnownWhateverItsDate(t *testing.T) {
	for _, dated := range []time.Duration{time.Minute, 24 * time.Hour, -24 * time.Hour} {
		n, keyed := newImportingNode(t), observe("bug", "v")
		keyed.Key = "check-17"
		fixed, back, wrong := n.fileOf(dated, theFix), n.fileOf(dated, keyed), n.fileOf(dated, retract(n.bug.ID))
		for _, path := range []string{wrong, fixed, back, fixed, wrong} {
			n.importFile(path)
		}
		n.wantOpen("of the regression", 1)
		n.publish(n.ann, theFix)
		n.importFile(back)
		n.wantOpen("after its fix", 0)
	}
}

func TestAnEqualLineOfAnotherFileIsNew(t *testing.T) {
	n := newImportingNode(t)
	for _, path := range []string{n.fileOf(-time.Hour, theFix), n.fileOf(-time.Minute, theFix)} {
		n.publish(n.ann, observe("bug", "v"))
		n.importFile(path)
		n.wantOpen("after a file that had waited", 0)
	}
}

func TestALineThatIsTakenLateKeepsItsPlace(t *testing.T) {
	n := newImportingNode(t)
	other := client.Request{Kind: client.Observe, Finding: claim.FindingOf("other", "v", "").String()}
	path := n.fileOf(0, other, observe("other", "v"), client.Request{Kind: client.Resolve, Finding: other.Finding})
	equal(t, "the refused, while the node lacks the finding", n.importFile(path).Refused, 1)
	for range 2 {
		equal(t, "the published", n.importFile(path).Published, 2)
		f := must(n.ann.Finding(t.Context(), other.Finding))
		equal(t, "the claims and the open count", [2]int{f.Claims, f.OpenCount}, [2]int{3, 0})
	}
}

func TestAFilesResolveOutlastsItsExpiredLines(t *testing.T) {
	n := newImportingNode(t)
	path := n.fileOf(0, observe("seen once", "v"), theFix)
	n.importFile(path)
	cut := retention.Cut{Policy: 1, Horizon: uint64(time.Now().UnixMicro()), Level: identity.CountingLevel}
	policy := identity.Policy{Retention: identity.Retention{Claims: 1, Step: time.Second}, Issued: 1}
	equal(t, "the collection", n.server.Collector.Collect(t.Context(), policy, cut), nil)
	n.publish(n.ann, observe("bug", "v"))
	again := n.importFile(path)
	equal(t, "the refused and the repeated", [2]int{again.Refused, again.SkippedAs[importer.Repeated]}, [2]int{1, 1})
	equal(t, "the claims", n.store.Stats().Claims, 3)
	n.wantOpen("of the regression", 1)
}
