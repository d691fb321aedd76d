package api

import (
	"bytes"
	"net/http"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/mesh"
	"tallowreach.example/echomem/internal/pack"
	"tallowreach.example/echomem/internal/pack/packtest"
	"tallowreach.example/echomem/internal/pack/parcel"
)

// parcelOf returns one with a new claim under a dictionary of its own.
func (n *testNode) parcelOf(number, skip uint64) ([]byte, parcel.Key, pack.DictionaryID) {
	ann := n.keys["ann"]
	block, id, err := claim.Seal(claim.Claim{Kind: claim.Observe, Lab: n.server.Registry.Lab(), Enrolment: ann.Enrolment(), At: 1 + number, Subject: "s", Verdict: "v"}, ann.Key)
	if err != nil {
		n.t.Fatal(err)
	}
	d := pack.Train(packtest.Blocks(number, 50))
	frame := pack.NewPacker(d, pack.Light).Pack([]claim.Block{block})[0]
	body := parcel.Item{Bytes: frame.Bytes, Skip: skip}.AppendTo(parcel.Item{Bytes: d.Bytes(), IsDictionary: true}.AppendTo(nil))
	return parcel.End(body), parcel.KeyOf(id), d.ID()
}

func TestOnlyTheOperatorsDictionariesAreKept(t *testing.T) {
	n := newTestNode(t)
	for i, caller := range []*client.Client{n.ann, n.ann.With(client.Operator("operator"))} {
		body, _, id := n.parcelOf(uint64(i), 0)
		equal(t, "accepted", must(caller.RestoreFrames(t.Context(), body)).Accepted, 1)
		equal(t, "kept", n.store.Dictionary(id) != nil, i == 1)
	}
}

func TestAReplyToABackupNeedsFewDictionaries(t *testing.T) {
	n := newTestNode(t)
	var keys []parcel.Key
	for i := range uint64(10) {
		body, key, _ := n.parcelOf(i, 0)
		must(n.ann.With(client.Operator("operator")).RestoreFrames(t.Context(), body))
		keys = append(keys, key)
	}
	frames := 0
	err := parcel.Read(bytes.NewReader(must(n.ann.ReadFrames(t.Context(), parcel.AppendKeys(nil, keys)))), func(parcel.Item) error {
		frames++
		return nil
	})
	equal(t, "frames", must(frames, err), 8)
}

func TestNoRestoreRunsOutsideItsCallersShare(t *testing.T) {
	n := newTestNode(t)
	body, _, _ := n.parcelOf(0, 1)
	wantProblem(t, n.do(http.MethodPost, "/v1/restore/frames", bytes.NewReader(body)), http.StatusBadRequest, "")
	running := n.server.limits.restores.ShareOf("ann")
	equal(t, "the error of two", running.Grow(2), nil)
	wantProblem(t, n.do(http.MethodPost, "/v1/restore/frames", bytes.NewReader(body)), http.StatusTooManyRequests, "")
}

func FuzzRestoreFrames(f *testing.F) {
	n := newTestNode(f)
	body, _, _ := n.parcelOf(0, 0)
	f.Add(body)
	f.Add(parcel.End(parcel.Item{Bytes: pack.NewPacker(nil, pack.Light).Pack(packtest.Blocks(1, 2))[0].Bytes, Skip: 1}.AppendTo(nil)))
	f.Fuzz(func(t *testing.T, body []byte) {
		_, err := n.ann.RestoreFrames(t.Context(), body)
		if code := client.StatusCode(err); err != nil && code != http.StatusBadRequest && code != http.StatusRequestEntityTooLarge || n.store.Stats().Claims > 1 {
			t.Errorf("the node has %d claims: %v", n.store.Stats().Claims, err)
		}
	})
}

func TestAHoldShowsInHealthButStopsNoBalancer(t *testing.T) {
	n := newTestNode(t)
	n.server.Mesh = &lostMesh{status: mesh.Status{Ready: true, Held: true}}
	wantProblem(t, n.get("/v1/findings"), http.StatusServiceUnavailable, "")
	wantFields(t, n.get("/healthz"), http.StatusOK, `{"reason":"`+heldReason+`"}`)
	wantFields(t, n.get("/readyz"), http.StatusOK, `{"state":"ready"}`)
}
