//go:build linux

// Package lab runs a cluster of real echomem processes for a test, and does to
// it what happens to machines. It uses only the program's documented commands:
// the product has no fault hooks.
package lab

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lengthy"
	"tallowreach.example/echomem/test/workload"
)

// Patience bounds every wait. It is the promise's 60 s.
const Patience = time.Minute

// Plan describes a lab.
type Plan struct {
	Nodes  int
	Agents int // on each node; 0 leaves the program's default
	// Hosts is how many hosts the nodes are dealt to; 0 gives each its own.
	Hosts int
	// Binary is the program to run; empty means the product as it is.
	Binary string
	// Init and Serve hold further arguments of `cluster init` and `serve`.
	Init, Serve []string
	// Env holds further variables for the nodes, as NAME=VALUE.
	Env []string
	// MixedVerifiers hides processor features from two nodes in three, so that each way to check a signature is in use.
	MixedVerifiers bool
	// RenewPolicy has the policy of retention signed afresh before each fault. That brings
	// a cut, where a large store would otherwise wait until a quarter of it is due.
	RenewPolicy bool
	// Quick keeps the test in a plain `go test`. Any other lab makes its test a lengthy one.
	Quick bool
}

// Lab is a cluster that a test owns. Its methods belong to the test's goroutine.
type Lab struct {
	Plan
	Dir   string
	Nodes []httpapi.Node
	// Ephemeral names those of EnrolEphemeral.
	Ephemeral []string
	// Recorder, if set, is told of each fault.
	Recorder *history.Recorder
	// StopAgents ends the load on a node until resume is called.
	StopAgents func(node int) (resume func())

	t          testing.TB
	processes  []*process // nil where stopped
	realDisks  map[int]bool
	reserved   bool            // it has its share of the processors
	diskLostAt history.Time    // the latest loss of a disk, if any
	policy     *history.Policy // of retention, if one has been set
}

// New runs `cluster init` and starts nothing.
func New(t testing.TB, plan Plan) *Lab {
	t.Helper()
	if !plan.Quick {
		lengthy.Test(t)
	}
	if plan.Binary == "" {
		plan.Binary = Binary(t)
	}
	if plan.Hosts == 0 {
		plan.Hosts = plan.Nodes
	}
	l := &Lab{Plan: plan, Dir: filepath.Join(Scratch(t), "lab"), t: t, realDisks: map[int]bool{}, processes: make([]*process, plan.Nodes)}
	var hosts []string
	for i := range plan.Hosts {
		hosts = append(hosts, hostAddress(i))
	}
	args := []string{"cluster", "init", "--dir", l.Dir, "--nodes", strconv.Itoa(plan.Nodes),
		"--hosts", strings.Join(hosts, ","), "--port", strconv.Itoa(FreePorts(t, 2*plan.Nodes))}
	if plan.Agents > 0 {
		args = append(args, "--agents-per-node", strconv.Itoa(plan.Agents))
	}
	l.MustRun(httpapi.Client{}, append(args, plan.Init...)...)
	var err error
	l.Nodes, err = httpapi.LoadCluster(filepath.Join(l.Dir, "cluster.json"))
	l.must(err)
	t.Cleanup(func() {
		l.Kill(l.All()...)
		if t.Failed() {
			l.showLogs()
		}
	})
	return l
}

func hostAddress(i int) string { return fmt.Sprintf("127.1.%d.%d", i/250, 1+i%250) }

// Up is New, with all nodes started at once and ready.
func Up(t testing.TB, plan Plan) *Lab {
	t.Helper()
	l := New(t, plan)
	l.Start(l.All()...)
	l.AwaitReady(l.All()...)
	return l
}

// Scratch returns a folder that is removed after the test, unless it fails:
// the nodes' logs and the history are then the evidence.
func Scratch(t testing.TB) string {
	dir, err := os.MkdirTemp("", "echomem-"+strings.ReplaceAll(t.Name(), "/", "-")+"-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("kept %s", dir)
		} else if err := os.RemoveAll(dir); err != nil {
			t.Error(err)
		}
	})
	return dir
}

// Add takes charge of a node that was enrolled later, and returns its number.
func (l *Lab) Add(node httpapi.Node) int {
	l.Nodes, l.processes = append(l.Nodes, node), append(l.processes, nil)
	return len(l.Nodes) - 1
}

// All returns the number of every node.
func (l *Lab) All() []int {
	all := make([]int, len(l.Nodes))
	for i := range all {
		all[i] = i
	}
	return all
}

// NodeDir returns a node's folder.
func (l *Lab) NodeDir(node int) string { return filepath.Join(l.Dir, l.Nodes[node].Dir) }

// DataDir returns the folder of a node's store.
func (l *Lab) DataDir(node int) string { return filepath.Join(l.NodeDir(node), "data") }

