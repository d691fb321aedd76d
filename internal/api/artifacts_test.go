package api

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/artifacts"
)

// brokenStore fails, and counts how often it is read.
type brokenStore struct{ reads atomic.Int32 }

func (*brokenStore) Put(context.Context, artifacts.Hash, []byte) error { return io.ErrClosedPipe }

func (s *brokenStore) Get(context.Context, artifacts.Hash) (io.ReadCloser, error) {
	s.reads.Add(1)
	return nil, io.ErrClosedPipe
}

func TestAnArtifactNeedsAStoreAndItsOwnHash(t *testing.T) {
	n := newTestNode(t)
	path := "/v1/artifacts/" + strings.Repeat("0", 64)
	wantProblem(t, n.post(path, "input"), 501, "")
	n.server.Artifacts = must(artifacts.At(t.TempDir(), ""))
	wantProblem(t, n.post(path, "input"), 422, "sha256")
	wantProblem(t, n.get(path), 404, "")
	wantProblem(t, n.get("/v1/artifacts/0f"), 422, "sha256")
	_, err := n.ann.PutArtifact(t.Context(), make([]byte, client.MaxArtifact+1))
	equal(t, "past the limit", client.TypeOf(err), client.ProblemTooLarge)
	kept := must(n.ann.PutArtifact(t.Context(), []byte("input")))
	equal(t, "the file", string(must(n.bob.Artifact(t.Context(), kept.SHA256))), "input")
	spent, _ := n.server.Allowances.Usage("ann")
	equal(t, "bytes spent", spent, 5)
}

func TestAStoreThatIsDownHidesNoSmallFileAndIsAskedOnce(t *testing.T) {
	n, broken, request := newTestNode(t), new(brokenStore), observe("s", "v")
	n.server.Artifacts = must(artifacts.At(t.TempDir(), ""))
	for _, size := range []int{7000, 8000, 10} {
		request.Evidence = append(request.Evidence, must(n.ann.Attach(t.Context(), "input", strings.NewReader(strings.Repeat("x", size)))))
	}
	finding := n.publish(n.ann, request).Finding
	n.server.Artifacts = broken
	impatient, bad, bytes := n.bob.With(client.RetryFor(0)), 0, 0
	for a, err := range impatient.Attachments(t.Context(), finding) {
		if bytes += len(a.Data); errors.Is(err, client.ErrBadAttachment) && client.TypeOf(err) == client.ProblemUnavailable {
			bad++
		}
	}
	equal(t, "errors, bytes and reads", [3]int{bad, bytes, int(broken.reads.Load())}, [3]int{2, 10, 1})
	_, err := impatient.Attach(t.Context(), "input", strings.NewReader(strings.Repeat("x", 7000)))
	equal(t, "attaching", client.TypeOf(err), client.ProblemUnavailable)
}
