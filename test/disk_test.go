//go:build linux

package test

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

func TestFullDisk(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.New(t, lab.Plan{Nodes: 3})
		fill, free := l.SmallDisk(0, 256<<20)
		l.Start(l.All()...)
		l.AwaitReady(l.All()...)
		a := agentOf(t, l, 0, 0)
		acknowledged := a.observeMany("before", 2000)
		wantFull := func() {
			t.Helper()
			request := observation("large")
			request.Body = largeBody()
			for range 5000 { // room that the store had already taken may be used up first
				var c httpapi.Claim
				if reply := a.try(http.MethodPost, "/v1/claims", request, &c); reply.Code/100 != 2 {
					wantProblem(t, reply, http.StatusInsufficientStorage)
					return
				}
				acknowledged = append(acknowledged, c.ID)
			}
			t.Fatal("a full disk took 300 MB")
		}
		wantReads := func(query ...string) {
			t.Helper()
			held := map[string]bool{}
			for _, id := range a.claimIDs(append(query, "agent", a.name)...) {
				held[id] = true
			}
			for _, id := range acknowledged {
				if !held[id] {
					t.Fatalf("%s was acknowledged, and is not listed", id)
				}
			}
		}

		fill()
		wantFull()
		wantReads() // it lacks nothing yet
		l.AwaitAgreed(1, 2)
		agentOf(t, l, 1, 0).observeMany("elsewhere", 2000)
		time.Sleep(coverageExpires) // it has now been left behind, and has to say so
		wantFull()
		wantProblem(t, a.try(http.MethodGet, "/v1/claims/"+acknowledged[0], nil, nil), http.StatusServiceUnavailable, "full")
		wantReads("stale", "true")

		l.Kill(0) // it must also start on a full disk
		l.Start(0)
		l.Await("listening", listening, 0)
		wantFull()
		wantReads("stale", "true")

		free()
		l.AwaitAgreed(l.All()...)
		acknowledged = append(acknowledged, a.observeMany("after", 100)...)
		wantReads()
		l.Stop(0)
		l.Verify(0)
	})
}

func TestFullDiskUnderLoad(t *testing.T) {
	t.Parallel()
	lab.Isolate(t, func() {
		l := lab.New(t, lab.Plan{Nodes: 3})
		fill, free := l.SmallDisk(0, 512<<20)
		l.Start(l.All()...)
		l.AwaitReady(l.All()...)
		run, rng := record(t, l), rand.New(rand.NewPCG(*seed, 0))
		for round := range 3 * *rounds {
			lab.Linger(rng, 2*time.Second)
			fill()
			lab.Linger(rng, 4*time.Second)
			if round%3 == 1 {
				l.Kill(0)
				l.Start(0)
				lab.Linger(rng, 2*time.Second)
			}
			free()
		}
		run.check("publish 507")
	})
}

// storeFiles returns the files of a store that are not empty, relative to dir.
func storeFiles(t *testing.T, dir string) (names []string) {
	must(t, fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err == nil && info.Size() > 0 {
			names = append(names, name)
		}
		return err
	}))
	return names
}

// flipBit flips one bit in place, at a given share of the way through the
// file's content. Zeros at its end may be room that is not yet used.
func flipBit(t *testing.T, path string, share float64) string {
	content, err := os.ReadFile(path)
	must(t, err)
	at := int(share * float64(max(0, len(bytes.TrimRight(content, "\x00"))-1)))
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	must(t, err)
	_, err = file.WriteAt([]byte{content[at] ^ 1<<(at%8)}, int64(at))
	must(t, err)
	must(t, file.Close())
	return fmt.Sprintf("byte %d of %d", at, len(content))
}

// everything is all that a node can be asked about its claims.
type everything struct {
	Claims   map[string]httpapi.Claim
	Findings map[string]httpapi.Finding
	Blocks   map[string]httpapi.Block
}

