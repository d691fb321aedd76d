//go:build linux

package test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// Each test here runs one of two histories that no node can tell apart. It holds the answer that was chosen for both,
// and shows that the operator's or the reader's remedy works.

// wantAbsentAt wants a node to answer that it lacks a claim, and to say how much of the lab that speaks for.
func wantAbsentAt(a agent, id, connected string) {
	a.t.Helper()
	eventually(a.t, "an answer at "+connected, func() bool {
		reply := a.awaitAnswer("/v1/claims/"+id, nil)
		same(a.t, "the answer", reply.Code, http.StatusNotFound)
		return reply.Header.Get("Echomem-Connected") == connected
	})
}

// The four nodes that start hold what they would after a power cut at the moment of the images.
func TestTwoMachinesThatAreRolledBackTogether(t *testing.T) {
	t.Parallel()
	for name, wiped := range map[string]bool{"answer for part of the lab": false, "wait once they are wiped": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lab.Isolate(t, func() {
				l := lab.New(t, lab.Plan{Nodes: 5})
				l.RealDisk(0, "128M")
				l.RealDisk(1, "128M")
				l.Start(l.All()...)
				awaitWhole(l)
				l.Kill(2, 3)
				images := []func(){imageDisk(t, l.NodeDir(0)), imageDisk(t, l.NodeDir(1))}
				a := agentOf(t, l, 0, 0)
				stored := a.observeMany("s", 1)
				l.AwaitAgreed(0, 4)
				l.Kill(0, 1, 4)
				for node, putBack := range images {
					putBack()
					if wiped {
						l.Wipe(node)
					}
				}
				l.Start(0, 1, 2, 3)
				if wiped {
					wantRefusalsFor(t, l, 3*time.Second, 0, 1, 2, 3)
				} else {
					wantAbsentAt(a, stored[0], "3/5") // one of the two is left out
				}
				l.Start(4)
				awaitWhole(l)
				wantHeld(a, a.name, stored)
			})
		})
	}
}

// An only founder then holds and hears what a lab of one does after a reboot.
func TestAFounderOnAnImageFromBeforeTheLabGrew(t *testing.T) {
	t.Parallel()
	for name, founders := range map[string]int{"answers alone": 1, "waits for the other two": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lab.Isolate(t, func() {
				l := lab.New(t, lab.Plan{Nodes: founders})
				l.RealDisk(0, "128M")
				l.Start(l.All()...)
				awaitWhole(l)
				putBack := imageDisk(t, l.NodeDir(0))
				l.Start(l.Enrol(2)...)
				awaitWhole(l)
				a, newcomer := agentOf(t, l, 0, 0), agentOf(t, l, founders, 0)
				stored := newcomer.observeMany("s", 1)
				l.Kill(0)
				putBack()
				l.Split(0)
				l.Start(0)
				if founders == 1 {
					wantAbsentAt(a, stored[0], "1/1")
				} else {
					wantRefusalsFor(t, l, 3*time.Second, 0)
				}
				l.Heal()
				awaitWhole(l)
				wantHeld(a, newcomer.name, stored)
			})
		})
	}
}

// The peer that runs on has heard what it would if the disk were an image, and the dead node alone had seen its later claims.
func TestARebootWithOneOfThreeDeadWaitsForItsRetirement(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.New(t, lab.Plan{Nodes: 3})
		l.RealDisk(0, "128M")
		l.Start(l.All()...)
		awaitWhole(l)
		l.Kill(2)
		a := agentOf(t, l, 0, 0)
		stored := a.observeMany("s", 1)
		l.CutPower(0)
		l.Start(0)
		wantRefusalsFor(t, l, 3*time.Second, 0)
		administer(l, "retire", l.Nodes[2].Name)
		l.AwaitReady(0, 1)
		wantHeld(a, a.name, stored)
	})
}

// A node that has just been cut off knows as little as one that has resumed with its clocks unmoved.
func TestAFreshReadIsRefusedWhereAPlainOneIsOld(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.Up(t, lab.Plan{Nodes: 3})
		awaitWhole(l)
		a, writer := agentOf(t, l, 0, 0), agentOf(t, l, 1, 0)
		for range 100 { // two nodes of three have each, and a poll hears from two
			id := writer.publish(observation("s")).ID
			same(t, "a fresh read", a.try(http.MethodGet, "/v1/claims/"+id+"?fresh=true", nil, nil).Code, http.StatusOK)
		}
		wantProblem(t, a.try(http.MethodGet, "/v1/findings?fresh=true&stale=true", nil, nil), http.StatusUnprocessableEntity, "fresh")

		l.Split(0)
		var claim httpapi.Claim
		writer.try(http.MethodPost, "/v1/claims", observation("after"), &claim)
		path := "/v1/claims/" + claim.ID + "?fresh=true"
		same(t, "a fresh read on the small side", a.try(http.MethodGet, path, nil, nil).Code, http.StatusServiceUnavailable)
		same(t, "and on the large", agentOf(t, l, 2, 0).awaitAnswer(path, nil).Code, http.StatusOK)
		l.Heal()
		awaitWhole(l)
		same(t, "the command shows it", strings.Contains(string(l.MustRun(a.Client, "findings", "--fresh")), "after"), true)
	})
}
