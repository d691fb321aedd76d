package main

import (
	"context"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/node"
	"tallowreach.example/echomem/internal/tools/backup"
	"tallowreach.example/echomem/internal/tools/load/corpus"
	"tallowreach.example/echomem/test/lengthy"
)

// A backedUp is a lab of one node behind a proxy, and a folder of its backups.
type backedUp struct {
	*testing.T
	lab       *cluster.Cluster
	processes []*cluster.Process
	node      *client.Client
	dir       string
	// traffic counts the bytes of bodies, both ways. The proxy refuses a request of over limit bytes, unless that is 0.
	traffic, limit atomic.Int64
	published      int
	// before, if set, is told the path of each request that the proxy is about to pass on.
	before atomic.Pointer[func(path string)]
}

type countingWriter struct {
	http.ResponseWriter
	bytes *atomic.Int64
}

func (w countingWriter) Write(p []byte) (int, error) {
	w.bytes.Add(int64(len(p)))
	return w.ResponseWriter.Write(p)
}

func newBackedUp(t *testing.T) *backedUp {
	return backedUpUnder(t, identity.NewAuthority())
}

func backedUpUnder(t *testing.T, authority *identity.Authority) *backedUp {
	t.Parallel()
	b := &backedUp{T: t, dir: filepath.Join(t.TempDir(), "backups")}
	b.lab, b.processes = startClusterUnder(t, cluster.Plan{Nodes: 1, AgentsPerNode: 3}, authority)
	target, err := url.Parse(b.lab.Nodes[0].API)
	must(t, err)
	onward := httputil.NewSingleHostReverseProxy(target)
	onward.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if limit := b.limit.Load(); limit > 0 && r.ContentLength > limit {
			w.WriteHeader(http.StatusRequestEntityTooLarge)
			return
		}
		if before := b.before.Load(); before != nil {
			(*before)(r.URL.Path)
		}
		b.traffic.Add(r.ContentLength)
		onward.ServeHTTP(countingWriter{w, &b.traffic}, r)
	}))
	t.Cleanup(proxy.Close)
	operator, err := node.ReadOperatorToken(filepath.Join(b.lab.Dir, "nodes", b.lab.Nodes[0].Name))
	must(t, err)
	b.node = client.New(proxy.URL, b.lab.Nodes[0].Agents[0].Token, client.RetryFor(scriptWait), client.Operator(operator))
	return b
}

// observe publishes claims a second apart, and returns their ids.
func (b *backedUp) observe(n int, from time.Time) (ids []string) {
	text, requests := corpus.New(uint64(b.published)), make([]client.Request, n)
	for i := range requests {
		b.published++
		requests[i] = client.Request{Kind: client.Observe, Subject: fmt.Sprint("s", b.published), Verdict: "v", Body: text.Body(corpus.Scanner), At: from.Add(time.Duration(i) * time.Second)}
	}
	return b.publish(requests)
}

func (b *backedUp) follow(kind client.Kind, parents ...string) []string {
	var requests []client.Request
	for _, parent := range parents {
		requests = append(requests, client.Request{Kind: kind, Parents: []string{parent}})
	}
	return b.publish(requests)
}

func (b *backedUp) publish(requests []client.Request) (ids []string) {
	for batch := range slices.Chunk(requests, client.MaxBatch) {
		results, err := b.node.PublishBatch(b.Context(), batch)
		must(b.T, err)
		for _, result := range results {
			if result.Error != nil {
				b.Fatal(result.Error)
			}
			ids = append(ids, result.ID)
		}
	}
	return ids
}

func year(y int) time.Time { return time.Date(y, 1, 1, 0, 0, 0, 0, time.UTC) }

func noProgress(int64, int64) {}

var plainRun, repairRun = backup.AddOptions{Progress: noProgress}, backup.AddOptions{Repair: true, Progress: noProgress}

func (b *backedUp) sound() *backup.Folder {
	return backup.NewFolder(b.dir, func(file string, cause error) { b.Errorf("%s: %v", file, cause) })
}

func (b *backedUp) add() backup.Added {
	b.traffic.Store(0)
	added, err := b.sound().Add(b.Context(), b.node, plainRun)
	must(b.T, err)
	return added
}