// Set adds a line to the settings of a node that has not started.
func (l *Lab) Set(node int, line string) {
	path := filepath.Join(l.NodeDir(node), "settings.toml")
	settings, err := os.ReadFile(path)
	l.must(err)
	l.must(os.WriteFile(path, append(settings, line+"\n"...), 0o600))
}

// Command prepares a command of the program that talks to a node as the given client.
func (l *Lab) Command(as httpapi.Client, args ...string) *exec.Cmd {
	return l.command(l.t.Context(), as, args...)
}

func (l *Lab) command(ctx context.Context, as httpapi.Client, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, l.Binary, args...)
	cmd.Env = append(os.Environ(), "ECHOMEM_API="+as.Base, "ECHOMEM_TOKEN="+as.Token, "ECHOMEM_IMPORT_AS=mine")
	return cmd
}

// MustRun runs a command that has to succeed, and returns its standard output.
func (l *Lab) MustRun(as httpapi.Client, args ...string) []byte {
	l.t.Helper()
	out, err := l.output(as, args...)
	l.must(err)
	return out
}

func (l *Lab) output(as httpapi.Client, args ...string) ([]byte, error) {
	cmd := l.Command(as, args...)
	var stderr strings.Builder
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("echomem %s: %w\n%s%s", strings.Join(args, " "), err, out, stderr.String())
	}
	return out, nil
}

// MustImport runs `import`, which has to succeed, or else to say only that the lab holds the very same report.
func (l *Lab) MustImport(as httpapi.Client, args ...string) {
	l.t.Helper()
	out, err := l.Command(as, append([]string{"import"}, args...)...).CombinedOutput()
	if err != nil && !strings.Contains(string(out), "added nothing, as named above") {
		l.t.Fatalf("echomem import %s: %v\n%s", strings.Join(args, " "), err, out)
	}
}

// verifiedAtOnce is small, since `verify` uses several cores itself.
const verifiedAtOnce = 4

// Verify runs `verify` on stopped nodes, which must be sound.
func (l *Lab) Verify(nodes ...int) {
	l.t.Helper()
	var all errgroup.Group
	all.SetLimit(verifiedAtOnce)
	for _, node := range nodes {
		all.Go(func() error {
			_, err := l.output(httpapi.Client{}, "verify", "--dir", l.NodeDir(node))
			return err
		})
	}
	l.must(all.Wait())
}

// Statuses asks the given nodes, for digests of the ids older than before, or of all if that is 0.
func (l *Lab) Statuses(before history.Time, nodes ...int) []httpapi.Status {
	var asked []httpapi.Node
	for _, node := range nodes {
		asked = append(asked, l.Nodes[node])
	}
	return workload.Statuses(context.Background(), asked, before)
}

// Status asks one node. If it fails, State is the error.
func (l *Lab) Status(node int) httpapi.Status { return l.Statuses(0, node)[0] }

// Await waits until all of the nodes' statuses are as wanted.
func (l *Lab) Await(what string, wanted func(httpapi.Status) bool, nodes ...int) {
	l.t.Helper()
	for _, node := range nodes {
		l.await(what, func(s []httpapi.Status) bool { return wanted(s[0]) }, 0, node)
	}
}

// Listening reports whether the node answered at all.
func Listening(s httpapi.Status) bool { return s.Digest != "" }

// AwaitReady waits until the nodes are ready.
func (l *Lab) AwaitReady(nodes ...int) {
	l.t.Helper()
	l.Await("ready", func(s httpapi.Status) bool { return s.State == httpapi.Ready }, nodes...)
}

// AwaitAgreed waits until the nodes are ready and have the same digest.
func (l *Lab) AwaitAgreed(nodes ...int) {
	l.t.Helper()
	l.AwaitAgreedBefore(0, nodes...)
}

// AwaitAgreedBefore is AwaitAgreed for busy nodes: it compares only the ids older than before.
func (l *Lab) AwaitAgreedBefore(before history.Time, nodes ...int) {
	l.t.Helper()
	l.await("agreed", workload.Agreed, before, nodes...)
}

func (l *Lab) await(what string, done func([]httpapi.Status) bool, before history.Time, nodes ...int) {
	l.t.Helper()
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		statuses := l.Statuses(before, nodes...)
		if done(statuses) {
			return
		}
		if time.Since(began) > Patience {
			l.t.Fatalf("not %s after %v: %+v", what, Patience, statuses)
		}
	}
}

func (l *Lab) must(err error) {
	l.t.Helper()
	if err != nil {
		l.t.Fatal(err)
	}
}

// record notes something that was done to a node from start until now.
func (l *Lab) record(e history.Event, start history.Time) {
	if l.Recorder != nil {
		e.Start, e.End = start, history.Now()
		l.Recorder.Record(e)
	}
}
