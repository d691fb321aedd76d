//go:build linux

package test

import (
	"crypto/sha256"
	"encoding/json"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// filesOf returns the hash of each file in a folder. The lock, which has the last process's id, is left out.
func filesOf(t *testing.T, dir string) map[string][32]byte {
	hashes := map[string][32]byte{}
	must(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || entry.Name() == "lock" {
			return err
		}
		content, err := os.ReadFile(path)
		hashes[path] = sha256.Sum256(content)
		return err
	}))
	return hashes
}

// labBelowTheFloor is three nodes that one release made and another runs. They hold a finding with two witnesses.
func labBelowTheFloor(t *testing.T, madeBy, runBy string) (l *lab.Lab, finding string) {
	l = lab.New(t, lab.Plan{Nodes: 3, Binary: lab.BinaryOf(t, madeBy)})
	l.Binary = lab.BinaryOf(t, runBy)
	l.Start(l.All()...)
	awaitWhole(l)
	agentOf(t, l, 0, 0).publish(observation("libfoo"))
	finding = agentOf(t, l, 1, 0).publish(observation("libfoo")).Finding
	l.AwaitAgreed(l.All()...)
	return l, finding
}

// awaitOneReleaseOnTheRoster waits until the first node has each node's record of its new release, which can come after their claims.
func awaitOneReleaseOnTheRoster(t *testing.T, l *lab.Lab) {
	type member struct {
		Level int `json:"feature_level"`
	}
	eventually(t, "every node's release on the roster", func() bool {
		nodes := get[struct{ Nodes []member }](agentOf(t, l, 0, 0), "/v1/roster").Nodes
		return !slices.ContainsFunc(nodes, func(n member) bool { return n != nodes[0] })
	})
}

func TestALabBelowTheFloorIsUpgradedOnlyAsAWhole(t *testing.T) {
	t.Parallel()
	for name, releases := range map[string][2]string{
		"0.3.0": {lab.Level2Release, lab.Level2Release}, "0.4.0": {lab.Level3Release, lab.Level3Release},
		"0.5.0, not finalized": {lab.Level3Release, lab.Level4Release},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l, finding := labBelowTheFloor(t, releases[0], releases[1])
			older, r := l.Binary, &roller{Lab: l, t: t}
			l.Stop(0)
			before := filesOf(t, l.NodeDir(0))
			r.wantStops(lab.Binary(t), 0, "nothing was changed", "n0001, n0002", "0.5.0", "upgrade finalize")
			same(t, "its files", filesOf(t, l.NodeDir(0)), before)
			l.Start(0)
			awaitWhole(l)

			l.Stop(l.All()...)
			l.Binary = lab.Binary(t)
			l.Start(0, 1)
			l.AwaitReady(0)
			l.Binary = older // one is forgotten
			l.Start(2)
			wantWarning(t, l, 0, "version", "below feature level 4")
			l.Stop(2)
			l.Binary = lab.Binary(t)
			l.Start(2)
			awaitWhole(l)
			same(t, "the level", levelOf(agentOf(t, l, 2, 0)), 4)
			agentOf(t, l, 2, 0).publish(observation("libfoo"))
			l.AwaitAgreed(l.All()...)
			same(t, "the count", get[httpapi.Finding](agentOf(t, l, 0, 0), "/v1/findings/"+finding).Count, 3)
			awaitOneReleaseOnTheRoster(t, l)
			l.Finalize(0)
			eventually(t, "the latest level", func() bool { return levelOf(agentOf(t, l, 2, 0)) == level(t) })
		})
	}
}

// Its own records say level 3, but its peers' do not.
func TestANodeThatMissedTheFinalizeStartsBesideTheLastRelease(t *testing.T) {
	t.Parallel()
	l, finding := labBelowTheFloor(t, lab.Level3Release, lab.Level4Release)
	awaitOneReleaseOnTheRoster(t, l)
	l.Stop(2)
	l.Finalize(0)
	l.Binary = lab.Binary(t)
	l.Start(2)
	awaitWhole(l)
	agentOf(t, l, 2, 0).call(http.StatusOK, http.MethodGet, "/v1/findings/"+finding, nil, nil)
}

// Below level 4 a conclusion outlived the retraction of a step beneath it.
func TestAnOlderStoreIsCountedByThePresentRulesAndItsProofByItsOwn(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 1, Binary: lab.BinaryOf(t, lab.Level3Release)})
	a, before, after := agentOf(t, l, 0, 0), filepath.Join(l.Dir, "before"), filepath.Join(l.Dir, "after")
	step := a.publish(derivation("step", a.publish(observation("libfoo")).ID))
	finding := a.publish(derivation("conclusion", step.ID)).Finding
	l.MustRun(a.Client, "retract", step.ID)
	count := func() int { return get[httpapi.Finding](a, "/v1/findings/"+finding).Count }
	same(t, "the older release's count", count(), 1)
	l.MustRun(a.Client, "export", "--finding", finding, before)

	l.Stop(0)
	l.Binary = lab.Binary(t)
	l.Start(0)
	l.AwaitReady(0)
	same(t, "this release's count", count(), 0)
	l.MustRun(a.Client, "export", "--finding", finding, after)
	authority := get[struct{ Authority string }](a, "/v1/status").Authority
	for proof, want := range map[string]int{before: 1, after: 0} {
		var report struct{ Count int }
		must(t, json.Unmarshal(l.MustRun(a.Client, "verify", proof, "--trust", authority, "--json", "--signed=false"), &report))
		same(t, "the count of the proof from "+filepath.Base(proof), report.Count, want)
	}
}
