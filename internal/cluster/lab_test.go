//go:build linux

package cluster_test

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/test/lab"
)

const patience = 60 * time.Second

func TestMain(m *testing.M) { lab.Main(m) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func reservePorts(t *testing.T, count int) int {
	first, release, err := cluster.ReservePorts(count)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	return first
}

// running is a lab of real processes.
type running struct {
	*cluster.Cluster
	t         *testing.T
	processes map[string]*cluster.Process
}

func startLab(t *testing.T, nodes int) *running {
	t.Parallel()
	made := must(cluster.Init(t.TempDir(), cluster.Plan{Nodes: nodes, AgentsPerNode: 2, Port: reservePorts(t, 2*nodes)}))
	r := &running{made, t, map[string]*cluster.Process{}}
	r.start(r.Nodes...)
	r.waitReady(r.Nodes...)
	return r
}

func (r *running) start(nodes ...cluster.Node) {
	for _, p := range must(r.StartAll(nodes, cluster.Launch{Binary: lab.Binary(r.t)})) {
		r.processes[p.Node.Name] = p
		r.t.Cleanup(p.Kill)
	}
}

func (r *running) stop(nodes ...cluster.Node) {
	for _, n := range nodes {
		if err := r.processes[n.Name].Stop(); err != nil {
			r.t.Fatal(err)
		}
	}
}

func (r *running) waitReady(nodes ...cluster.Node) {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(r.t.Context(), patience)
	defer cancel()
	for _, n := range nodes {
		if err := cluster.WaitReady(ctx, r.processes[n.Name]); err != nil {
			r.t.Fatal(err)
		}
	}
}

// admin talks to a node as its second agent.
func (r *running) admin(n cluster.Node) *cluster.Admin {
	return must(cluster.NewAdmin(filepath.Join(r.Dir, cluster.AuthorityFile), n.Client(1)))
}

func (r *running) freeAddress() string { return fmt.Sprint("127.0.0.1:", reservePorts(r.t, 2)+1) }

// enrol makes a bundle beside the founders' folders.
func (r *running) enrol(via cluster.Node, name string, replace bool, agents ...string) cluster.Node {
	member := must(cluster.NewMember(name, r.freeAddress(), agents))
	n := must(r.admin(via).EnrolNodes(r.t.Context(), []cluster.Member{member}, filepath.Join(r.Dir, "later"), replace, cluster.ByZones)).Nodes[0]
	n.Dir = must(filepath.Rel(r.Dir, n.Dir))
	return n
}

// observe has an agent observe the tests' one finding, and requires a second copy.
func (r *running) observe(agent *client.Client) {
	r.t.Helper()
	request := client.Request{Kind: client.Observe, Subject: "overflow", Verdict: "exploitable", At: time.Now()}
	becomes(r.t, client.Stored, func() client.ClaimStatus { return must(agent.Publish(r.t.Context(), request)).Status })
}

func (r *running) count(n cluster.Node) int {
	page := must(n.Client(1).Findings(r.t.Context(), client.FindingQuery{Subject: "overflow"}))
	if len(page.Findings) == 0 {
		return 0
	}
	return page.Findings[0].Count
}

func (r *running) roster(n cluster.Node) string {
	var names []string
	for _, member := range must(n.Client(1).Roster(r.t.Context())).Nodes {
		names = append(names, member.Name)
	}
	return strings.Join(slices.Sorted(slices.Values(names)), " ")
}

func (r *running) statusCode(agent *client.Client) int {
	_, err := agent.Status(r.t.Context())
	return client.StatusCode(err)
}

func becomes[T comparable](t *testing.T, want T, get func() T) {
	t.Helper()
	deadline := time.Now().Add(patience)
	for got := get(); got != want; got = get() {
		if time.Now().After(deadline) {
			t.Fatalf("still %v, want %v", got, want)
		}
		time.Sleep(20 * time.Millisecond)
	}
}
