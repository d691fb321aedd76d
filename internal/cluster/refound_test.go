//go:build linux

package cluster_test

import (
	"bytes"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/node"
	"tallowreach.example/echomem/internal/tools/backup"
)

// foundAgain makes a lab of the first node's names under the same authority, and starts nothing.
func (r *running) foundAgain() *running {
	founders := must(cluster.Plan{Nodes: 1, AgentsPerNode: 4, Port: reservePorts(r.t, 2)}.Members())
	authority := must(identity.ReadAuthority(filepath.Join(r.Dir, cluster.AuthorityFile)))
	made := must(cluster.FoundAgain(r.t.TempDir(), founders, authority, cluster.ByZones))
	if err := made.BeginInPlace(); err != nil {
		r.t.Fatal(err)
	}
	return &running{made, r.t, map[string]*cluster.Process{}}
}

// loseTo exports the lab, stops it, and restores the export into another.
func (r *running) loseTo(next *running) error {
	var export bytes.Buffer
	must(backup.Export(r.t.Context(), r.Nodes[0].Client(1), &export, func(int64, int64) {}))
	r.stop(r.Nodes...)
	next.start(next.Nodes...)
	next.waitReady(next.Nodes...)
	operator := client.Operator(must(node.ReadOperatorToken(next.NodeDir(next.Nodes[0]))))
	_, err := backup.Restore(r.t.Context(), next.Nodes[0].Client(1, operator), &export, func(int64, int64) {}, func(_ int, cause string) { r.t.Error(cause) })
	return err
}

func (r *running) agentsDir() string { return filepath.Join(r.NodeDir(r.Nodes[0]), node.AgentsDir) }

func (r *running) publishCode(token string) int {
	_, err := client.New(r.Nodes[0].API, token).Publish(r.t.Context(), client.Request{Kind: client.Observe, Subject: "s", Verdict: "v"})
	return client.StatusCode(err)
}

func TestARestoreKeepsWhatTheOldLabHadTakenAway(t *testing.T) {
	old := startLab(t, 1)
	admin := old.admin(old.Nodes[0])
	must(admin.RevokeAgent(t.Context(), "n0000-a0"))
	must(admin.EnrolWith(t.Context(), cluster.Rights{ReadOnly: new(true)}, "n0000-a2", "n0000", old.agentsDir(), false))
	must(admin.EnrolAgent(t.Context(), "n0000-a3", "n0000", old.agentsDir(), false))
	must(admin.RevokeAgent(t.Context(), "n0000-a3"))
	must(admin.EnrolAgent(t.Context(), "n0000-a3", "n0000", old.agentsDir(), false))
	r := old.foundAgain()
	if err := old.loseTo(r); err != nil {
		t.Fatal(err)
	}
	for i, want := range []int{http.StatusForbidden, 0, http.StatusForbidden, 0} {
		if agent := r.Nodes[0].Agents[i]; r.publishCode(agent.Token) != want {
			t.Errorf("a publish by %s does not get %d", agent.Name, want)
		}
	}
	again, err := r.admin(r.Nodes[0]).EnrolAgent(t.Context(), "n0000-a0", "n0000", r.agentsDir(), false)
	if err != nil || r.publishCode(again.Agent.Token) != 0 {
		t.Errorf("enrolled on purpose, the revoked agent cannot publish: %v", err)
	}
}

func TestARestoreThatWouldEndTheNewLabsKeysChangesNothing(t *testing.T) {
	old := startLab(t, 1)
	r := old.foundAgain()
	must(old.admin(old.Nodes[0]).EnrolAgent(t.Context(), "n0000-a0", "n0000", old.agentsDir(), true))
	if err := old.loseTo(r); err == nil || !strings.Contains(err.Error(), "agent n0000-a0") {
		t.Errorf("the restore gave %v", err)
	}
	if code := r.publishCode(r.Nodes[0].Agents[0].Token); code != 0 {
		t.Errorf("the new lab's token gets %d", code)
	}
}

func TestTheMachinesOfALostLabCanBeReplaced(t *testing.T) {
	old := startLab(t, 3)
	r := old.foundAgain()
	if err := old.loseTo(r); err != nil {
		t.Fatal(err)
	}
	founder := r.Nodes[0]
	becomes(t, client.CatchingUp, func() client.State { return must(founder.Client(1).Status(t.Context())).State })
	r.start(r.enrol(founder, "n0001", true, "n0001-a0"), r.enrol(founder, "n0002", true, "n0002-a0"))
	r.waitReady(founder)
}

func TestANewKeyLeavesAnAgentReadOnly(t *testing.T) {
	r := startLab(t, 1)
	admin := r.admin(r.Nodes[0])
	must(admin.EnrolWith(t.Context(), cluster.Rights{ReadOnly: new(true)}, "pager", "n0000", r.agentsDir(), false))
	if code := r.publishCode(must(admin.EnrolAgent(t.Context(), "pager", "n0000", r.agentsDir(), true)).Agent.Token); code != http.StatusForbidden {
		t.Errorf("rekeyed, its publish gets %d", code)
	}
	moved := r.enrol(r.Nodes[0], "rack2", true, "pager")
	if !must(identity.ReadAgentKey(filepath.Join(r.NodeDir(moved), node.AgentsDir, "pager.key"))).ReadOnly() {
		t.Error("moved with a node, it can publish")
	}
}

func TestRekeyingANodeBringsBackNoRevokedAgent(t *testing.T) {
	r := startLab(t, 1)
	admin := r.admin(r.Nodes[0])
	peer := r.enrol(r.Nodes[0], "rack2", false, "fuzz", "liar").Peer
	must(admin.RevokeAgent(t.Context(), "liar"))
	rekey := func(agents ...string) error {
		_, err := admin.EnrolNodes(t.Context(), []cluster.Member{must(cluster.NewMember("rack2", peer, agents))}, t.TempDir(), true, cluster.ByZones)
		return err
	}
	if err := rekey("fuzz", "liar"); err == nil || !strings.Contains(err.Error(), "liar") {
		t.Errorf("with the revoked agent, rekeying gave %v", err)
	}
	if err := rekey("fuzz"); err != nil {
		t.Errorf("without it, rekeying gave %v", err)
	}
	must(admin.RevokeNode(t.Context(), "rack2"))
	if err := rekey("fuzz"); err != nil {
		t.Errorf("enrolling a revoked node again gave %v", err)
	}
}
