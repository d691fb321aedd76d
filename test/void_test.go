//go:build linux

package test

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// wantVoid runs void through a node. It must succeed if doubt is empty, and otherwise fail with that in its words.
func wantVoid(t *testing.T, l *lab.Lab, through int, doubt string, args ...string) {
	t.Helper()
	args = append([]string{"void", "agent", "--authority", filepath.Join(l.Dir, "authority.key")}, args...)
	said, err := l.Command(l.Nodes[through].As(0), args...).CombinedOutput()
	if (err == nil) != (doubt == "") || !strings.Contains(string(said), doubt) {
		t.Errorf("%v gave %v, and not the doubt %q: %s", args[4:], err, doubt, said)
	}
}

func TestAVoidSucceedsOnlyOnceItHasLookedWhereverTheAgentHasPublished(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 3})
	awaitWhole(l)
	ada := agentOf(t, l, 2, 1)
	lastHour := []string{ada.name, "--since", "1h", "--until", "now"}
	wantVoid(t, l, 0, "", lastHour...)

	waits := derivation("waits", inventedID(1))
	waits.At = time.Now().Add(-2 * time.Hour).Format(time.RFC3339)
	ada.publishAs(httpapi.Pending, waits)
	wantVoid(t, l, 0, "has pending claims of the agent", lastHour...)

	l.Stop(2)
	l.Administer(0, "enrol", "agent", ada.name, "--node", l.Nodes[0].Name, "--replace")
	wantVoid(t, l, 0, l.Nodes[2].Name+", a node that has signed for the agent", lastHour...)
	l.Administer(0, "retire", l.Nodes[2].Name)
	wantVoid(t, l, 0, "is retired", lastHour...)
}

func TestAVoidOnANewDiskHasADoubtUntilEveryNodeHasBeenHeard(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 5})
	agentOf(t, l, 1, 0).publish(observation("seen"))
	awaitWhole(l)
	lastHour := []string{agentOf(t, l, 0, 1).name, "--since", "1h", "--until", "now"}
	l.Stop(0, 4)
	l.Wipe(0)
	l.Start(0)
	l.AwaitReady(0)
	wantVoid(t, l, 0, "may lack some of its agents' claims", lastHour...)
}

func TestAVoidNamesThePendingClaimsThatARestorePutInOtherPools(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 4})
	awaitWhole(l)
	good, waiting := map[int]string{}, map[int]string{}
	for node := 1; node < len(l.Nodes); node++ { // several, since the restore's node may choose any as a keeper
		a := agentOf(t, l, node, 1)
		good[node] = a.publish(observation("good")).ID
		waiting[node] = a.publishAs(httpapi.Pending, derivation("waits", inventedID(node))).ID
	}
	awaitClaims(l, 3)
	folder := filepath.Join(l.Dir, "backups")
	l.MustRun(l.Nodes[0].As(0), "backup", folder)
	l.Stop(l.All()...)
	for node := range l.Nodes {
		l.Wipe(node)
	}
	l.Start(l.All()...)
	l.Await("listening", listening, l.All()...)
	l.MustRun(l.Nodes[0].As(0), "restore", folder, "--dir", l.NodeDir(0))
	awaitClaims(l, 3)
	awaitWhole(l)
	for node, after := range good {
		said := l.MustRun(l.Nodes[node].As(0), "void", "agent", agentOf(t, l, node, 1).name, "--after", after, "--dry-run")
		if !strings.Contains(string(said), waiting[node]) {
			t.Errorf("a void on node %d does not name %s: %s", node, waiting[node], said)
		}
	}
}