// addLessDictionaries returns what a run wrote and moved, but for any dictionary that is new. The node makes those in its own time.
func (b *backedUp) addLessDictionaries() (added backup.Added, moved int64) {
	earlier := b.files()
	added = b.add()
	moved = b.traffic.Load()
	for path := range b.files() {
		if !strings.Contains(path, "/dictionaries/") || !earlier[path].IsZero() {
			continue
		}
		info, err := os.Stat(path)
		must(b.T, err)
		added.Bytes -= info.Size()
		if !strings.Contains(path, "/copies/") {
			moved -= info.Size()
		}
	}
	return added, moved
}

func (b *backedUp) restore(folder *backup.Folder, latest bool) backup.FolderRestored {
	b.traffic.Store(0)
	r, err := folder.Restore(b.Context(), b.node, backup.RestoreOptions{Latest: latest, Progress: noProgress, OnRefusal: func(id, cause string) { b.Error(id, cause) }})
	must(b.T, err)
	return r
}

func (b *backedUp) status() client.Status {
	status, err := b.node.Status(b.Context())
	must(b.T, err)
	return status
}

// wipe empties the node's disk, and returns its last status.
func (b *backedUp) wipe() client.Status { return b.wipeAndStartWith() }

func (b *backedUp) wipeAndStartWith(flags ...string) client.Status {
	last := b.status()
	b.restartAfter(func() { must(b.T, os.RemoveAll(b.dataDir())) }, flags...)
	return last
}

func (b *backedUp) dataDir() string {
	return filepath.Join(b.lab.Dir, "nodes", b.lab.Nodes[0].Name, "data")
}

func (b *backedUp) restartAfter(meanwhile func(), flags ...string) {
	must(b.T, b.processes[0].Stop())
	meanwhile()
	binary, err := exec.LookPath("echomem")
	must(b.T, err)
	b.processes[0], err = b.lab.Start(b.lab.Nodes[0], cluster.Launch{Binary: binary, Args: flags})
	must(b.T, err)
}

func (b *backedUp) expectWholeRestore(folder *backup.Folder, latest bool) {
	b.Helper()
	was := b.wipe()
	if r := b.restore(folder, latest); !r.Whole || r.Accepted != int64(was.Claims) || b.status().Digest != was.Digest {
		b.Fatalf("of %d claims it restored %+v", was.Claims, r)
	}
}

// files returns when each of the folder's was written.
func (b *backedUp) files() map[string]time.Time {
	files := map[string]time.Time{}
	must(b.T, filepath.Walk(b.dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			files[path] = info.ModTime()
		}
		return err
	}))
	return files
}

// damage flips a bit in some files, and returns a Folder that must name each of them by the end of the test.
func (b *backedUp) damage(chosen func(path string) bool) *backup.Folder {
	unnamed := map[string]bool{}
	for path := range b.files() {
		if chosen(path) {
			content, err := os.ReadFile(path)
			must(b.T, err)
			content[len(content)/2] ^= 1
			must(b.T, os.WriteFile(path, content, 0o600))
			unnamed[path] = true
		}
	}
	if len(unnamed) == 0 {
		b.Fatal("there is no such file to damage")
	}
	b.Cleanup(func() {
		if len(unnamed) > 0 {
			b.Errorf("nobody named %v", unnamed)
		}
	})
	return backup.NewFolder(b.dir, func(file string, _ error) { delete(unnamed, file) })
}

func TestABackupCostsWhatIsNewAndChangesNoFile(t *testing.T) {
	b := newBackedUp(t)
	b.observe(1000, year(2020))
	b.add()
	ids := b.observe(20_000, year(2021))
	b.add()
	whole, files := b.traffic.Load(), b.files()
	if again, moved := b.addLessDictionaries(); again.New != 0 || again.Bytes > 5<<10 || moved > 4<<10 {
		t.Errorf("with nothing new it moved %d bytes: %+v", moved, again)
	}
	b.observe(3, year(2021).Add(time.Hour))
	b.follow(client.Relay, ids[:2]...)
	if next, moved := b.addLessDictionaries(); next.New != 5 || next.Bytes > 30<<10 || moved > 64<<10 {
		t.Errorf("for 5 claims it moved %d bytes of %d: %+v", moved, whole, next)
	}
	now := b.files()
	for path, written := range files {
		if !now[path].Equal(written) {
			t.Errorf("%s has changed", path)
		}
	}
	b.expectWholeRestore(b.sound(), false)
	if r := b.restore(b.sound(), false); !r.Whole || b.traffic.Load() > 21*r.Accepted { // their keys
		t.Errorf("restoring again moved %d bytes of %d: %+v", b.traffic.Load(), whole, r)
	}
}

