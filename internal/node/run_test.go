package node_test

import (
	"context"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/node"
)

func newLab(t *testing.T, nodes int) *cluster.Cluster {
	t.Parallel()
	port, release, err := cluster.ReservePorts(2 * nodes)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	lab, err := cluster.Init(t.TempDir(), cluster.Plan{Nodes: nodes, Port: port})
	if err != nil {
		t.Fatal(err)
	}
	return lab
}

// run runs a node in this process until stop, or the end of the test.
func run(t *testing.T, options node.Options) (stop func()) {
	options.Log = slog.New(slog.NewTextHandler(t.Output(), nil))
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- node.Run(ctx, options) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-ended; err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(stop)
	return stop
}

func observation(subject string) client.Request {
	return client.Request{Kind: client.Observe, Subject: subject, Verdict: "true", At: time.Now()}
}

func TestAFailedFsyncIsRefusedAndTheNodeRecoversInPlace(t *testing.T) {
	lab, fsys, ctx := newLab(t, 1), disktest.New(), t.Context()
	// The disk breaks at the log's flush. If background work met it first, the store would refuse writes and rightly go on with reads.
	var doomed, broken atomic.Bool
	fsys.SetHook(func(op disktest.Op) error {
		if op.Kind == disktest.Sync && strings.HasSuffix(op.Path, ".log") && doomed.Swap(false) {
			broken.Store(true)
		}
		if broken.Load() && (op.Kind == disktest.Sync || op.Kind == disktest.Open) {
			return syscall.EIO
		}
		return nil
	})
	run(t, node.Options{Dir: lab.NodeDir(lab.Nodes[0]), FS: fsys})
	patient, hasty := lab.Nodes[0].Client(0, client.RetryFor(time.Minute)), lab.Nodes[0].Client(0, client.RetryFor(0))
	before, err := patient.Publish(ctx, observation("before"))
	if err != nil {
		t.Fatal(err)
	}

	doomed.Store(true)
	during := observation("during")
	for range 2 { // the call whose fsync fails, then one to a store that cannot reopen
		if _, err := hasty.Publish(ctx, during); client.StatusCode(err) != http.StatusServiceUnavailable {
			t.Fatalf("a publish on a broken disk gave %v", err)
		}
	}
	if _, err := hasty.Claim(ctx, before.ID); client.StatusCode(err) != http.StatusServiceUnavailable {
		t.Fatalf("a read on a broken disk gave %v", err)
	}

	broken.Store(false)
	if retried, err := patient.Publish(ctx, during); err != nil || retried.Status != client.Stored {
		t.Fatalf("the retry gave %v, %v", retried.Status, err)
	}
	if _, err := patient.Claim(ctx, before.ID); err != nil {
		t.Errorf("the earlier claim: %v", err)
	}
}

func TestAssumeReadyDoesNotOutliveAFailedStore(t *testing.T) {
	lab, fsys, ctx := newLab(t, 3), disktest.New(), t.Context()
	var failOnce atomic.Bool
	fsys.SetHook(func(op disktest.Op) error {
		if op.Kind == disktest.Sync && strings.HasSuffix(op.Path, ".log") && failOnce.Swap(false) { // and not the manifest, which is saved meanwhile
			return syscall.EIO
		}
		return nil
	})
	run(t, node.Options{Dir: lab.NodeDir(lab.Nodes[0]), FS: fsys, AssumeReady: true})
	api := lab.Nodes[0].Client(0, client.RetryFor(time.Minute))
	if state, err := api.Health(ctx); state != client.Ready {
		t.Fatalf("at first the node is %s, %v", state, err)
	}
	failOnce.Store(true)
	if _, err := api.Publish(ctx, observation("x")); err != nil {
		t.Fatal(err)
	}
	if state, err := api.Health(ctx); state != client.CatchingUp {
		t.Errorf("after reopening, the node is %s, %v", state, err)
	}
}

func TestTheAPIAnswersWhileTheStoreOpens(t *testing.T) {
	lab, fsys, ctx := newLab(t, 1), disktest.New(), t.Context()
	opening, proceed := make(chan struct{}), make(chan struct{})
	stall := sync.OnceFunc(func() { close(opening); <-proceed })
	fsys.SetHook(func(disktest.Op) error { stall(); return nil })
	run(t, node.Options{Dir: lab.NodeDir(lab.Nodes[0]), FS: fsys})

	<-opening
	_, err := lab.Nodes[0].Client(0, client.RetryFor(0)).Status(ctx)
	close(proceed)
	if client.StatusCode(err) != http.StatusServiceUnavailable || !strings.Contains(err.Error(), "opening its store") {
		t.Errorf("got %v", err)
	}
	if _, err := lab.Nodes[0].Client(0).Status(ctx); err != nil {
		t.Error(err)
	}
}

func TestAnOpenStreamDoesNotKeepANodeOrItsFolder(t *testing.T) {
	lab, ctx := newLab(t, 1), t.Context()
	dir, api := lab.NodeDir(lab.Nodes[0]), lab.Nodes[0].Client(0)
	stop := run(t, node.Options{Dir: dir})
	if _, err := api.Publish(ctx, observation("x")); err != nil {
		t.Fatal(err)
	}
	feed, err := api.Feed(ctx, "")
	if err != nil {
		t.Fatal(err)
	}
	defer feed.Close()
	stop()

	report, err := node.Verify(ctx, dir, nil, func(_, _ uint64) {})
	if err != nil || report.Claims != 1 || len(report.Problems) > 0 {
		t.Errorf("verify gave %+v, %v", report, err)
	}
}

// A key file that is copied to the wrong machine does no harm while the node runs, so nobody notices until a restart.
func TestAKeyFileThatDoesNotFitLocksOutNobodyElse(t *testing.T) {
	lab := newLab(t, 2)
	here, there := filepath.Join(lab.NodeDir(lab.Nodes[0]), node.AgentsDir), filepath.Join(lab.NodeDir(lab.Nodes[1]), node.AgentsDir)
	stray := lab.Nodes[1].Agents[0]
	if err := os.Rename(filepath.Join(there, stray.Name+".key"), filepath.Join(here, stray.Name+".key")); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(here, "empty.key"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	run(t, node.Options{Dir: lab.NodeDir(lab.Nodes[0])})
	if _, err := lab.Nodes[0].Client(0).Status(t.Context()); err != nil {
		t.Error(err)
	}
	if _, err := client.New(lab.Nodes[0].API, stray.Token).Status(t.Context()); client.StatusCode(err) != http.StatusUnauthorized {
		t.Errorf("the other node's agent got %v", err)
	}
}

func TestLostRecordsCanBeCopiedFromAnotherNode(t *testing.T) {
	lab := newLab(t, 2)
	dir := lab.NodeDir(lab.Nodes[0])
	if err := os.RemoveAll(filepath.Join(dir, node.RecordsDir)); err != nil {
		t.Fatal(err)
	}
	if err := node.Run(t.Context(), node.Options{Dir: dir}); err == nil || !strings.Contains(err.Error(), "from any other node") {
		t.Fatalf("without records, the node gave %v", err)
	}
	if err := os.CopyFS(filepath.Join(dir, node.RecordsDir), os.DirFS(filepath.Join(lab.NodeDir(lab.Nodes[1]), node.RecordsDir))); err != nil {
		t.Fatal(err)
	}
	run(t, node.Options{Dir: dir})
	if status, err := lab.Nodes[0].Client(0).Status(t.Context()); err != nil || status.Roster != 2 {
		t.Errorf("got a roster of %d, %v", status.Roster, err)
	}
}
