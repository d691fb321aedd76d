//go:build linux

package test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// rekey gives some nodes and their first agents new keys, through node 0. It returns how to copy a new bundle over the
// folder of one that has stopped.
func rekey(t *testing.T, l *lab.Lab, nodes ...int) (install func(node int)) {
	var members strings.Builder
	for _, node := range nodes {
		fmt.Fprintln(&members, l.Nodes[node].Name, l.Nodes[node].Peer, l.Nodes[node].Agents[0].Name)
	}
	out := t.TempDir()
	must(t, os.WriteFile(filepath.Join(out, "members.txt"), []byte(members.String()), 0o600))
	administer(l, "enrol", "node", "--members", filepath.Join(out, "members.txt"), "--replace", "--out", out)
	return func(node int) {
		n := &l.Nodes[node]
		bundle := filepath.Join(out, n.Name)
		for _, file := range []string{"node.key", "records/bundled", "agents/" + n.Agents[0].Name + ".key"} {
			content, err := os.ReadFile(filepath.Join(bundle, file))
			must(t, err)
			must(t, os.Remove(filepath.Join(l.NodeDir(node), file))) // founders share their records by a hard link
			must(t, os.WriteFile(filepath.Join(l.NodeDir(node), file), content, 0o600))
		}
		n.Agents[0].Token = keyOf(t, bundle, n.Agents[0].Name).Token
	}
}

func refusesWith(a agent, code int) func() bool {
	return func() bool {
		reply, err := a.Raw(a.t.Context(), http.MethodGet, "/v1/status", nil)
		return err == nil && reply.Code == code
	}
}

// The node is down as it is replaced, and holds a claim that no other has.
func TestAReplacedNodeIsToldAndKeepsItsClaimsForItsNewKey(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 3, Agents: 2})
	l.Stop(0, 1)
	lone := agentOf(t, l, 2, 0).publishAs(httpapi.Local, observation("s"))
	l.Stop(2)
	l.Start(0, 1)
	l.AwaitReady(0, 1)
	install := rekey(t, l, 2)
	l.Await("told", func(s httpapi.Status) bool { return s.Digest == l.Status(0).Digest }, 1)
	l.Start(2)
	for _, a := range agentsOf(t, l, 2) { // the second has not been given a new key
		eventually(t, "the old token to end", refusesWith(a, http.StatusUnauthorized))
	}
	said, _ := l.Command(l.Nodes[2].As(0), "drain", "--dir", l.NodeDir(2)).CombinedOutput()
	same(t, "drain says why it fails: "+string(said), strings.Contains(string(said), "replaced"), true)
	l.Stop(2)
	install(2)
	l.Start(2)
	l.AwaitAgreed(l.All()...)
	wantHeld(agentOf(t, l, 0, 0), l.Nodes[2].Agents[0].Name, []string{lone.ID})
}

func TestNodesThatAreAllRekeyedMeetAgain(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 3})
	install := rekey(t, l, l.All()...)
	l.Stop(l.All()...)
	for _, node := range l.All() {
		install(node)
	}
	l.Start(0)
	l.Await("listening", listening, 0)
	agentOf(t, l, 0, 0).publishAs(httpapi.Local, observation("s"))
	same(t, "one of three is ready", l.Status(0).State == "ready", false)
	l.Start(1, 2)
	awaitWhole(l)
	l.AwaitAgreed(l.All()...)
}

func TestARetiredNameIsNotFree(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 2})
	administer(l, "retire", l.Nodes[1].Name)
	said, err := l.Command(l.Nodes[0].As(0), "enrol", "node", l.Nodes[1].Name, "--peer", "127.0.0.1:2", "--agents", "fresh",
		"--out", t.TempDir(), "--authority", filepath.Join(l.Dir, "authority.key")).CombinedOutput()
	same(t, "enrol is refused: "+string(said), err != nil && strings.Contains(string(said), "hand over"), true)
	same(t, "the retired node drains", drains(t, l, 1, lab.Patience), true)
}

// Its bundle knows only the founder, which has gone by the time that it runs.
func TestALateBundleJoinsAfterTheFoundersHaveGone(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 1})
	late, early := l.Enrol(1)[0], l.Enrol(1)[0]
	l.Start(early)
	l.AwaitAgreed(0, early)
	l.Drain(0)
	l.Administer(early, "retire", l.Nodes[0].Name)
	l.Stop(0)
	l.Start(late)
	l.AwaitAgreed(early, late)
}

// It is retired, so nobody dials it. It first hears of the new keys in a handshake.
func TestANodeThatMissedARekeyingFindsTheLab(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 3})
	l.Stop(2)
	administer(l, "retire", l.Nodes[2].Name)
	install := rekey(t, l, 0, 1)
	l.Stop(0, 1)
	install(0)
	install(1)
	l.Start(0, 1)
	l.AwaitReady(0, 1)
	agentOf(t, l, 0, 0).publishAs(httpapi.Stored, observation("s"))
	l.Start(2)
	l.Await("level", func(s httpapi.Status) bool {
		if listening(s) && s.Roster < 2 {
			t.Fatalf("it takes itself for the whole lab: %+v", s)
		}
		return s.Digest == l.Status(0).Digest
	}, 2)
}
