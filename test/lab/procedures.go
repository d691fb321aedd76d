//go:build linux

package lab

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"tallowreach.example/echomem/test/history"
)

// Procedures are those of the operations guide. They need Isolate and StopAgents.
var Procedures = []Fault{splitDrainAndWipe, splitAndRekey, drainAndReplace, wipeAndRestore}

// splitAndRekey gives new keys to a node that alone holds some claims, and keeps its data.
func splitAndRekey(l *Lab, rng *rand.Rand) {
	node := rng.IntN(len(l.Nodes))
	l.Split(node)
	Linger(rng, 6*time.Second)
	defer l.StopAgents(node)()
	l.Kill(node)
	l.Heal()
	l.rekey(node)
	l.Start(node)
	l.AwaitReady(node)
}

// drainAndReplace gives a node's name to an empty machine.
func drainAndReplace(l *Lab, rng *rand.Rand) {
	node := rng.IntN(len(l.Nodes))
	l.awaitRefilled()
	defer l.StopAgents(node)()
	l.Await("listening", Listening, node)
	l.Drain(node)
	l.loseDisk([]int{node}, func(int) {
		l.Wipe(node)
		l.rekey(node)
	})
	l.AwaitReady(node)
}

// rekey gives a stopped node and its agents new keys. Their tokens stay, so that no caller need be told.
func (l *Lab) rekey(node int) {
	n, out, through := l.Nodes[node], l.t.TempDir(), (node+1)%len(l.Nodes)
	var names []string
	for _, agent := range n.Agents {
		names = append(names, agent.Name)
	}
	l.AwaitReady(through)
	l.Administer(through, "enrol", "node", n.Name, "--peer", n.Peer, "--agents", strings.Join(names, ","), "--replace", "--out", out)
	for _, agent := range n.Agents {
		path := filepath.Join(out, n.Name, "agents", agent.Name+".key")
		text, err := os.ReadFile(path)
		l.must(err)
		var key map[string]any
		l.must(json.Unmarshal(text, &key))
		key["token"] = agent.Token
		text, err = json.Marshal(key)
		l.must(err)
		l.must(os.WriteFile(path, text, 0o600))
	}
	// Founders share their records by a hard link.
	run(l.t, "", "cp", "-r", "--remove-destination", filepath.Join(out, n.Name)+"/.", l.NodeDir(node))
	l.note("rekey", []int{node})
	l.record(history.Event{Op: history.Rekeyed, Node: n.Name}, history.Now())
}

// wipeAndRestore loads an export that is some seconds old into a node that has lost its disk.
func wipeAndRestore(l *Lab, rng *rand.Rand) {
	node, export := rng.IntN(len(l.Nodes)), filepath.Join(l.t.TempDir(), "lab.jsonl")
	l.awaitRefilled()
	l.AwaitReady(node)
	l.MustRun(l.Nodes[node].As(0), "export", export)
	Linger(rng, 6*time.Second)
	l.loseDisk([]int{node}, l.Wipe)
	l.Await("listening", Listening, node)
	l.MustRun(l.Nodes[node].As(0), "restore", export, "--dir", l.NodeDir(node))
	l.note("restore into", []int{node})
}

// LoseHolders loses each disk that can have the second copy of a node's pending claim, and then that node's own, once
// it says that no claim has only one copy. No later disk may be lost, since nothing then makes another copy.
func LoseHolders(l *Lab, rng *rand.Rand) {
	order := rng.Perm(len(l.Nodes))
	home := order[0]
	for _, node := range order[1:] {
		l.awaitRefilled()
		l.loseDisk([]int{node}, l.Wipe)
	}
	defer l.StopAgents(home)()
	l.awaitRefilled()
	start := history.Now()
	for ; l.OneCopyClaims(home) > 0; time.Sleep(50 * time.Millisecond) {
		if history.Now().Sub(start) > Patience {
			l.t.Fatalf("node %d still has claims with one copy after %v", home, Patience)
		}
	}
	l.record(history.Event{Op: history.Doubled, Node: l.Nodes[home].Name}, start)
	l.loseDisk([]int{home}, l.Wipe)
}

// OneCopyClaims reads a node's gauge of the claims that no other host is known to hold.
func (l *Lab) OneCopyClaims(node int) (claims float64) {
	l.t.Helper()
	ctx, cancel := context.WithTimeout(l.t.Context(), Patience)
	defer cancel()
	claims, err := l.Nodes[node].As(0).Metric(ctx, "echomem_one_copy_claims")
	l.must(err)
	return claims
}
