//go:build linux

package cluster_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/node"
)

func TestANewcomerJoinsNodesThatNeverHeardOfIt(t *testing.T) {
	r := startLab(t, 3)
	r.observe(r.Nodes[0].Client(0))
	r.stop(r.Nodes[1], r.Nodes[2])
	newcomer := r.enrol(r.Nodes[0], "rack4", false, "fuzz-4", "triage-4")
	if got := r.roster(r.Nodes[0]); got != "n0000 n0001 n0002" {
		t.Errorf("before the newcomer has run, the roster is %s", got)
	}
	r.stop(r.Nodes[0])

	r.start(r.Nodes[1], r.Nodes[2], newcomer)
	r.waitReady(newcomer)
	if got := r.count(newcomer); got != 1 {
		t.Errorf("the newcomer was ready with count %d", got)
	}
	r.observe(newcomer.Client(0))
	for _, n := range r.Nodes[1:] {
		becomes(t, "n0000 n0001 n0002 rack4", func() string { return r.roster(n) })
		becomes(t, 2, func() int { return r.count(n) })
	}
}

func TestAWipedFounderRemembersTheLabAndItsRevocations(t *testing.T) {
	r := startLab(t, 1)
	founder := r.Nodes[0]
	newcomer := r.enrol(founder, "rack2", false, "fuzz-2", "triage-2")
	r.start(newcomer)
	becomes(t, "n0000 rack2", func() string { return r.roster(founder) })
	r.observe(founder.Client(0))
	r.observe(newcomer.Client(0))
	if change := must(r.admin(founder).RevokeAgent(t.Context(), "n0000-a0")); change.Status != client.Stored {
		t.Errorf("the revocation is %s", change.Status)
	}
	r.stop(founder, newcomer)
	if err := os.RemoveAll(filepath.Join(r.NodeDir(founder), node.DataDir)); err != nil {
		t.Fatal(err)
	}

	r.start(founder)
	if status := must(founder.Client(1).Status(t.Context())); status.State != client.CatchingUp || status.Roster != 2 {
		t.Errorf("alone, the founder is %s in a roster of %d", status.State, status.Roster)
	}
	if got := r.statusCode(founder.Client(0)); got != http.StatusForbidden {
		t.Errorf("the revoked token gets %d", got)
	}
	r.start(newcomer)
	r.waitReady(founder)
	if got := r.count(founder); got != 1 {
		t.Errorf("count %d, want 1", got)
	}
}

func TestAMovedOrRekeyedAgentStaysOneOrigin(t *testing.T) {
	r := startLab(t, 2)
	const name = "n0000-a0"
	holder := r.Nodes[0].Client(0)
	r.observe(holder)
	for range 2 { // a move, then a new key in the same place
		home := r.Nodes[1]
		change := must(r.admin(r.Nodes[0]).EnrolAgent(t.Context(), name, home.Name, filepath.Join(r.NodeDir(home), node.AgentsDir), true))
		becomes(t, http.StatusUnauthorized, func() int { return r.statusCode(holder) })
		holder = client.New(home.API, change.Agent.Token)
		r.observe(holder)
	}
	for _, n := range r.Nodes {
		becomes(t, 3, func() uint64 { return must(n.Client(1).Status(t.Context())).Claims })
		if got := r.count(n); got != 1 {
			t.Errorf("%s counts %d origins", n.Name, got)
		}
	}
	must(r.admin(r.Nodes[0]).RevokeAgent(t.Context(), name))
	if got := r.count(r.Nodes[0]); got != 0 {
		t.Errorf("count %d once every enrolment is revoked", got)
	}
}

func TestARevokedNodeIsShutOutAndItsAgentsUncounted(t *testing.T) {
	r := startLab(t, 3)
	outcast := r.Nodes[2]
	r.observe(outcast.Client(0))
	r.observe(r.Nodes[0].Client(0))
	r.stop(outcast) // so that it can learn of its revocation only as it dials
	must(r.admin(r.Nodes[0]).RevokeNode(t.Context(), outcast.Name))
	for _, n := range r.Nodes[:2] {
		becomes(t, "n0000 n0001", func() string { return r.roster(n) })
		becomes(t, 1, func() int { return r.count(n) })
	}
	r.observe(r.Nodes[1].Client(0))

	r.start(outcast)
	becomes(t, http.StatusForbidden, func() int { return r.statusCode(outcast.Client(1)) })
	r.stop(r.Nodes...)
	r.start(outcast)
	_, err := outcast.Client(1).Publish(t.Context(), client.Request{Kind: client.Observe, Subject: "late", Verdict: "true"})
	if client.StatusCode(err) != http.StatusForbidden {
		t.Errorf("restarted alone, the revoked node answered a publish with %v", err)
	}
}

