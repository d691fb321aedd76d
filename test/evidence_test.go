//go:build linux

package test

import (
	"bytes"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

func TestANewKeyEndsNoWaitForARestore(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 2})
	agentOf(t, l, 0, 0).observeMany("s", 1)
	l.Kill(0, 1)
	l.Wipe(0)
	l.Wipe(1)
	l.Start(0, 1)
	wantUnfounded(t, l, 0, 1)
	agentOf(t, l, 1, 0).observeMany("meanwhile", 1)
	install := rekey(t, l, 1)
	l.Kill(1)
	install(1)
	l.Start(1)
	wantUnfounded(t, l, 1, 0)
	l.Found(0, "--again")
	l.AwaitReady(0, 1)
}

func TestALabOfNamedMembersFoundsNothingEvenWithANewKey(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := foundFrom(t, "a 127.1.0.1:7401 ada\nb 127.1.0.2:7403 bob\n")
		l.Start(0)
		l.Await("listening", listening, 0)
		rekey(t, l, 1)(1)
		l.Start(1)
		wantUnfounded(t, l, 0, 1)
		l.Found(0)
		l.AwaitReady(0, 1)
	})
}

func TestAnUpgradeEndsNoWaitForARestore(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 2, Binary: lab.ReleasedBinary(t)})
	l.Kill(0, 1)
	l.Wipe(0)
	l.Wipe(1)
	l.Start(1)
	l.Binary = lab.Binary(t)
	l.Start(0)
	wantUnfounded(t, l, 0)
	agentOf(t, l, 0, 0).observeMany("meanwhile", 1)
	l.Stop(1)
	l.Start(1)
	wantUnfounded(t, l, 1, 0)
}

func TestANodeThatHasLostRecordsServesNoAgent(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 2, Agents: 2})
	revoked := agentOf(t, l, 0, 1)
	path := "/v1/claims/" + revoked.observeMany("s", 1)[0] + "?stale=true"
	l.Revoke(revoked.name, 0)
	awaitWhole(l)
	l.Stop(0, 1)
	for _, file := range []string{"learned", "recent"} {
		must(t, os.RemoveAll(filepath.Join(l.NodeDir(0), "records", file)))
	}
	for range 2 {
		l.Start(0)
		l.Await("listening", listening, 0)
		wantProblem(t, revoked.try(http.MethodGet, path, nil, nil), http.StatusServiceUnavailable, "lost some of the lab's records")
		wantProblem(t, revoked.try(http.MethodPost, "/v1/claims", observation("more"), nil), http.StatusServiceUnavailable, "lost some of the lab's records")
		l.Stop(0)
	}
	l.Start(0, 1)
	l.AwaitReady(0)
	revoked.call(http.StatusForbidden, http.MethodGet, path, nil, nil)
	get[object](agentOf(t, l, 0, 0), path)
}

func TestACopyFromTheLastRunShowsThoughItIsWrittenOverTheFolder(t *testing.T) {
	t.Parallel()
	t.Run("after a stop", func(t *testing.T) { writeACopyOverTheFolder(t, (*lab.Lab).Stop) })
	t.Run("after a crash", func(t *testing.T) { writeACopyOverTheFolder(t, (*lab.Lab).Kill) })
}

func writeACopyOverTheFolder(t *testing.T, end func(*lab.Lab, ...int)) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 3})
	awaitWhole(l)
	l.Kill(2)
	aside := filepath.Join(lab.Scratch(t), "copy")
	l.Pause(0)
	must(t, exec.Command("cp", "-a", l.NodeDir(0), aside).Run())
	l.Resume(0)
	a := agentOf(t, l, 0, 0)
	stored := a.observeMany("s", 5)
	l.Kill(1)
	end(l, 0)
	must(t, exec.Command("cp", "-a", aside+"/.", l.NodeDir(0)).Run())
	l.Start(0, 2)
	wantRefusalsFor(t, l, 3*time.Second, 0, 2)
	l.Start(1)
	l.AwaitReady(0)
	wantHeld(a, a.name, stored)
}

func TestSidesThatRetiredEachOtherMeetAgain(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.Up(t, lab.Plan{Nodes: 2})
		awaitWhole(l)
		l.Split(0)
		id := agentOf(t, l, 0, 0).publishAs(httpapi.Local, observation("s")).ID
		for node := range 2 {
			l.Administer(node, "retire", l.Nodes[1-node].Name, "--yes")
		}
		l.Kill(0, 1) // so that no link or dial is left
		l.Heal()
		l.Start(0, 1)
		l.Await("listening", listening, 1)
		eventually(t, "the other side's claim", func() bool {
			return agentOf(t, l, 1, 0).try(http.MethodGet, "/v1/claims/"+id+"?stale=true", nil, nil).Code == http.StatusOK
		})
	})
}

func TestANewNodeTakesNoClaimsUntilTwoZonesKnowOfIt(t *testing.T) {
	t.Parallel()
	l := upInZones(t, 3, 2)
	l.Kill(1)
	added := l.EnrolIn("north", 1)[0]
	l.Start(added)
	l.AwaitReady(added)
	a := agentOf(t, l, added, 0)
	wantProblem(t, a.try(http.MethodPost, "/v1/claims", observation("s"), nil), http.StatusServiceUnavailable, l.Nodes[1].Name, "echomem retire")
	agentOf(t, l, 0, 0).publishAs(httpapi.Local, observation("s"))
	l.Administer(0, "retire", l.Nodes[1].Name)
	for _, a := range []agent{a, agentOf(t, l, 0, 0)} {
		eventually(t, "a 201", func() bool {
			return a.try(http.MethodPost, "/v1/claims", observation("s"), nil).Code == http.StatusCreated
		})
	}
}