func TestABackupAndARestorePassAProxysLimit(t *testing.T) {
	lengthy.Test(t)
	b := newBackedUp(t)
	b.follow(client.Relay, b.observe(8000, year(2021))[:1000]...)
	b.limit.Store(32 << 10)
	b.add()
	b.expectWholeRestore(b.sound(), false)
	if r := b.restore(b.sound(), false); !r.Whole || r.Accepted != 9000 {
		t.Errorf("restoring again gave %+v", r)
	}
}

func (b *backedUp) retain(flags ...string) {
	retain := exec.Command("echomem", append([]string{"retain", "--authority", filepath.Join(b.lab.Dir, "authority.key")}, flags...)...)
	retain.Env = mcpProcess(b.processes[0], 0).Env
	must(b.T, retain.Run())
}

// expireAllBut sets the smallest policy, and waits until so many claims are left.
func (b *backedUp) expireAllBut(left uint64) {
	b.retain("--claims", "1", "--step", "1s", "--now", "--yes")
	for deadline := time.Now().Add(scriptWait); b.status().Claims != left && time.Now().Before(deadline); {
		time.Sleep(20 * time.Millisecond)
	}
}

func TestForgettingKeepsTheLastSoundSnapshot(t *testing.T) {
	b := newBackedUp(t)
	ids := b.observe(100, year(2021))
	b.follow(client.Relay, ids[7])
	b.add()
	earlier := b.files()
	b.expireAllBut(2)
	b.add() // moves the survivors to a new pack
	folder := b.damage(func(path string) bool { return strings.Contains(path, "/packs/") && earlier[path].IsZero() })
	if gone, err := folder.Forget(t.Context(), time.Now()); err == nil || gone.Bytes > 0 {
		t.Errorf("with its newest snapshot damaged it forgot %+v", gone)
	}
	b.wipeAndStartWith("--assume-ready")
	if added, err := folder.Add(t.Context(), b.node, repairRun); err == nil {
		t.Errorf("a node that lacks the damaged claims repaired them: %+v", added)
	}
	_, _ = folder.Forget(t.Context(), time.Now())
	if r := b.restore(folder, false); !r.Whole || b.status().Claims < 2 {
		t.Errorf("it restored %+v", r)
	}
	if _, err := folder.Add(t.Context(), b.node, repairRun); err != nil {
		t.Errorf("a repair after the restore: %v", err)
	}
}

func TestForgettingKeepsWhatStandsInForADamagedOldSnapshot(t *testing.T) {
	b := newBackedUp(t)
	ids := b.observe(100, year(2021))
	b.add()
	b.follow(client.Relay, ids[7])
	b.add()
	earlier := b.files()
	b.expireAllBut(2)
	b.add() // moves the survivors to a new pack
	then := time.Now()
	folder := b.damage(func(path string) bool { return strings.Contains(path, "/packs/") && earlier[path].IsZero() })
	b.observe(1, time.Now()) // or the repair would write the same pack again
	if _, err := folder.Add(t.Context(), b.node, repairRun); err != nil {
		t.Fatal(err)
	}
	if gone, err := folder.Forget(t.Context(), then); err != nil || gone.Snapshots != 1 || gone.Kept != 3 {
		t.Errorf("with the oldest snapshot that stays damaged, it forgot %+v: %v", gone, err)
	}
	if gone, err := folder.Forget(t.Context(), time.Now()); err != nil || gone.Kept != 1 {
		t.Errorf("once that one is too old, it forgot %+v: %v", gone, err)
	}
}

func TestForgettingFreesWhatHasExpiredAndKeepsTheSurvivors(t *testing.T) {
	b := newBackedUp(t)
	ids := b.observe(3000, year(2021))
	first := b.add()
	b.follow(client.Relay, ids[7], ids[2000])
	b.follow(client.Retract, ids[1000])
	b.add()
	b.expireAllBut(6)
	// The three old survivors now lie in a later pack than their children.
	if thinned := b.add(); thinned.Claims != 6 || thinned.New != 3 || thinned.Lacking != 0 {
		t.Fatalf("after the drop: %+v", thinned)
	}
	if gone, err := b.sound().Forget(t.Context(), time.Now()); err != nil || gone.Kept != 1 || gone.Bytes < first.Bytes/3 {
		t.Errorf("of %d bytes it forgot %+v: %v", first.Bytes, gone, err)
	}
	b.expectWholeRestore(b.sound(), false)
}

