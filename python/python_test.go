// Package python_test installs the Python package outside the checkout, and runs it against real nodes.
package python_test

import (
	"encoding/pem"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
)

// install puts a copy of the package into a new virtual environment, and returns its interpreter and the copy.
func install(t *testing.T, flags ...string) (interpreter, source string) {
	venv, source := t.TempDir(), t.TempDir()
	check(t, os.CopyFS(source, os.DirFS(".")))
	run(t, exec.Command(findPython(t), "-m", "venv", "--without-pip", "--system-site-packages", venv))
	interpreter = filepath.Join(venv, "bin", "python")
	run(t, exec.Command(interpreter, slices.Concat([]string{"-m", "pip", "install", "--no-index", "--no-cache-dir", "--no-build-isolation"},
		flags, []string{source})...))
	return interpreter, source
}

// findPython returns an interpreter that can build the package with no network.
func findPython(t *testing.T) string {
	const probe = "import setuptools, pip, sys; setuptools.Distribution().get_command_class('bdist_wheel'); sys.exit(sys.version_info < (3, 11))"
	for _, name := range []string{"python3", "/usr/bin/python3"} {
		if exec.Command(name, "-c", probe).Run() == nil {
			return name
		}
	}
	t.Skip("needs python3 3.11 or later, with pip, setuptools and wheel")
	return ""
}

func TestAnEditableInstallFollowsItsSource(t *testing.T) {
	t.Parallel()
	interpreter, source := install(t, "--editable")
	check(t, os.WriteFile(filepath.Join(source, "echomem", "added.py"), []byte("print('edited')"), 0o644))
	cmd := exec.Command(interpreter, "-c", "import echomem.added")
	cmd.Dir = t.TempDir()
	if out := run(t, cmd); out != "edited\n" {
		t.Errorf("the installed package printed %q", out)
	}
}

func TestPythonPackage(t *testing.T) {
	t.Parallel()
	interpreter, source := install(t)
	check(t, os.RemoveAll(filepath.Join(source, "echomem"))) // so that only the installed copy can be imported

	binary := filepath.Join(t.TempDir(), "echomem")
	run(t, exec.Command("go", "build", "-o", binary, "../cmd/echomem"))
	lab := startLab(t, binary)
	nodes := lab.Nodes
	secure, certificate := behindTLS(t, nodes[0])
	python := func(t *testing.T, node cluster.Node, args ...string) string {
		cmd := exec.Command(interpreter, args...)
		cmd.Dir = source
		cmd.Env = append(os.Environ(), "ECHOMEM_API="+node.API, "ECHOMEM_TOKEN="+node.Agents[0].Token, "OTHER_TOKEN="+node.Agents[1].Token,
			"ECHOMEM_BINARY="+binary, "AUTHORITY="+filepath.Join(lab.Dir, cluster.AuthorityFile), "ARTIFACTS="+filepath.Join(lab.Dir, cluster.NodesDir), "TLS_API="+secure, "TLS_CERTIFICATE="+certificate)
		return run(t, cmd)
	}
	python(t, nodes[0], "-c", "import importlib.resources as r; r.files('echomem').joinpath('py.typed').read_bytes()")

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

// behindTLS serves a node's API with a private certificate, and returns the address and the certificate's file.
func behindTLS(t *testing.T, node cluster.Node) (address, certificate string) {
	target, err := url.Parse(node.API)
	check(t, err)
	server := httptest.NewTLSServer(httputil.NewSingleHostReverseProxy(target))
	t.Cleanup(server.Close)
	certificate = filepath.Join(t.TempDir(), "node.pem")
	check(t, os.WriteFile(certificate, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o644))
	return server.URL, certificate
}

func startLab(t *testing.T, binary string) *cluster.Cluster {
	const nodes = 3
	port, release, err := cluster.ReservePorts(2 * nodes)
	check(t, err)
	t.Cleanup(release)
	lab, err := cluster.Init(t.TempDir(), cluster.Plan{Nodes: nodes, AgentsPerNode: 2, Hosts: []string{cluster.DefaultHost}, Port: port})
	check(t, err)
	for _, node := range lab.Nodes {
		settings := filepath.Join(lab.NodeDir(node), "settings.toml")
		text, err := os.ReadFile(settings)
		check(t, err)
		check(t, os.WriteFile(settings, append(text, "artifacts = \"..\"\n"...), 0o600))
	}
	processes, err := lab.StartAll(lab.Nodes, cluster.Launch{Binary: binary})
	check(t, err)
	t.Cleanup(func() { check(t, cluster.StopAll(processes)) })
	check(t, cluster.WaitReady(t.Context(), processes...))
	return lab
}

func awaitClaims(t *testing.T, node *client.Client, want uint64) {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		status, err := node.Status(t.Context())
		check(t, err)
		if status.Claims == want {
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