func TestZonesAreNotRequiredBehindANodesBack(t *testing.T) {
	t.Parallel()
	l := lab.New(t, lab.Plan{Nodes: 3})
	for node, zone := range []string{"east", "west", "west"} {
		l.Set(node, "zone = '"+zone+"'")
	}
	l.Start(l.All()...)
	awaitWhole(l)
	l.Kill(0)
	l.Await("missing it", func(s httpapi.Status) bool { return s.Connected == 2 }, 1)
	required := func() bool { return get[object](agentOf(t, l, 1, 0), "/v1/status")["zones_required"] == true }
	wantRefusal(t, l, 1, "reaches 2 of 3 nodes", "zones", "require", "--authority", filepath.Join(l.Dir, "authority.key"))
	same(t, "required", required(), false)
	l.Administer(1, "zones", "require", "--yes")
	same(t, "required with --yes", required(), true)
}

func TestNodesThatSwapZonesEnterThem(t *testing.T) {
	t.Parallel()
	l := upInZones(t, 2, 2)
	l.Stop(0, 1)
	zones := []string{"zone0", "zone1"}
	for node := range zones {
		path := filepath.Join(l.NodeDir(node), "settings.toml")
		settings, err := os.ReadFile(path)
		must(t, err)
		must(t, os.WriteFile(path, bytes.Replace(settings, []byte(zones[node]), []byte(zones[1-node]), 1), 0o600))
	}
	l.Start(0, 1)
	l.AwaitReady(0, 1)
	for node := range zones {
		eventually(t, "its new zone", func() bool { return get[object](agentOf(t, l, node, 0), "/v1/status")["zone"] == zones[1-node] })
	}
}

func TestTheOnlyHolderOfADrainFindsItsDamageFirst(t *testing.T) {
	t.Parallel()
	l, _ := damagedLab(t, 2, func(*lab.Lab) {})
	same(t, "drained", drains(t, l, 1, lab.Patience), true)
	l.Kill(1, 0)
	l.Verify(0)
}

func TestKnownDamageOutlastsARestart(t *testing.T) {
	t.Parallel()
	l, _ := damagedLab(t, 2, func(l *lab.Lab) { l.Stop(1) })
	eventually(t, "a warning", func() bool {
		_ = l.Nodes[0].As(0).Export(t.Context(), func(httpapi.Block) {}) // which meets the damage
		return fileHas(t, l.LogPath(0), "cannot be mended yet")
	})
	l.Stop(0)
	l.Start(0)
	l.Await("listening", listening, 0)
	metrics := agentOf(t, l, 0, 0).call(http.StatusOK, http.MethodGet, "/metrics", nil, nil).Body
	same(t, "known as damaged", bytes.Contains(metrics, []byte("echomem_log_damaged 1")), true)
	l.Start(1)
	wantMendedInPlace(t, l)
}

func TestARekeyedDiskOwesOnlyIfItIsOld(t *testing.T) {
	t.Parallel()
	for name, connected := range map[string]int{"whole": 4, "old": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := lab.Up(t, lab.Plan{Nodes: 5})
			awaitWhole(l)
			if dir := l.NodeDir(1); name == "old" { // the node is moved, and its first folder is then taken for it
				l.Stop(1)
				must(t, os.Rename(dir, dir+".first"))
				must(t, exec.Command("cp", "-a", dir+".first", dir).Run())
				l.Start(1)
				l.AwaitReady(1)
				time.Sleep(coverageExpires)
				l.Stop(1)
				must(t, os.RemoveAll(dir))
				must(t, os.Rename(dir+".first", dir))
			}
			l.Kill(4, 1)
			rekey(t, l, 1)(1)
			l.Start(1)
			l.AwaitReady(1)
			time.Sleep(coverageExpires)
			l.Await(name, func(s httpapi.Status) bool { return s.Connected == connected }, 0, 1)
		})
	}
}

// A container's entry point may do this at every start.
func TestANewOwnerAfterACrashRaisesNoDoubt(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 3})
	awaitWhole(l)
	l.Kill(0, 2)
	must(t, exec.Command("chown", "-R", "--reference", l.NodeDir(0), l.NodeDir(0)).Run())
	l.Start(0)
	l.AwaitReady(0)
}

func TestACopyThatIsWrittenOverAVolumeShows(t *testing.T) {
	t.Parallel()
	l, scratch := lab.New(t, lab.Plan{Nodes: 3}), lab.Scratch(t)
	volume, aside := filepath.Join(scratch, "volume"), filepath.Join(scratch, "copy")
	must(t, os.Mkdir(volume, 0o700))
	l.Start(1, 2)
	l.Serve = []string{"--data", volume}
	l.Start(0)
	awaitWhole(l)
	l.Kill(0, 2)
	must(t, exec.Command("cp", "-a", volume, aside).Run())
	must(t, exec.Command("cp", "-a", aside+"/.", volume).Run())
	l.Start(0)
	wantRefusalsFor(t, l, 3*time.Second, 0)
}
