//go:build linux

package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
	"tallowreach.example/echomem/test/lengthy"
)

// The older program is the real release, so this holds the wire, the files and the way back to what that can read.
func TestALabOfTheLastReleaseRollsToThisOne(t *testing.T) {
	lengthy.Test(t)
	parallelUnlessLong(t)
	lab.Isolate(t, func() {
		rollingUpgrade(t, sized(6, 24), lab.BinaryOf(t, lab.Level5Release), lab.Binary(t), 5, level(t), func(*roller) {})
	})
}

func TestALabAtTheFloorRollsToThisRelease(t *testing.T) {
	lengthy.Test(t)
	parallelUnlessLong(t)
	lab.Isolate(t, func() {
		rollingUpgrade(t, sized(6, 24), lab.BinaryOf(t, lab.Level4Release), lab.Binary(t), 4, level(t), func(*roller) {})
	})
}

// A change of program may rebuild the index.
func TestACollectedNodeKeepsItsTrustAndItsStreamsThroughAnUpgrade(t *testing.T) {
	t.Parallel()
	t.Run("from 0.6.0, and back", func(t *testing.T) { upgradeCollected(t, lab.Level5Release, "72h", "24h") })
	t.Run("from 0.5.0, and back", func(t *testing.T) { upgradeCollected(t, lab.Level4Release, "72h", "24h") })
	t.Run("from before the manifest", func(t *testing.T) { upgradeCollected(t, lab.Level2Release, "72h") })
}

// upgradeCollected has a round for each policy. Between two, the node goes back to the release.
func upgradeCollected(t *testing.T, release string, policies ...string) {
	t.Parallel()
	older, newer := lab.BinaryOf(t, release), lab.Binary(t)
	l := lab.Up(t, lab.Plan{Nodes: 1, Binary: older})
	ada, bo := agentOf(t, l, 0, 0), agentOf(t, l, 0, 1)
	changeTo := func(binary string) {
		l.Stop(0)
		l.Binary = binary
		l.Start(0)
		l.AwaitReady(0)
	}
	confirm := func(subject string) httpapi.Claim {
		first := ada.publish(observation(subject))
		bo.publish(observation(subject))
		return first
	}
	page := func() string {
		var f httpapi.Finding
		must(t, json.Unmarshal([]byte(l.MustRun(ada.Client, "watch", "--json", "--limit", "1", "--state", filepath.Join(l.Dir, "state"))), &f))
		return f.ID
	}
	var old []httpapi.Claim
	for round, age := range []time.Duration{96 * time.Hour, 48 * time.Hour} {
		old = append(old, ada.publish(dated(observation(fmt.Sprint("old ", round)), age)))
	}
	for round, keep := range policies {
		paged := confirm(fmt.Sprint("paged ", round))
		retain(l, time.Second, "--claims", "1", "--at-least", keep)
		awaitExpired(t, l, old[round].ID, 0)
		same(t, "the older pager's report", page(), paged.Finding)
		feed, watch := ada.stream(http.StatusOK, "/v1/feed", ""), ada.stream(http.StatusOK, "/v1/watch?min_count=2&from=now", "")
		seen := confirm(fmt.Sprint("seen ", round))
		next[httpapi.Claim](t, feed)
		next[httpapi.Claim](t, feed)
		same(t, "what is reported before", []string{next[httpapi.Finding](t, watch).ID, page()}, []string{seen.Finding, seen.Finding})
		missed := confirm(fmt.Sprint("missed ", round))

		changeTo(newer)
		same(t, "the feed's next claim", next[httpapi.Claim](t, ada.stream(http.StatusOK, "/v1/feed", feed.LastID)).ID, missed.ID)
		watch = ada.stream(http.StatusOK, "/v1/watch?min_count=2", watch.LastID)
		same(t, "what is reported after", []string{next[httpapi.Finding](t, watch).ID, page()}, []string{missed.Finding, missed.Finding})
		if round < len(policies)-1 {
			changeTo(older)
		}
	}
	l.Finalize(0)
	changeTo(newer)
	for _, name := range []string{"flushed", "mesh.state", "data/mesh.state"} {
		_, err := os.Stat(filepath.Join(l.NodeDir(0), name))
		same(t, name+" has gone", os.IsNotExist(err), true)
	}
	same(t, "doubts", strings.Count(logOf(t, l, 0), "older than it was"), 0)
}
