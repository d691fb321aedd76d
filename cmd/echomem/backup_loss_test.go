package main

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/tools/backup"
)

// loseOldClaims backs up ten claims, loses them, and has the horizon pass them.
func (b *backedUp) loseOldClaims() {
	b.observe(10, year(2020))
	b.add()
	b.loseAllUnawares()
	b.observe(5, year(2021))
	b.expireAllBut(1)
}

func TestEachRunFailsAfterALossFromBeforeTheHorizon(t *testing.T) {
	b := newBackedUp(t)
	b.loseOldClaims()
	for range 3 {
		if added := b.add(); !added.Lost || !added.MayHaveExpired || added.Lacking != 10 {
			t.Fatalf("it added %+v", added)
		}
		_, err := b.sound().Forget(t.Context(), time.Now())
		must(t, err)
	}
	if r := b.restore(b.sound(), true); !r.Whole || r.Accepted != 11 {
		t.Fatalf("it restored %+v", r)
	}
	b.expireAllBut(1)
	if added := b.add(); added.Lost || added.Claims != 1 {
		t.Errorf("once they were restored and had expired, it added %+v", added)
	}
}

func TestARestoreFromOneFolderSatisfiesAnEarlierOne(t *testing.T) {
	b := newBackedUp(t)
	b.observe(10, year(2020))
	b.add()
	earlier := b.sound()
	b.dir += "-later"
	b.add()
	b.expectWholeRestore(b.sound(), false)
	b.expireAllBut(1)
	if added, err := earlier.Add(t.Context(), b.node, plainRun); err != nil || added.Lost || added.Claims != 1 {
		t.Errorf("it added %+v: %v", added, err)
	}
}

// stepwise starts a run that stops at the end of each pass. Each call of the result lets it go on to the next, or to its end.
func (b *backedUp) stepwise() (step func() (added backup.Added, ended bool)) {
	target, err := url.Parse(b.lab.Nodes[0].API)
	must(b.T, err)
	stopped, goOn, done := make(chan bool), make(chan bool), make(chan backup.Added)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/backup/bookmarks" {
			stopped <- true
			<-goOn
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
	}))
	b.Cleanup(proxy.Close)
	go func() {
		added, err := b.sound().Add(b.Context(), client.New(proxy.URL, b.lab.Nodes[0].Agents[0].Token), plainRun)
		if err != nil {
			b.Error(err)
		}
		done <- added
	}()
	<-stopped
	return func() (backup.Added, bool) {
		goOn <- true
		select {
		case <-stopped:
			return backup.Added{}, false
		case added := <-done:
			return added, true
		}
	}
}

func TestAnOvertakenRunRepeatsNoSnapshotFromBeforeItBegan(t *testing.T) {
	b := newBackedUp(t)
	finish := func(step func() (backup.Added, bool)) (added backup.Added) {
		for ended := false; !ended; {
			added, ended = step()
		}
		return added
	}
	first := b.stepwise()
	b.add()
	first()
	second := b.stepwise()
	b.observe(1, year(2020))
	last := b.stepwise()
	finish(second)
	last()
	finish(first) // which repeats the second's
	if added := finish(last); added.Claims != 1 {
		t.Errorf("it added %+v", added)
	}
}

func TestTheOperatorsWordExcusesOnlyOldClaims(t *testing.T) {
	for young := range 2 {
		t.Run("", func(t *testing.T) {
			b := newBackedUp(t)
			b.observe(young, time.Now())
			b.loseOldClaims()
			_, err := b.sound().Add(t.Context(), b.node, backup.AddOptions{AssumeExpired: true, Progress: noProgress})
			must(t, err)
			if added := b.add(); added.Lacking != uint64(young) || added.MayHaveExpired {
				t.Errorf("with %d young claims lost, it added %+v", young, added)
			}
		})
	}
}

