//go:build linux

package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// upInZones starts a lab whose nodes are dealt in turn to so many zones, and has it require them.
func upInZones(t *testing.T, nodes, zones int) *lab.Lab {
	l := lab.New(t, lab.Plan{Nodes: nodes})
	for node := range nodes {
		l.Set(node, fmt.Sprintf("zone = 'zone%d'", node%zones))
	}
	l.Start(l.All()...)
	awaitWhole(l)
	l.Administer(0, "zones", "require")
	awaitWhole(l)
	return l
}

// wantRefusal runs a command that must fail, and say some words.
func wantRefusal(t *testing.T, l *lab.Lab, node int, words string, args ...string) {
	t.Helper()
	out, err := l.Command(l.Nodes[node].As(0), args...).CombinedOutput()
	if err == nil || !strings.Contains(string(out), words) {
		t.Errorf("%v: %v\n%s", args, err, out)
	}
}

// The zone's machines come back with empty disks, so that the audit can cover every node.
func TestAZoneIsCutOffAndThenDestroyed(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l, lost := upInZones(t, 9, 3), []int{1, 4, 7}
		run := record(t, l)
		time.Sleep(2 * time.Second)
		l.Split(lost...)
		time.Sleep(10 * time.Second)
		l.Kill(lost...)
		for _, node := range lost {
			l.Wipe(node)
		}
		time.Sleep(3 * time.Second)
		rebuiltAt := history.Now()
		l.Heal()
		l.Start(lost...)
		l.AwaitReady(lost...)
		report := run.check("publish local", "publish pending")
		if report.LostWithDisk == 0 {
			t.Error("no 202 was lost with the zone, so the fault did not bite")
		}
		for _, r := range report.Refusals {
			if r.Start < rebuiltAt && !slices.ContainsFunc(lost, func(node int) bool { return l.Nodes[node].Name == r.Node }) {
				t.Errorf("a node in another zone refused: %v", r)
			}
		}
	})
}

func TestAClaimThatCitesALostOneWaitsUntilThatIsSentAgain(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := upInZones(t, 3, 3)
		l.Split(2)
		wantWarning(t, l, 2, "zones", "no node in another zone answers")
		request := observation("libfoo")
		request.At = time.Now().Format(time.RFC3339Nano)
		lost := agentOf(t, l, 2, 0).publishAs(httpapi.Local, request)
		var added struct{ Status string }
		agentOf(t, l, 2, 0).call(http.StatusOK, http.MethodPost, "/v1/records", object{"records": []string{}}, &added)
		same(t, "the records' status", added.Status, httpapi.Local)
		a := agentOf(t, l, 0, 0)
		relay := a.publishAs(httpapi.Pending, relayOf(lost.ID))
		a.publishAs(httpapi.Pending, relayOf(relay.ID))
		l.Kill(2)
		l.Wipe(2)

		var listed struct{ Missing []struct{ ID string } }
		must(t, json.Unmarshal(l.MustRun(a.Client, "pending", "missing", "--json"), &listed))
		same(t, "the missing parents", fmt.Sprint(listed.Missing), "[{"+lost.ID+"}]")
		l.Heal()
		l.Start(2)
		awaitWhole(l)
		same(t, "the id of the request sent again", agentOf(t, l, 2, 0).publish(request).ID, lost.ID)
		l.Await("nothing pending", func(s httpapi.Status) bool { return s.Pending == 0 }, 0)
	})
}

func TestALabTakesUpZonesAndKeepsToThem(t *testing.T) {
	t.Parallel()
	l := lab.New(t, lab.Plan{Nodes: 3})
	authority := "--authority=" + filepath.Join(l.Dir, "authority.key")
	settings := filepath.Join(l.NodeDir(2), "settings.toml")
	unplaced, err := os.ReadFile(settings)
	must(t, err)
	restartIn := func(line string) {
		l.Stop(2)
		must(t, os.WriteFile(settings, append(slices.Clip(unplaced), line+"\n"...), 0o600))
		l.Start(2)
		awaitWhole(l)
	}
	l.Set(0, "zone = 'east'")
	l.Set(1, "zone = 'east'")
	l.Start(l.All()...)
	awaitWhole(l)
	wantRefusal(t, l, 0, "have announced no zone: n0002", "zones", "require", authority)
	restartIn("zone = 'east'")
	wantRefusal(t, l, 0, "the same zone", "zones", "require", authority)
	restartIn("zone = 'west'")
	l.Administer(0, "zones", "require")
	awaitWhole(l)

	west := agentOf(t, l, 2, 0)
	same(t, "the status", get[object](west, "/v1/status")["zones_required"], any(true))
	same(t, "the roster", strings.Count(string(l.MustRun(west.Client, "roster")), " east "), 2)
	metrics := string(west.call(http.StatusOK, http.MethodGet, "/metrics", nil, nil).Body)
	same(t, "the metrics", strings.Contains(metrics, `echomem_zone_info{zone="west"} 1`) && strings.Contains(metrics, "echomem_zones_required 1"), true)
	wantRefusal(t, l, 0, "needs one", "enrol", "node", "more", "--peer", "127.1.9.9", "--agents", "more-a", authority)
	wantRefusal(t, l, 2, "no node that stays is outside east", "drain", "--dir", l.NodeDir(2))

	l.Stop(2)
	must(t, os.WriteFile(settings, unplaced, 0o600))
	wantRefusal(t, l, 2, "this node has none", "serve", "--dir", l.NodeDir(2))
	same(t, "retire warns", strings.Contains(string(l.Administer(0, "retire", "n0002", "--json")), "only zone east is left"), true)
	agentOf(t, l, 0, 0).publishAs(httpapi.Local, observation("libfoo"))
}

func TestAnImportCountsAsOneCopyUntilAnotherZoneHasIt(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := upInZones(t, 4, 2)
		l.Split(0, 2)
		other := agentOf(t, l, 1, 0)
		seen := other.publishAs(httpapi.Local, observation("libfoo"))
		agentOf(t, l, 0, 0).importBlocks(other.export()...)
		eventually(t, "the zone's other node to hold it", func() bool { return l.Status(2).Claims == 1 })
		time.Sleep(2 * time.Second) // in which a handover to that node would end
		same(t, "it counts as one copy", l.OneCopyClaims(0) > 0, true)
		l.Heal()
		eventually(t, "a second copy of "+seen.ID, func() bool { return l.OneCopyClaims(0) == 0 })
	})
}