func TestRetiringTheDeadLetsTheRestStartCold(t *testing.T) {
	r := startLab(t, 3)
	survivor := r.Nodes[0]
	r.observe(r.Nodes[2].Client(0))
	becomes(t, 1, func() int { return r.count(survivor) })
	r.stop(r.Nodes...)

	r.start(survivor)
	for _, dead := range r.Nodes[1:] {
		if state := must(survivor.Client(1).Health(t.Context())); state != client.CatchingUp {
			t.Fatalf("a minority is %s", state)
		}
		must(r.admin(survivor).Retire(t.Context(), dead.Name))
	}
	r.waitReady(survivor)
	if got := r.count(survivor); got != 1 {
		t.Errorf("count %d: a retired node's observation must still count", got)
	}
}

func TestARetiredNodeHandsOverWhatItAloneHolds(t *testing.T) {
	r := startLab(t, 3)
	leaver := r.Nodes[2]
	r.stop(r.Nodes[0], r.Nodes[1])
	must(leaver.Client(0).Publish(t.Context(), client.Request{Kind: client.Observe, Subject: "overflow", Verdict: "exploitable", At: time.Now()}))
	r.stop(leaver)
	r.start(r.Nodes[0], r.Nodes[1])
	must(r.admin(r.Nodes[0]).Retire(t.Context(), leaver.Name))
	r.waitReady(r.Nodes[0], r.Nodes[1])

	r.start(leaver)
	becomes(t, 1, func() int { return r.count(r.Nodes[0]) })
}

func TestANodeAtANewAddressIsFoundThere(t *testing.T) {
	r := startLab(t, 2)
	for _, mover := range r.Nodes { // one of the two ranks first, and so is the one that is dialled
		r.stop(mover)
		address := r.freeAddress()
		path := filepath.Join(r.NodeDir(mover), node.SettingsFile)
		if err := os.WriteFile(path, []byte(strings.Replace(string(must(os.ReadFile(path))), mover.Peer, address, 1)), 0o600); err != nil {
			t.Fatal(err)
		}
		r.start(mover)
		r.waitReady(mover)
		r.observe(mover.Client(0))
	}
	r.stop(r.Nodes...)
	r.start(r.Nodes...) // neither is where its bundle said
	r.waitReady(r.Nodes...)
	if got := r.count(r.Nodes[0]); got != 2 {
		t.Errorf("count %d, want 2", got)
	}
}

func TestANodeThatLostItsKeysComesBackUnderItsName(t *testing.T) {
	r := startLab(t, 3)
	lost := r.Nodes[2]
	r.observe(lost.Client(0))
	r.stop(lost)
	again := r.enrol(r.Nodes[0], lost.Name, true, lost.Agents[0].Name, lost.Agents[1].Name)
	r.start(again)
	r.waitReady(again)
	r.observe(again.Client(0))
	becomes(t, "n0000 n0001 n0002", func() string { return r.roster(r.Nodes[1]) })
	if got := r.count(again); got != 1 {
		t.Errorf("count %d, want 1", got)
	}
}

func TestMistakesAreRefusedAndChangeNothing(t *testing.T) {
	r := startLab(t, 2)
	ctx, admin, out := t.Context(), r.admin(r.Nodes[0]), t.TempDir()
	before := must(r.Nodes[0].Client(0).Records(ctx))
	otherLab := must(cluster.Init(t.TempDir(), cluster.Plan{Nodes: 1}))
	stranger := must(cluster.NewAdmin(filepath.Join(otherLab.Dir, cluster.AuthorityFile), r.Nodes[0].Client(0)))
	enrolNode := func(name, peer, agent string) error {
		_, err := admin.EnrolNodes(ctx, []cluster.Member{must(cluster.NewMember(name, peer, []string{agent}))}, out, false, cluster.ByZones)
		return err
	}
	errOf := func(_ cluster.Change, err error) error { return err }

	for cause, err := range map[string]error{
		"node n0001 is enrolled already":     enrolNode("n0001", "127.0.0.9", "new"),
		"agent n0001-a0 is enrolled already": enrolNode("new", "127.0.0.9", "n0001-a0"),
		"node n0001 is at":                   enrolNode("new", r.Nodes[1].Peer, "new"),
		"agent n0001-a1 is enrolled already": errOf(admin.EnrolAgent(ctx, "n0001-a1", "n0000", out, false)),
		"no working node":                    errOf(admin.EnrolAgent(ctx, "new", "typo", out, false)),
		"lower-case letters":                 errOf(admin.EnrolAgent(ctx, "../new", "n0000", out, false)),
		"no agent named":                     errOf(admin.RevokeAgent(ctx, "n0001")),
		"no node named":                      errOf(admin.Retire(ctx, "n0001-a0")),
		"its own revocation":                 errOf(admin.RevokeNode(ctx, "n0000")),
		"does not fit the lab":               errOf(stranger.RevokeAgent(ctx, "n0000-a0")),
	} {
		if err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %q", err, cause)
		}
	}
	if after := must(r.Nodes[0].Client(0).Records(ctx)); len(after) != len(before) || len(must(os.ReadDir(out))) != 0 {
		t.Errorf("%d records became %d, and %v was written", len(before), len(after), must(os.ReadDir(out)))
	}
}
