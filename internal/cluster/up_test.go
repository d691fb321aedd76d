//go:build linux

package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/node"
	"tallowreach.example/echomem/test/lab"
)

// up is a run of `echomem cluster up`.
type up struct {
	*exec.Cmd
	t      *testing.T
	output string // a file
}

func startUp(t *testing.T, args ...string) *up {
	u := &up{exec.CommandContext(t.Context(), lab.Binary(t), append([]string{"cluster", "up"}, args...)...), t, filepath.Join(t.TempDir(), "output")}
	file := must(os.Create(u.output))
	defer func() { _ = file.Close() }()
	u.Stdout, u.Stderr = file, file
	u.Cancel = func() error { return u.Process.Signal(syscall.SIGTERM) }
	if err := u.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = u.Wait() })
	return u
}

// await returns the pattern's last group once the output matches.
func (u *up) await(pattern string) string {
	u.t.Helper()
	var match []string
	becomes(u.t, "", func() string {
		output := string(must(os.ReadFile(u.output)))
		if match = regexp.MustCompile(pattern).FindStringSubmatch(output); match == nil {
			return fmt.Sprintf("without %q: %s", pattern, output)
		}
		return ""
	})
	return match[len(match)-1]
}

func answers(n cluster.Node) bool {
	_, err := n.Client(0, client.RetryFor(0)).Health(context.Background())
	return err == nil
}

func echomem(t *testing.T, args ...string) (string, error) {
	output, err := exec.CommandContext(t.Context(), lab.Binary(t), args...).CombinedOutput()
	return string(output), err
}

func TestUpOutlivesAKilledNodeAndStopsTheRestCleanly(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "a lab")
	u := startUp(t, "--dir", dir, "--nodes", "3", "--port", strconv.Itoa(reservePorts(t, 6)))
	u.await("3 nodes ready")
	r := &running{Cluster: must(cluster.Load(dir)), t: t}

	for _, command := range []string{"serve", "verify"} {
		if output, err := echomem(t, command, "--dir", r.NodeDir(r.Nodes[0])); err == nil || !strings.Contains(output, "in use by process") {
			t.Errorf("%s on a running node: %v, %s", command, err, output)
		}
	}
	for cause, args := range map[string][]string{"running already": {}, "3 nodes, not 5": {"--nodes", "5"}, "belongs to this machine": {"--host", "127.0.0.9"}} {
		if output, err := echomem(t, append([]string{"cluster", "up", "--dir", dir}, args...)...); err == nil || !strings.Contains(output, cause) {
			t.Errorf("a second up with %v: %v, %s", args, err, output)
		}
	}

	if err := syscall.Kill(must(strconv.Atoi(u.await(`n0002 +(\d+)`))), syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	u.await("n0002: signal: killed")
	r.observe(r.Nodes[0].Client(0))
	if answers(r.Nodes[2]) {
		t.Error("the killed node was restarted")
	}
	if err := u.Process.Signal(syscall.SIGTERM); err != nil || u.Wait() != nil {
		t.Fatalf("up did not stop cleanly: %v, %v", err, u.ProcessState)
	}
	for i, want := range []string{"Sound: 1 claim,", "Sound: 1 claim,", "Sound: 0 claims,"} {
		if output, err := echomem(t, "verify", "--dir", r.NodeDir(r.Nodes[i])); err != nil || !strings.Contains(output, want) {
			t.Errorf("verify of node %d: %v, %s", i, err, output)
		}
	}
}

func TestUpStartsOneHostsNodesAndTakesThemAlongIfKilled(t *testing.T) {
	t.Parallel()
	made := must(cluster.Init(t.TempDir(), cluster.Plan{Nodes: 3, Hosts: []string{"127.0.0.2", "127.0.0.3"}, Port: reservePorts(t, 6)}))
	u := startUp(t, "--dir", made.Dir, "--host", "127.0.0.2")
	u.await("Still waiting.*n0001") // a first start needs every founder
	if !answers(made.Nodes[0]) || answers(made.Nodes[1]) || !answers(made.Nodes[2]) {
		t.Error("want the first and third nodes running")
	}
	other := startUp(t, "--dir", made.Dir, "--host", "127.0.0.3")
	u.await("2 nodes ready")
	if err := errors.Join(u.Process.Kill(), other.Process.Kill()); err != nil {
		t.Fatal(err)
	}
	for _, n := range made.Nodes {
		becomes(t, true, func() bool { _, err := echomem(t, "verify", "--dir", made.NodeDir(n)); return err == nil })
	}
}

func TestUpSaysWhyANodeCannotStart(t *testing.T) {
	t.Parallel()
	made := must(cluster.Init(t.TempDir(), cluster.Plan{Nodes: 3, Port: reservePorts(t, 6)}))
	if err := os.WriteFile(filepath.Join(made.NodeDir(made.Nodes[1]), node.SettingsFile), []byte("version = 7"), 0o600); err != nil {
		t.Fatal(err)
	}
	output, err := echomem(t, "cluster", "up", "--dir", made.Dir)
	if err == nil || !strings.Contains(output, "settings version 7 is unknown") || answers(made.Nodes[0]) {
		t.Errorf("%v: %s", err, output)
	}
}

func TestUpFoundsALabOnlyOnce(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	if output, err := echomem(t, "cluster", "init", "--dir", dir, "--nodes", "1", "--port", strconv.Itoa(reservePorts(t, 2)), "--no-found"); err != nil {
		t.Fatal(err, output)
	}
	folder, bundle := filepath.Join(dir, cluster.NodesDir, "n0000"), filepath.Join(dir, "bundle")
	if err := os.CopyFS(bundle, os.DirFS(folder)); err != nil {
		t.Fatal(err)
	}
	u := startUp(t, "--dir", dir)
	u.await("1 node ready")
	becomes(t, "<nil>", func() string {
		_, err := os.Stat(filepath.Join(dir, cluster.AuthorityFile+".founded"))
		return fmt.Sprint(err)
	})
	if err := errors.Join(u.Cancel(), u.Wait(), os.RemoveAll(folder), os.Rename(bundle, folder)); err != nil {
		t.Fatal(err)
	}
	startUp(t, "--dir", dir).await("Still waiting.*echomem found")
}