func TestARestartAndADropBetweenTwoRunsFailNeither(t *testing.T) {
	b := newBackedUp(t)
	b.observe(10, year(2020))
	b.add()
	b.restartAfter(func() {})
	must(t, cluster.WaitReady(t.Context(), b.processes...))
	b.expireAllBut(1)
	if added := b.add(); added.Lost || added.Claims != 1 {
		t.Errorf("it added %+v", added)
	}
}

// atFirst has the proxy do something before it passes on the first call of a path.
func (b *backedUp) atFirst(path string, do func()) {
	b.before.Store(new(func(called string) {
		if called == path && b.before.Swap(nil) != nil {
			do()
		}
	}))
}

func TestARunFailsIfItsNodeIsEmptiedMeanwhile(t *testing.T) {
	for _, path := range []string{"/v1/backup/frames", "/v1/records"} {
		t.Run(path, func(t *testing.T) {
			b := newBackedUp(t)
			b.observe(10, year(2020))
			b.atFirst(path, func() { b.wipe() })
			if added, err := b.sound().Add(t.Context(), b.node, plainRun); client.TypeOf(err) != client.ProblemHistoryGone {
				t.Errorf("it added %+v: %v", added, err)
			}
		})
	}
}

func TestNoDropCutsAcrossASnapshot(t *testing.T) {
	b := newBackedUp(t)
	b.observe(10, year(2020))
	b.add()
	b.observe(10, year(2021))
	b.atFirst("/v1/backup/frames", func() { b.expireAllBut(1) })
	if added := b.add(); added.Lost || added.Claims != 1 {
		t.Errorf("it added %+v", added)
	}
}

func TestNoDropCutsAcrossASnapshotThatLacksClaims(t *testing.T) {
	b := newBackedUp(t)
	b.loseOldClaims()
	b.retain("--all")
	b.observe(10, year(2022))
	b.atFirst("/v1/backup/bookmarks", func() { b.expireAllBut(1) })
	if added := b.add(); added.Lacking != 10 || added.Claims != 11 {
		t.Errorf("it added %+v", added)
	}
}

func TestARunThatIsOvertakenEachTimeEndsWithTheNewestSnapshot(t *testing.T) {
	for passes, options := range map[int]backup.AddOptions{2: plainRun, 3: repairRun} {
		t.Run("", func(t *testing.T) {
			b := newBackedUp(t)
			b.observe(1, year(2020))
			b.add()
			marks, _ := filepath.Glob(filepath.Join(b.dir, "lab-*"))
			inUse, err := os.Open(marks[0]) // as by yet another run
			must(t, err)
			defer func() { must(t, inUse.Close()) }()
			must(t, syscall.Flock(int(inUse.Fd()), syscall.LOCK_SH))
			var overtaking sync.Mutex
			passed := 0
			b.before.Store(new(func(path string) {
				if path == "/v1/backup/bookmarks" && overtaking.TryLock() {
					defer overtaking.Unlock()
					if passed++; passed <= 2 { // a third would wait
						b.observe(1, year(2021))
						b.add()
					}
				}
			}))
			ctx, cancel := context.WithTimeout(t.Context(), scriptWait)
			defer cancel()
			added, err := b.sound().Add(ctx, b.node, options)
			if overtaking.Lock(); err != nil || added.Number != 4 || added.Claims != 3 || passed != passes {
				t.Fatalf("in %d passes it added %+v: %v", passed, added, err)
			}
			b.expectWholeRestore(b.sound(), true)
		})
	}
}

func TestEachRunFailsAfterALossOfRecords(t *testing.T) {
	b := newBackedUp(t)
	folder, image := filepath.Dir(b.dataDir()), filepath.Join(t.TempDir(), "image")
	b.restartAfter(func() { must(t, exec.Command("cp", "-a", folder, image).Run()) }, "--assume-ready")
	must(t, cluster.WaitReady(t.Context(), b.processes...))
	b.retain("--all")
	b.add()
	b.restartAfter(func() { must(t, errors.Join(os.RemoveAll(folder), os.Rename(image, folder))) }, "--assume-ready")
	for range 2 {
		if !b.add().LostRecords {
			t.Error("a run passed")
		}
	}
	if b.restore(b.sound(), true); b.add().LostRecords {
		t.Error("a run failed after the restore")
	}
}

