// Package python_test installs the Python package outside the checkout, and runs it against real nodes.
package python_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
)

func TestPythonPackage(t *testing.T) {
	probe := exec.Command("python3", "-c", "import pip, sys; sys.exit(sys.version_info < (3, 11))")
	if out, err := probe.CombinedOutput(); err != nil {
		t.Skipf("needs python3 3.11 or later, with pip: %v %s", err, out)
	}
	source, site := t.TempDir(), t.TempDir()
	check(t, os.CopyFS(source, os.DirFS(".")))
	run(t, exec.Command("python3", "-m", "pip", "install", "--no-index", "--no-cache-dir", "--target", site, source))
	check(t, os.RemoveAll(filepath.Join(source, "echomem"))) // so that only the installed copy can be imported
	_, err := os.Stat(filepath.Join(site, "echomem", "py.typed"))
	check(t, err)

	nodes := startNodes(t)
	python := func(t *testing.T, node cluster.Node, args ...string) string {
		cmd := exec.Command("python3", args...)
		cmd.Dir = source
		cmd.Env = append(os.Environ(), "PYTHONPATH="+site, "ECHOMEM_API="+node.API,
			"ECHOMEM_TOKEN="+node.Agents[0].Token, "OTHER_TOKEN="+node.Agents[1].Token)
		return run(t, cmd)
	}

	t.Run("example", func(t *testing.T) {
		for i, step := range []struct{ argument, want string }{
			{"[[[[[", "stored\nwait 'toy-parser/IndexError': count 1, messages 1"},
			{"--hearsay", "stored\nwait 'toy-parser/IndexError': count 1, messages 2"},
			{"{{{{{{", "stored\nESCALATE 'toy-parser/IndexError': count 2, messages 3"},
		} {
			awaitClaims(t, nodes[i].Client(0), uint64(i))
			if out := python(t, nodes[i], "examples/triage.py", "[]", step.argument); !strings.Contains(out, step.want) {
				t.Fatalf("agent %d printed %q, want %q", i, out, step.want)
			}
		}
	})
	t.Run("unittest", func(t *testing.T) {
		if out := python(t, nodes[0], "-m", "unittest", "discover", "-s", "tests"); !strings.HasSuffix(out, "\nOK\n") {
			t.Errorf("some were skipped:\n%s", out)
		}
	})
}

func startNodes(t *testing.T) []cluster.Node {
	const nodes = 3
	binary := filepath.Join(t.TempDir(), "echomem")
	run(t, exec.Command("go", "build", "-o", binary, "../cmd/echomem"))
	port, release, err := cluster.ReservePorts(2 * nodes)
	check(t, err)
	t.Cleanup(release)
	lab, err := cluster.Init(t.TempDir(), cluster.Plan{Nodes: nodes, AgentsPerNode: 2, Hosts: []string{cluster.DefaultHost}, Port: port})
	check(t, err)
	processes, err := lab.StartAll(lab.Nodes, cluster.Launch{Binary: binary})
	check(t, err)
	t.Cleanup(func() { check(t, cluster.StopAll(processes)) })
	check(t, cluster.WaitReady(t.Context(), processes...))
	return lab.Nodes
}

func awaitClaims(t *testing.T, node *client.Client, want uint64) {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		status, err := node.Status(t.Context())
		if check(t, err); status.Claims == want {
			return
		}
	}
	t.Fatalf("%s never held %d claims", node.API(), want)
}

func run(t *testing.T, cmd *exec.Cmd) string {
	t.Helper()
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", cmd, err, out)
	}
	return string(out)
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