// readEverything goes on as far as the node answers.
func readEverything(a agent) (e everything, whole bool) {
	e = everything{map[string]httpapi.Claim{}, map[string]httpapi.Finding{}, map[string]httpapi.Block{}}
	keep := func(page httpapi.Page) {
		for _, c := range page.Claims {
			e.Claims[c.ID] = c
		}
		for _, f := range page.Findings {
			e.Findings[f.ID] = f
		}
	}
	ctx := a.t.Context()
	whole = a.Pages(ctx, "/v1/claims?limit=1000", keep) == nil && a.Pages(ctx, "/v1/findings?limit=1000", keep) == nil &&
		a.Pages(ctx, "/v1/findings?limit=1000&prefix=s", keep) == nil && a.Export(ctx, func(b httpapi.Block) { e.Blocks[b.ID] = b }) == nil
	return e, whole
}

// awaitEverything wants no wrong answer, and in the end all the right ones.
func awaitEverything(a agent, want everything) {
	t := a.t
	t.Helper()
	for began := time.Now(); time.Since(began) < lab.Patience && !t.Failed(); time.Sleep(50 * time.Millisecond) {
		got, whole := readEverything(a)
		for id, c := range got.Claims {
			same(t, "claim", c, want.Claims[id])
		}
		for id, f := range got.Findings {
			same(t, "finding", f, want.Findings[id])
		}
		for id, b := range got.Blocks {
			same(t, "block", b, want.Blocks[id])
		}
		if whole {
			same(t, "claims, findings and blocks", []int{len(got.Claims), len(got.Findings), len(got.Blocks)}, []int{len(want.Claims), len(want.Findings), len(want.Blocks)})
			return
		}
	}
	t.Fatal("the node was not repaired")
}

// One bit is flipped in each file of a store in turn, log and indexes alike,
// while the node is stopped and while it runs.
func TestFlippedBits(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 2})
	for _, a := range agentsOf(t, l, 0)[:3] {
		var children []httpapi.Request
		roots := a.observeMany("s", 400)
		for i, id := range roots[1:] {
			children = append(children, relayOf(id), derivation(fmt.Sprint("s", i), id, roots[i]))
		}
		a.batchAs(httpapi.Stored, children...)
	}
	l.AwaitAgreed(0, 1)
	want, _ := readEverything(agentOf(t, l, 1, 0))
	same(t, "claims", len(want.Claims), 3*(400+2*399))
	l.Stop(0)
	putBack, rng := l.Copy(0), rand.New(rand.NewPCG(*seed, 0))
	for _, name := range storeFiles(t, l.DataDir(0)) {
		for i, share := range sized([]float64{rng.Float64(), rng.Float64()}, []float64{rng.Float64(), rng.Float64(), 0, 0, 1, 1, rng.Float64(), rng.Float64()}) {
			putBack()
			putBack = l.Copy(0)
			path, running := filepath.Join(l.DataDir(0), name), i%2 == 1
			if running {
				l.Start(0)
				l.AwaitReady(0)
			}
			if _, err := os.Stat(path); err == nil { // a start may have replaced it
				t.Logf("%s, %s, running: %v", name, flipBit(t, path, share), running)
			}
			if !running {
				if out, err := l.Command(httpapi.Client{}, "verify", "--dir", l.NodeDir(0)).CombinedOutput(); err == nil {
					t.Errorf("verify did not find it: %s", out)
				}
				l.Start(0)
			}
			awaitEverything(agentOf(t, l, 0, 0), want)
			l.AwaitAgreed(0, 1)
			l.Stop(0)
		}
	}
}

// A damaged claim takes its descendants with it until it has been fetched again.
func TestFlippedBitsUnderLoad(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 3})
	run, rng := record(t, l), rand.New(rand.NewPCG(*seed, 0))
	for round := range 4 * *rounds {
		lab.Linger(rng, 2*time.Second)
		l.AwaitAgreedBefore(history.Now(), l.All()...) // so the bit is in no claim's only copy
		segments, err := filepath.Glob(filepath.Join(l.DataDir(0), "log", "*.log"))
		must(t, err)
		t.Log(flipBit(t, segments[0], rng.Float64()/2))
		if round%2 == 1 {
			l.Kill(0)
			l.Start(0)
		}
		eventually(t, "a whole export", func() bool { return l.Nodes[0].As(0).Export(t.Context(), func(httpapi.Block) {}) == nil })
	}
	run.check()
}

func fileHas(t *testing.T, path, text string) bool {
	content, err := os.ReadFile(path)
	must(t, err)
	return bytes.Contains(content, []byte(text))
}
