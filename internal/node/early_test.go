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

func TestANodeTakesPublishesWhileItRebuilds(t *testing.T) {
	lab, fsys, ctx := newLab(t, 2), disktest.New(), t.Context()
	must := func(err error) {
		if t.Helper(); err != nil {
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

	stalled := make(chan struct{})
	proceed := sync.OnceFunc(func() { close(stalled) })
	fsys.SetHook(func(op disktest.Op) error {
		if op.Kind == disktest.Read && strings.Contains(string(debug.Stack()), "(*Store).replay(") {
			<-stalled
		}
		return nil
	})
	run(t, node.Options{Dir: dir, FS: fsys})
	defer proceed()
	var ids []string
	for _, request := range []client.Request{observation("new"), {Kind: client.Relay, Parents: []string{old.ID}}} {
		reply, err := api.Publish(ctx, request)
		must(err)
		if ids = append(ids, reply.ID); reply.Status != client.Pending || reply.Copies != 1 || reply.Count != nil {
			t.Errorf("during the replay a publish got %+v", reply)
		}
	}
	if _, err := lab.Nodes[0].Client(0, client.RetryFor(0)).Claim(ctx, old.ID); client.StatusCode(err) != http.StatusServiceUnavailable {
		t.Errorf("during the replay a read got %v", err)
	}
	proceed()
	for _, n := range lab.Nodes {
		for _, id := range ids {
			for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
				held, err := n.Client(0).Claim(ctx, id)
				if err == nil && held.Count != nil && *held.Count == 1 {
					break
				} else if time.Now().After(deadline) {
					t.Fatalf("%s gives %+v, %v", n.Name, held, err)
				}
			}
		}
	}
}
