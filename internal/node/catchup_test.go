package node_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"runtime/debug"
	"strings"
	"sync"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/node"
	"tallowreach.example/echomem/test/lengthy"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// eventually waits for a fact, which says what is still wrong.
func eventually(t *testing.T, fact func() error) {
	t.Helper()
	for end := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if err := fact(); err == nil {
			return
		} else if time.Now().After(end) {
			t.Fatal(err)
		}
	}
}

func fill(t *testing.T, api *client.Client, claims int) {
	t.Helper()
	for first := 0; first < claims; first += 1000 {
		var batch []client.Request
		for i := range 1000 {
			batch = append(batch, observation(fmt.Sprint("filler ", first+i)))
		}
		_, err := api.PublishBatch(t.Context(), batch)
		check(t, err)
	}
}

// stall holds up the operations that match until proceed. Each step lets one through, if one waits.
func stall(fsys *disktest.FS, matches func(disktest.Op) bool) (step, proceed func()) {
	next, released := make(chan struct{}), make(chan struct{})
	fsys.SetHook(func(op disktest.Op) error {
		if matches(op) {
			select {
			case <-next:
			case <-released:
			}
		}
		return nil
	})
	return func() {
		select {
		case next <- struct{}{}:
		default:
		}
	}, sync.OnceFunc(func() { close(released) })
}

func replays(op disktest.Op) bool {
	return op.Kind == disktest.Read && strings.Contains(string(debug.Stack()), "(*Store).replay(")
}

func appendsToLog(op disktest.Op) bool {
	return op.Kind == disktest.Write && strings.Contains(string(debug.Stack()), "(*Log).Append(")
}

func showsProgress(t *testing.T, n cluster.Node) {
	t.Helper()
	reply, err := http.Get(n.API + "/metrics")
	check(t, err)
	defer func() { _ = reply.Body.Close() }()
	text, err := io.ReadAll(reply.Body)
	check(t, err)
	for line, want := range map[string]bool{"\nechomem_ready 0\n": true, "\nechomem_catch_up_done_ratio 0.": true, "\nechomem_catch_up_left_seconds 0\n": false} {
		if strings.Contains(string(text), line) != want {
			t.Errorf("%q in the metrics is not %v:\n%s", line, want, text)
		}
	}
}

func partDone(c *client.CatchUp, task client.Task) bool {
	return c != nil && c.Task == task && c.Done > 0 && c.Done < 1 && c.SecondsLeft > 0
}

func TestARefillAndARebuildSayHowFarTheyHaveGot(t *testing.T) {
	lengthy.Test(t)
	lab, ctx := newLab(t, 2), t.Context()
	dir, api := lab.NodeDir(lab.Nodes[0]), lab.Nodes[0].Client(0, client.RetryFor(0))
	run(t, node.Options{Dir: lab.NodeDir(lab.Nodes[1])})
	stop := run(t, node.Options{Dir: dir, FS: disktest.New()})
	fill(t, lab.Nodes[1].Client(0), 20_000)
	stop()

	fsys := disktest.New()
	step, proceed := stall(fsys, appendsToLog)
	defer proceed()
	stop = run(t, node.Options{Dir: dir, FS: fsys})
	eventually(t, func() error {
		health, err := api.HealthDetail(ctx)
		if !partDone(health.CatchUp, client.Refill) {
			step()
			return fmt.Errorf("during a refill: %+v, %v", health, err)
		}
		if !strings.Contains(health.Reason, "% done, about") || strings.Contains(health.Reason, "retire") {
			t.Errorf("the reason is %q", health.Reason)
		}
		return nil
	})
	showsProgress(t, lab.Nodes[0])
	proceed()
	eventually(t, func() error {
		if status, err := api.Status(ctx); err != nil || status.State != client.Ready || status.CatchUp != nil {
			return fmt.Errorf("after the refill: %+v, %v", status, err)
		}
		return nil
	})
	stop()

	check(t, disk.RemoveAll(fsys, filepath.Join(dir, node.DataDir, "index")))
	step, proceed = stall(fsys, replays)
	defer proceed()
	run(t, node.Options{Dir: dir, FS: fsys})
	eventually(t, func() error {
		_, err := api.HealthDetail(ctx)
		if p, ok := errors.AsType[*client.Problem](err); !ok || !partDone(p.CatchUp, client.Rebuild) || !strings.Contains(p.Detail, "% done, about") {
			step()
			return fmt.Errorf("during a rebuild: %w", err)
		}
		return nil
	})
	showsProgress(t, lab.Nodes[0])
}
