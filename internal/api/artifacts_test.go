package api

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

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

func TestAStoreThatIsDownHidesNoSmallFile(t *testing.T) {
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
	equal(t, "errors, bytes and reads", [3]int{bad, bytes, int(broken.reads.Load())}, [3]int{2, 10, 2})
	_, err := impatient.Attach(t.Context(), "input", strings.NewReader(strings.Repeat("x", 7000)))
	equal(t, "attaching", client.TypeOf(err), client.ProblemUnavailable)
}

// patchyStore refuses the files of one size, and breaks off those of another.
type patchyStore struct {
	artifacts.Store
	refusals atomic.Int32
}

const refusedSize, brokenSize = 7000, 8000

func (s *patchyStore) Get(ctx context.Context, hash artifacts.Hash) (io.ReadCloser, error) {
	file := must(s.Store.Get(ctx, hash))
	defer func() { _ = file.Close() }()
	data := string(must(io.ReadAll(file)))
	switch len(data) {
	case refusedSize:
		s.refusals.Add(1)
		return nil, io.ErrClosedPipe
	case brokenSize:
		return io.NopCloser(io.MultiReader(strings.NewReader(data[:100]), iotest.ErrReader(io.ErrUnexpectedEOF))), nil
	}
	return io.NopCloser(strings.NewReader(data)), nil
}

func TestAFileThatTheStoreFailsToGiveCostsNoOther(t *testing.T) {
	n, request := newTestNode(t), observe("s", "v")
	patchy := &patchyStore{Store: must(artifacts.At(t.TempDir(), ""))}
	n.server.Artifacts = patchy
	for i, size := range []int{brokenSize, refusedSize, 9000, refusedSize, 10} {
		request.Evidence = append(request.Evidence, must(n.ann.Attach(t.Context(), "input", strings.NewReader(strings.Repeat("abcde"[i:i+1], size)))))
	}
	bad, bytes := 0, 0
	for a, err := range n.bob.With(client.RetryFor(1500*time.Millisecond)).Attachments(t.Context(), n.publish(n.ann, request).ID) {
		if bytes += len(a.Data); errors.Is(err, client.ErrBadAttachment) {
			bad++
		}
	}
	equal(t, "errors and bytes", [2]int{bad, bytes}, [2]int{3, 9010})
	equal(t, "attempts, once the time for retries was spent", patchy.refusals.Load(), 2)
}
