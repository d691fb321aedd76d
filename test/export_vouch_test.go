//go:build linux

package test

import (
	"bytes"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

type exportHeader struct {
	Connected, Roster int
	SyncedAt          time.Time `json:"synced_at"`
	Refilled          []struct {
		Node string
		At   time.Time
	}
}

// exportThrough returns the header of an export, the nodes that it calls refilled, and what the command printed.
func exportThrough(t *testing.T, l *lab.Lab, node int) (header exportHeader, refilled []string, printed string) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "lab.jsonl")
	out, err := l.Command(l.Nodes[node].As(0), "export", path).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	file, err := os.ReadFile(path)
	must(t, err)
	must(t, json.NewDecoder(bytes.NewReader(file)).Decode(&header))
	for _, refill := range header.Refilled {
		refilled = append(refilled, refill.Node)
	}
	slices.Sort(refilled)
	return header, refilled, string(out)
}

// Both copies of a claim go, one with its whole machine, so that nothing is left which knows of the claim.
func TestAnExportNamesTheNodesThatWereRefilledWithoutADrain(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 4})
	agentOf(t, l, 0, 0).publish(observation("spread"))
	awaitWhole(l)
	l.Drain(3)
	l.Stop(3)
	l.Wipe(3)
	l.Start(3)
	awaitWhole(l)
	began := time.Now()
	header, refilled, printed := exportThrough(t, l, 0)
	if header.Connected != 4 || header.Roster != 4 || header.SyncedAt.Before(began.Add(-5*time.Second)) || refilled != nil || strings.Contains(printed, "warning") {
		t.Errorf("after a drain the header is %+v, and it printed %q", header, printed)
	}

	l.Stop(2, 3)
	agentOf(t, l, 0, 0).publish(observation("lost"))
	l.Kill(0, 1)
	l.Wipe(0)
	l.Wipe(1)
	must(t, os.Remove(filepath.Join(l.NodeDir(1), "manifest")))
	lostAt, lost := time.Now(), []string{l.Nodes[0].Name, l.Nodes[1].Name}
	for _, when := range []string{"after the loss", "after a restart"} {
		l.Start(l.All()...)
		awaitWhole(l)
		for node := range l.Nodes {
			header, refilled, printed = exportThrough(t, l, node)
			if !slices.Equal(refilled, lost) || header.Refilled[1].At.Before(lostAt) || !strings.Contains(printed, lost[0]+" at ") || !strings.Contains(printed, lost[1]+" at ") {
				t.Errorf("%s, node %d gave the header %+v, and printed %q", when, node, header, printed)
			}
		}
		l.Stop(l.All()...)
	}
}

func TestSalvageBringsWhatAStoppedNodeAloneHolds(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 3})
	agentOf(t, l, 0, 0).observeMany("spread", 5)
	awaitWhole(l)
	l.Stop(0, 1)
	a := agentOf(t, l, 2, 0)
	alone := a.publishAs(httpapi.Local, observation("alone"))
	pending := a.publishAs(httpapi.Pending, relayOf(inventedID(1)))
	salvage := func() (salvaged struct{ Accepted, New, Pending int }) {
		must(t, json.Unmarshal(l.MustRun(l.Nodes[0].As(0), "salvage", l.NodeDir(2), "--json"), &salvaged))
		return salvaged
	}
	out, err := l.Command(l.Nodes[2].As(0), "salvage", l.NodeDir(2)).CombinedOutput()
	if err == nil {
		t.Errorf("a running node was salvaged: %s", out)
	}
	l.Kill(2)
	l.Start(0, 1)
	l.AwaitReady(0, 1)
	l.Administer(0, "retire", l.Nodes[2].Name)

	same(t, "salvaged", salvage(), struct{ Accepted, New, Pending int }{6, 1, 1})
	same(t, "salvaged again", salvage(), struct{ Accepted, New, Pending int }{6, 0, 1})
	l.AwaitAgreed(0, 1)
	wantHeld(agentOf(t, l, 1, 0), a.name, []string{alone.ID})
	same(t, "the pending claim", agentOf(t, l, 0, 0).try(http.MethodGet, "/v1/claims/"+pending.ID, nil, nil).Code, http.StatusAccepted)
	l.Verify(2)
}

func TestSalvageEndsNoWaitForARestore(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 2})
	agentOf(t, l, 0, 0).observeMany("spread", 5)
	awaitWhole(l)
	l.Stop(0, 1)
	l.Wipe(0)
	l.Start(0)
	l.Await("listening", listening, 0)
	l.MustRun(l.Nodes[0].As(0), "salvage", l.NodeDir(1), "--dir", l.NodeDir(0))
	same(t, "claims", l.Status(0).Claims, 5)
	wantNoExport(t, l, "after the salvage", "catching up", 0)
}

// The survivor may have stopped before its policy was taken back.
func TestSalvageSetsNoPolicy(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 3})
	awaitWhole(l)
	l.Stop(2)
	administer(l, "retain", "--claims", "10")
	l.Stop(0, 1)
	l.Start(2)
	l.Await("listening", listening, 2)
	var salvaged struct {
		NewRecords int  `json:"new_records"`
		LeftPolicy bool `json:"left_policy"`
	}
	must(t, json.Unmarshal(l.MustRun(l.Nodes[2].As(0), "salvage", l.NodeDir(0), "--dir", l.NodeDir(2), "--json"), &salvaged))
	same(t, "the records that came", salvaged.NewRecords, 0)
	same(t, "whether a policy was left out", salvaged.LeftPolicy, true)
}

func TestSalvageBringsTheUndoingOfAPolicy(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 3})
	awaitWhole(l)
	l.Administer(2, "retain", "--claims", "10")
	awaitWhole(l)
	l.Stop(2)
	administer(l, "retain", "--all")
	l.Stop(0, 1)
	l.Start(2)
	l.Await("listening", listening, 2)
	var salvaged struct {
		NewRecords int  `json:"new_records"`
		LeftPolicy bool `json:"left_policy"`
	}
	must(t, json.Unmarshal(l.MustRun(l.Nodes[2].As(0), "salvage", l.NodeDir(0), "--dir", l.NodeDir(2), "--json"), &salvaged))
	same(t, "the records that came", salvaged.NewRecords, 1)
	same(t, "whether a policy was left out", salvaged.LeftPolicy, false)
}
