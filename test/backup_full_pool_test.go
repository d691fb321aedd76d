//go:build linux

package test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// The advice was once to restore through another node too, which took the very same claims and refused the same.
func TestARestoreIntoAPoolThatIsTooSmallNamesTheRemedy(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 1})
	a, folder := agentOf(t, l, 0, 0), filepath.Join(l.Dir, "backups")
	a.observeMany("accepted", 3)
	const pending = 60
	for i := range pending {
		a.publishAs(httpapi.Pending, httpapi.Request{Kind: "derive", Subject: "s", Verdict: "v", Body: strings.Repeat("x", 30_000), Parents: []string{inventedID(1 + i)}})
	}
	l.MustRun(a.Client, "backup", folder)
	path := filepath.Join(l.NodeDir(0), "settings.toml")
	settings, err := os.ReadFile(path)
	must(t, err)
	startWithPool := func(bytes string) {
		must(t, os.WriteFile(path, append([]byte("pending_bytes = "+bytes+"\n"), settings...), 0o600))
		l.Start(0)
		l.Await("listening", listening, 0)
	}
	l.Stop(0)
	l.Wipe(0)
	startWithPool("1_000_000")
	said, err := l.Command(a.Client, "restore", folder, "--dir", l.NodeDir(0)).CombinedOutput()
	if err == nil || !strings.Contains(string(said), "raise its pending_bytes") {
		t.Fatalf("restore gave %v: %s", err, said)
	}
	awaitClaims(l, 3)
	l.Stop(0)
	startWithPool("100_000_000")
	l.MustRun(a.Client, "restore", folder, "--dir", l.NodeDir(0))
	same(t, "the pending claims", l.Status(0).Pending, pending)
}

func TestARestoreGivesOtherNodesThePendingClaimsThatItsOwnHasNoRoomFor(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 3})
	awaitWhole(l)
	folder := filepath.Join(l.Dir, "backups")
	agentOf(t, l, 0, 0).observeMany("accepted", 3)
	pending := 0
	for node := range l.Nodes {
		pending += len(agentOf(t, l, node, 0).waitFor(inventedID(1+node), 15))
	}
	l.MustRun(l.Nodes[0].As(0), "backup", folder)
	l.Stop(l.All()...)
	for node := range l.Nodes {
		l.Wipe(node)
		path := filepath.Join(l.NodeDir(node), "settings.toml")
		settings, err := os.ReadFile(path)
		must(t, err)
		must(t, os.WriteFile(path, append([]byte("pending_bytes = 1_000_000\n"), settings...), 0o600)) // for 33 of the 45
	}
	l.Start(l.All()...)
	l.Await("listening", listening, l.All()...)
	l.MustRun(l.Nodes[0].As(0), "restore", folder, "--dir", l.NodeDir(0))
	awaitClaims(l, 3)
	var added struct{ Pending int }
	must(t, json.Unmarshal(l.MustRun(l.Nodes[0].As(0), "backup", filepath.Join(l.Dir, "after"), "--json"), &added))
	same(t, "the pending claims in all pools", added.Pending, pending)
}
