package node_test

import (
	"net/http"
	"path/filepath"
	"runtime/debug"
	"strings"
	"sync"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/node"
)

// Half an index cannot tell an echo, nor which claims a retraction must follow.
func TestANodeSignsNothingWhileItRebuilds(t *testing.T) {
	lab, fsys, ctx := newLab(t, 2), disktest.New(), t.Context()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, api := lab.NodeDir(lab.Nodes[0]), lab.Nodes[0].Client(0)
	run(t, node.Options{Dir: lab.NodeDir(lab.Nodes[1])})
	stop := run(t, node.Options{Dir: dir, FS: fsys})
	old, err := api.Publish(ctx, observation("old"))
	must(err)
	stop()
	must(disk.RemoveAll(fsys, filepath.Join(dir, node.DataDir, "index")))

	replaying, stalled := make(chan struct{}), make(chan struct{})
	began := sync.OnceFunc(func() { close(replaying) })
	proceed := sync.OnceFunc(func() { close(stalled) })
	fsys.SetHook(func(op disktest.Op) error {
		if op.Kind == disktest.Read && strings.Contains(string(debug.Stack()), "(*Store).replay(") {
			began()
			<-stalled
		}
		return nil
	})
	run(t, node.Options{Dir: dir, FS: fsys})
	defer proceed()
	echo := observation("old")
	echo.Evidence = []client.Evidence{{URI: old.Finding}}
	<-replaying
	hasty := lab.Nodes[0].Client(0, client.RetryFor(0), client.HTTPClient(&http.Client{Transport: new(http.Transport)})) // with no connection to the last run
	for start := time.Now(); time.Since(start) < 3*time.Second; {                                                        // however long the replay lasts
		if reply, err := hasty.Publish(ctx, echo); client.StatusCode(err) != http.StatusServiceUnavailable {
			t.Fatalf("during the replay an echo got %+v, %v", reply, err)
		}
	}
	if _, err := hasty.Claim(ctx, old.ID); client.StatusCode(err) != http.StatusServiceUnavailable {
		t.Errorf("during the replay a read got %v", err)
	}
	proceed()
	if _, err := api.Publish(ctx, echo); client.StatusCode(err) != http.StatusUnprocessableEntity {
		t.Errorf("after the replay an echo got %v", err)
	}
}
