package node_test

import (
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/node"
	"tallowreach.example/echomem/test/lengthy"
)

// runAll runs a lab until all its nodes are ready. The first has a disk that a test can stall.
func runAll(t *testing.T, lab *cluster.Cluster, fsys *disktest.FS) (stops []func()) {
	stops = append(stops, run(t, node.Options{Dir: lab.NodeDir(lab.Nodes[0]), FS: fsys}))
	for _, peer := range lab.Nodes[1:] {
		stops = append(stops, run(t, node.Options{Dir: lab.NodeDir(peer)}))
	}
	for _, n := range lab.Nodes {
		awaitReady(t, n)
	}
	fill(t, lab.Nodes[0].Client(0), 20_000)
	return stops
}

// holdInRebuild starts a lab's first node with no index, and keeps it rebuilding until proceed.
func holdInRebuild(t *testing.T, lab *cluster.Cluster, fsys *disktest.FS) (proceed func()) {
	dir := lab.NodeDir(lab.Nodes[0])
	check(t, disk.RemoveAll(fsys, filepath.Join(dir, node.DataDir, "index")))
	step, proceed := stall(fsys, replays)
	run(t, node.Options{Dir: dir, FS: fsys})
	t.Cleanup(proceed)
	eventually(t, func() error {
		health, err := lab.Nodes[0].Client(0, client.RetryFor(0)).HealthDetail(t.Context())
		if p, refused := errors.AsType[*client.Problem](err); health.CatchUp != nil || refused && p.CatchUp != nil {
			return nil
		}
		step()
		return fmt.Errorf("%+v, %w", health, err)
	})
	return proceed
}

func TestAGuestThatLosesItsPeersKeepsToWhatItHasShown(t *testing.T) {
	lengthy.Test(t)
	lab, ctx, fsys := newLab(t, 3), t.Context(), disktest.New()
	stops := runAll(t, lab, fsys)
	stops[0]()
	proceed := holdInRebuild(t, lab, fsys)
	api := lab.Nodes[0].Client(0)
	hasty := api.With(client.RetryFor(0))

	seen, err := lab.Nodes[1].Client(0).Publish(ctx, observation("seen elsewhere"))
	check(t, err)
	_, err = api.Finding(ctx, seen.Finding)
	check(t, err)
	written, err := api.Publish(ctx, observation("written as a guest"))
	check(t, err)
	// With empty digests `diff` would find two such nodes equal, and with no far horizon `import` would take a forgotten file.
	if status, err := hasty.Status(ctx); client.StatusCode(err) != http.StatusServiceUnavailable {
		t.Errorf("with no store, its status is %+v, %v", status, err)
	}

	stops[1]()
	stops[2]()
	proceed()
	eventually(t, func() error {
		_, err := hasty.Status(ctx)
		return err
	})
	if held, err := api.With(client.Stale()).Claim(ctx, written.ID); err != nil {
		t.Errorf("a stale read of its agent's claim got %+v, %v", held, err)
	}
	echo := observation(seen.Subject)
	echo.Evidence = []client.Evidence{{URI: seen.Finding}}
	if taken, err := hasty.Publish(ctx, echo); client.StatusCode(err) != http.StatusServiceUnavailable {
		t.Errorf("an echo of what it has shown got %q, %v", taken.Status, err)
	}
	if status, err := api.Status(ctx); err != nil || status.RefillingSince.IsZero() {
		t.Errorf("MCP's guard would trust its store: %+v, %v", status, err)
	}
	_, err = api.Publish(ctx, observation("seen while cut off"))
	check(t, err)
}

func TestARebuildHidesNoClaimThatOnlyAStoppedPeerShares(t *testing.T) {
	lengthy.Test(t)
	lab, ctx, fsys := newLab(t, 5), t.Context(), disktest.New()
	stops, api := runAll(t, lab, fsys), lab.Nodes[0].Client(0)
	for _, stop := range stops[2:] {
		stop()
	}
	request, own := observation("on two disks"), client.Claim{}
	eventually(t, func() (err error) {
		if own, err = api.Publish(ctx, request); err == nil && own.Status != client.Stored {
			err = fmt.Errorf("it is %s", own.Status)
		}
		return err
	})
	stops[0]()
	stops[1]()
	for _, peer := range lab.Nodes[2:] {
		run(t, node.Options{Dir: lab.NodeDir(peer)})
	}
	for _, peer := range lab.Nodes[2:] {
		_, err := peer.Client(0, client.RetryFor(time.Minute)).Findings(ctx, client.FindingQuery{Limit: 1})
		check(t, err)
	}
	holdInRebuild(t, lab, fsys)
	if held, err := api.With(client.RetryFor(3*time.Second)).Claim(ctx, own.ID); client.StatusCode(err) != http.StatusServiceUnavailable {
		t.Errorf("its agent's 201 is %q, %v", held.Status, err)
	}

	run(t, node.Options{Dir: lab.NodeDir(lab.Nodes[1])})
	var via string
	_, err := api.With(client.RetryFor(time.Minute), client.OnView(func(v client.View) { via = v.Via })).Claim(ctx, own.ID)
	if err != nil || via == "" {
		t.Errorf("once the peer is back, a read got %v via %q", err, via)
	}
}