func TestARepairedBackupIsSoundAgain(t *testing.T) {
	b := newBackedUp(t)
	for y := range 3 {
		b.observe(30, year(2020+y))
		b.add()
	}
	folder := b.spoil("packs", nil, zero)
	b.observe(1, year(2023))
	_, err := folder.Add(t.Context(), b.node, repairRun)
	must(t, err)
	if checked, err := folder.Check(t.Context(), noProgress); err != nil || checked.Damaged != 0 || checked.Replaced != 3 {
		t.Errorf("%+v: %v", checked, err)
	}
	b.expectWholeRestore(folder, false)
}

func TestARestoreFailsIfItsNodeIsEmptiedMeanwhile(t *testing.T) {
	b := newBackedUp(t)
	b.observe(10, year(2020))
	b.add()
	b.wipe()
	b.atFirst("/v1/restored", func() { b.wipe() })
	r, err := b.sound().Restore(t.Context(), b.node, backup.RestoreOptions{Progress: noProgress})
	if client.TypeOf(err) != client.ProblemHistoryGone || b.status().State == client.Ready {
		t.Errorf("it restored %+v: %v", r, err)
	}
}

func TestARestoreTakesNoDamagedClaimForHeld(t *testing.T) {
	for name, restore := range map[string]func(b *backedUp, export []byte) error{
		"a folder": func(b *backedUp, _ []byte) error {
			_, err := b.sound().Restore(b.Context(), b.node, backup.RestoreOptions{Progress: noProgress})
			return err
		},
		"an export": func(b *backedUp, export []byte) error {
			_, err := backup.Restore(b.Context(), b.node, bytes.NewReader(export), noProgress, nil)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBackedUp(t)
			block, err := b.node.Block(t.Context(), b.observe(10, year(2020))[5])
			must(t, err)
			b.add()
			var export bytes.Buffer
			_, err = backup.Export(t.Context(), b.node, &export, noProgress)
			must(t, err)
			logs, _ := filepath.Glob(filepath.Join(b.dataDir(), "log", "*.log"))
			content, err := os.ReadFile(logs[0])
			must(t, err)
			log, err := os.OpenFile(logs[0], os.O_WRONLY, 0)
			must(t, err)
			_, err = log.WriteAt([]byte{^block.Signature[0]}, int64(bytes.Index(content, block.Signature)))
			must(t, errors.Join(err, log.Close()))
			if restore(b, export.Bytes()) != nil { // the node has found the damage, and opened its store again
				must(t, restore(b, export.Bytes()))
			}
			var after strings.Builder
			if exported, err := backup.Export(t.Context(), b.node.With(client.Stale()), &after, noProgress); err != nil || exported.Blocks != 10 {
				t.Errorf("it then exported %+v: %v", exported, err)
			}
		})
	}
}

func TestReadsWaitUntilARestoreIsWhole(t *testing.T) {
	b := newBackedUp(t)
	id := b.observe(10, year(2020))[0]
	b.add()
	b.loseAllUnawares()
	agent := b.node.With(client.Operator(""), client.RetryFor(0))
	options := backup.RestoreOptions{Progress: noProgress}
	if _, err := b.sound().Restore(t.Context(), agent, options); client.TypeOf(err) != client.ProblemNotOperator || b.status().Claims != 0 {
		t.Fatalf("an agent's restore gave %v", err)
	}
	b.atFirst("/v1/restore/frames", func() {
		if _, err := agent.Claim(t.Context(), id); client.TypeOf(err) != client.ProblemCatchingUp {
			t.Errorf("a read during the restore gave %v", err)
		}
		b.observe(1, time.Now())
	})
	b.restore(b.sound(), false)
	_, err := agent.Claim(t.Context(), id)
	must(t, err)
	if r, err := b.sound().Restore(t.Context(), agent, options); err != nil || !r.Whole || b.status().Claims != 11 {
		t.Errorf("with nothing to bring, an agent's restore gave %+v: %v", r, err)
	}
}
