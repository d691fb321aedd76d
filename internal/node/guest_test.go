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

func awaitReady(t *testing.T, n cluster.Node) {
	t.Helper()
	eventually(t, func() error {
		if status, err := n.Client(0, client.RetryFor(0)).Status(t.Context()); err != nil || status.State != client.Ready || status.Partial() {
			return fmt.Errorf("%+v, %w", status, err)
		}
		return nil
	})
}

func TestAgentsWorkThroughARefillAndARebuild(t *testing.T) {
	lengthy.Test(t)
	lab, ctx := newLab(t, 3), t.Context()
	guest, dir, fsys := lab.Nodes[0], lab.NodeDir(lab.Nodes[0]), disktest.New()
	stop := run(t, node.Options{Dir: dir, FS: disktest.New()})
	for _, peer := range lab.Nodes[1:] {
		run(t, node.Options{Dir: lab.NodeDir(peer)})
	}
	awaitReady(t, guest)
	stop()
	fill(t, lab.Nodes[1].Client(0), 20_000)

	for _, task := range []client.Task{client.Refill, client.Rebuild} {
		seen, err := lab.Nodes[1].Client(0).Publish(ctx, observation("bug in a "+string(task)))
		check(t, err)
		step, proceed := stall(fsys, map[client.Task]func(disktest.Op) bool{client.Refill: appendsToLog, client.Rebuild: replays}[task])
		defer proceed()
		stop = run(t, node.Options{Dir: dir, FS: fsys})
		eventually(t, func() error {
			health, err := guest.Client(0, client.RetryFor(0)).HealthDetail(ctx)
			if health.CatchUp != nil && health.CatchUp.Task == task {
				return nil
			} else if task == client.Rebuild {
				step()
			}
			return fmt.Errorf("during a %s: %+v, %w", task, health, err)
		})
		written := workAsAGuest(t, guest, seen)
		page, err := http.Get(guest.API + "/page/main.js")
		check(t, err)
		if check(t, page.Body.Close()); page.StatusCode != http.StatusOK {
			t.Errorf("during a %s the page gives %s", task, page.Status)
		}

		proceed()
		eventually(t, func() error { // no read in between may miss the write
			var via string
			held, err := guest.Client(0, client.OnView(func(v client.View) { via = v.Via })).Claim(ctx, written)
			if err != nil || held.Status != client.Accepted {
				t.Fatalf("as the node takes over, its agent's claim is %+v, %v", held, err)
			} else if via != "" {
				return errors.New("it still passes calls")
			}
			return nil
		})
		awaitReady(t, guest)
		stop()
		check(t, disk.RemoveAll(fsys, filepath.Join(dir, node.DataDir, "index")))
	}
}

// workAsAGuest does an agent's usual work with another's claim, and returns the last id that it has published.
func workAsAGuest(t *testing.T, guest cluster.Node, seen client.Claim) string {
	ctx := t.Context()
	api := guest.Client(0, client.RefuseMissing())
	relay, err := api.Publish(ctx, client.Request{Kind: client.Relay, Parents: []string{seen.ID}})
	check(t, err)
	results, err := api.PublishBatch(ctx, []client.Request{
		{Kind: client.Observe, Finding: seen.Finding},
		{Kind: client.Observe, Subject: seen.Subject, Verdict: seen.Verdict, Evidence: []client.Evidence{{URI: seen.Finding}}},
		{Kind: client.Relay, Parents: []string{fmt.Sprintf("%016x-%064x", time.Now().UnixMicro(), 1)}},
		{Kind: client.Derive, Subject: "so", Verdict: "fix it", Parents: []string{relay.ID}},
	})
	check(t, err)
	for i, want := range []int{0, http.StatusUnprocessableEntity, http.StatusConflict, 0} {
		if r := results[i]; want == 0 && (r.Error != nil || r.Count != nil) || want != 0 && (r.Error == nil || r.Error.Status != want) {
			t.Fatalf("item %d is %+v, %v; want %d", i, r.Claim, r.Error, want)
		}
	}
	for _, reader := range []*client.Client{api, api.With(client.Stale()), api.With(client.Fresh())} {
		found, err := reader.ExplainFinding(ctx, seen.Finding)
		if err != nil || found.Count != 2 || found.Via == "" || found.Via == guest.Name || found.SyncedAt == nil {
			t.Fatalf("the finding is %+v, %v", found, err)
		}
	}
	if like, err := api.Similar(ctx, client.Example{Body: seen.Subject}, 5); err != nil || like.Via == "" {
		t.Errorf("a read with a body got %+v, %v", like, err)
	}
	if status, err := api.With(client.BriefStatus()).Status(ctx); err != nil || status.State != client.CatchingUp || status.StandIn == "" || status.Agent != guest.Agents[0].Name {
		t.Errorf("its status is %+v, %v", status, err)
	}

	hasty, leak := api.With(client.RetryFor(0)), observation("leak")
	leak.Body = guest.Agents[0].Token
	if _, err := api.Publish(ctx, leak); client.StatusCode(err) != http.StatusUnprocessableEntity {
		t.Errorf("a claim with a token got %v", err)
	}
	_, asked := hasty.Similar(ctx, client.Example{Body: leak.Body}, 5)
	_, listed := hasty.Findings(ctx, client.FindingQuery{Subject: leak.Body})
	_, keyed := hasty.Publish(ctx, client.Request{Kind: client.Observe, Subject: "leak", Verdict: "v", Key: leak.Body})
	for what, err := range map[string]error{"a question": asked, "an address": listed, "a field that is only hashed": keyed} {
		if client.StatusCode(err) != http.StatusUnprocessableEntity {
			t.Errorf("%s with a token got %v", what, err)
		}
	}
	if _, err := client.New(guest.API, "no token", client.RetryFor(0)).Claim(ctx, seen.ID); err == nil {
		t.Error("a stranger's read was answered")
	}
	if _, err := hasty.Findings(ctx, client.FindingQuery{Subject: "\xff"}); err != nil && client.StatusCode(err) != http.StatusUnprocessableEntity {
		t.Errorf("a subject that is not UTF-8 got %v", err)
	}
	_, own := hasty.With(client.OwnAnswer()).Claim(ctx, seen.ID)
	_, standing := hasty.Standing(ctx, seen.Finding, client.Question{Threshold: client.Threshold{MinCount: 2}})
	_, resolve := hasty.Publish(ctx, client.Request{Kind: client.Resolve, Parents: []string{seen.ID}})
	for what, err := range map[string]error{"its own answer": own, "standing": standing, "a resolve": resolve} {
		if client.StatusCode(err) != http.StatusServiceUnavailable {
			t.Errorf("%s got %v", what, err)
		}
	}
	for path, want := range map[string]int{"/readyz": http.StatusServiceUnavailable, "/readyz?via=true": http.StatusOK} {
		reply, err := http.Get(guest.API + path)
		check(t, err)
		if check(t, reply.Body.Close()); reply.StatusCode != want {
			t.Errorf("%s gave %d", path, reply.StatusCode)
		}
	}
	return results[3].ID
}