func TestARetractionOutlastsItsPack(t *testing.T) {
	b := newBackedUp(t)
	ids := b.observe(10, year(2021))
	b.add()
	earlier := b.files()
	b.follow(client.Retract, ids[0])
	lost := b.observe(20, year(2022))
	b.add()
	second := b.files()
	b.follow(client.Relay, lost[0], ids[1])
	b.add()
	inSecond := func(large bool) func(string) bool {
		return func(path string) bool {
			info, _ := os.Stat(path)
			return strings.Contains(path, "/packs/") && earlier[path].IsZero() && !second[path].IsZero() && info.Size() > 4<<10 == large
		}
	}
	b.wipe()
	r := b.restore(b.damage(inSecond(true)), false)
	retracted, err := b.node.With(client.Stale()).Claim(t.Context(), ids[0])
	must(t, err)
	if retracted.WithdrawnBy == "" || r.Whole || r.Orphaned != 1 || len(r.LostRetractions) > 0 || b.status().Claims != 12 || b.status().State == client.Ready {
		t.Errorf("it restored %+v, with %+v, to %+v", r, retracted, b.status())
	}
	b.wipe()
	if r := b.restore(b.damage(inSecond(false)), false); r.Whole || len(r.LostRetractions) != 1 {
		t.Errorf("with its spare gone too, it restored %+v", r)
	}
}

func TestNoOneDamagedFileButAPackCostsAClaim(t *testing.T) {
	b := newBackedUp(t)
	b.observe(12_000, year(2021))
	b.add()
	for _, kind := range []string{"dictionaries", "trees", "records", "snapshots"} {
		if _, err := os.Stat(filepath.Join(b.dir, kind)); err != nil {
			t.Fatal(err)
		}
	}
	b.expectWholeRestore(b.damage(func(path string) bool {
		return !strings.Contains(path, "/packs/") && !strings.Contains(path, "/copies/")
	}), false)
	was := b.wipe()
	r := b.restore(b.damage(func(path string) bool { return strings.Contains(path, "/copies/snapshots/") }), false)
	if r.Whole || b.status().Digest != was.Digest {
		t.Errorf("with no snapshot it restored %+v", r)
	}
	if gone, err := backup.NewFolder(b.dir, func(string, error) {}).Forget(t.Context(), time.Now()); err == nil || gone.Bytes > 0 {
		t.Errorf("with no snapshot it forgot %+v", gone)
	}
}

func TestARepairFetchesWhatACheckFindsDamaged(t *testing.T) {
	b := newBackedUp(t)
	b.follow(client.Retract, b.observe(5000, year(2021))[0])
	b.add()
	folder := b.damage(func(path string) bool { return !strings.Contains(path, "/copies/") })
	if checked, err := folder.Check(t.Context(), noProgress); err != nil || checked.Damaged == 0 {
		t.Fatalf("%+v: %v", checked, err)
	}
	if added, err := folder.Add(t.Context(), b.node, repairRun); err != nil || added.New == 0 || added.Claims != 5001 {
		t.Fatalf("%+v: %v", added, err)
	}
	b.expectWholeRestore(b.sound(), true)
	_, err := b.sound().Forget(t.Context(), time.Now())
	must(t, err)
	_, err = b.sound().Check(t.Context(), noProgress)
	must(t, err)
}

func TestRunsThatOverlapOrStopLeaveASoundBackup(t *testing.T) {
	b := newBackedUp(t)
	b.add()
	ctx, stop := context.WithCancel(t.Context())
	var others sync.WaitGroup
	defer others.Wait()
	defer stop()
	for role := range 3 {
		others.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				short, cancel := context.WithTimeout(ctx, time.Millisecond<<(i%12))
				var err error
				var added backup.Added
				if role > 0 {
					added, err = b.sound().Add(short, b.node, plainRun)
				} else if _, err = b.sound().Forget(short, time.Now()); err == nil {
					_, err = b.sound().Check(short, noProgress)
				}
				if err != nil && short.Err() == nil || added.Lacking > 0 {
					t.Errorf("%+v: %v", added, err)
				}
				cancel()
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	for i := range 30 {
		b.follow(client.Relay, b.observe(200, year(2000+i%7))...)
		if i%10 == 0 {
			b.add()
		}
	}
	stop()
	others.Wait()
	b.add()
	b.expectWholeRestore(b.sound(), false)
}
