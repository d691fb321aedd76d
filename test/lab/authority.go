//go:build linux

package lab

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

// Administer runs a command that needs the authority's key, through a node, as its first agent.
func (l *Lab) Administer(through int, args ...string) []byte {
	l.t.Helper()
	return l.MustRun(l.Nodes[through].As(0), append(args, "--authority", filepath.Join(l.Dir, "authority.key"))...)
}

// Finalize raises the lab's feature level through a node.
func (l *Lab) Finalize(through int) {
	l.t.Helper()
	start := history.Now()
	l.Administer(through, "upgrade", "finalize")
	l.record(history.Event{Op: history.Finalized, Node: l.Nodes[through].Name}, start)
}

// Revoke revokes an agent through a node.
func (l *Lab) Revoke(agent string, through int) {
	l.t.Helper()
	start := history.Now()
	l.Administer(through, "revoke", "agent", agent)
	l.record(history.Event{Op: history.Revoked, Node: l.Nodes[through].Name, Agent: agent}, start)
}

// Void withdraws what an agent dated from since until before, through a node.
func (l *Lab) Void(agent string, since, before history.Time, through int) {
	l.t.Helper()
	start := history.Now()
	l.must(l.TryVoid(l.t.Context(), l.Nodes[through].As(0), agent, since, before))
	l.record(history.Event{Op: history.Voided, Node: l.Nodes[through].Name, Agent: agent, Since: since, Before: before}, start)
}

// TryVoid runs the command of Void and records nothing. Any goroutine may call it.
func (l *Lab) TryVoid(ctx context.Context, through httpapi.Client, agent string, since, before history.Time) error {
	out, err := l.command(ctx, through, "void", "agent", agent, "--since", since.String(), "--until", before.String(), "--dated-only",
		"--authority", filepath.Join(l.Dir, "authority.key")).CombinedOutput()
	if err != nil {
		return fmt.Errorf("echomem void: %w: %s", err, out)
	}
	return nil
}

// Retain sets the lab's policy of retention through a node.
func (l *Lab) Retain(policy history.Policy, through int) {
	l.t.Helper()
	start := history.Now()
	l.Administer(through, retainArguments(policy)...)
	l.policy = &policy
	l.record(history.Event{Op: history.Retained, Node: l.Nodes[through].Name, Policy: &policy}, start)
}

func retainArguments(policy history.Policy) []string {
	arguments := []string{"retain", "--claims", fmt.Sprint(policy.Claims), "--at-least", policy.AtLeast.String(),
		"--step", policy.Step.String(), "--keep-count", fmt.Sprint(policy.KeepCount), "--grace", policy.Grace.String(), "--yes"}
	if policy.Total != 0 {
		arguments = append(arguments, "--total", fmt.Sprint(policy.Total), "--witnesses", fmt.Sprint(policy.Witnesses))
	}
	if policy.Reach {
		arguments = append(arguments, "--reach")
	}
	return arguments
}

// renewPolicy signs the policy again through the first node from the given one that will take it. It allows nothing new, so it is not recorded.
// The same policy would not be signed, so each has a grace that is longer by a nanosecond.
func (l *Lab) renewPolicy(first int) {
	for i := 0; l.RenewPolicy && i < len(l.Nodes); i++ {
		l.policy = new(*l.policy) // the history has the last
		l.policy.Grace++
		ctx, cancel := context.WithTimeout(l.t.Context(), 2*time.Second)
		err := l.command(ctx, l.Nodes[(first+i)%len(l.Nodes)].As(0), append(retainArguments(*l.policy), "--authority", filepath.Join(l.Dir, "authority.key"))...).Run()
		cancel()
		if err == nil {
			return
		}
	}
}

// Enrol enrols n more nodes through node 0, each with one agent and a host of its own, and
// returns their numbers. It starts none. Fifty or more need Isolate.
func (l *Lab) Enrol(n int, flags ...string) []int {
	l.t.Helper()
	return l.EnrolIn("", n, flags...)
}

// EnrolIn is Enrol for nodes in a zone.
func (l *Lab) EnrolIn(zone string, n int, flags ...string) (nodes []int) {
	l.t.Helper()
	port, first := FreePorts(l.t, 2*n), len(l.Nodes)
	if port == highestPort {
		port += 2 * first // the founders may have these too
	}
	if zone != "" {
		zone = "zone=" + zone
	}
	var members strings.Builder
	var added []httpapi.Node
	for i := range n {
		name := fmt.Sprintf("later%04d", first+i)
		node := httpapi.Node{Name: name, Dir: filepath.Join("nodes", name), API: fmt.Sprint("http://127.0.0.1:", port+2*i),
			Peer: fmt.Sprint(hostAddress(first+i), ":", port+2*i+1), Agents: []httpapi.Agent{{Name: name + "-a0"}}}
		fmt.Fprintln(&members, name, node.Peer, zone, node.Agents[0].Name)
		added = append(added, node)
	}
	path := filepath.Join(l.Dir, "members.txt")
	l.must(os.WriteFile(path, []byte(members.String()), 0o600))
	l.Administer(0, append([]string{"enrol", "node", "--members", path}, flags...)...)
	for _, node := range added {
		key, err := os.ReadFile(filepath.Join(l.Dir, node.Dir, "agents", node.Agents[0].Name+".key"))
		l.must(err)
		var file struct{ Token string }
		l.must(json.Unmarshal(key, &file))
		node.Agents[0].Token = file.Token
		nodes = append(nodes, l.Add(node))
	}
	return nodes
}
