//go:build linux

package test

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

func TestClusterInit(t *testing.T) {
	t.Parallel()
	l := lab.New(t, lab.Plan{Nodes: 1})
	dir := filepath.Join(t.TempDir(), "lab")
	l.MustRun(httpapi.Client{}, "cluster", "init", "--dir", dir, "--nodes", "1")
	nodes, err := httpapi.LoadCluster(filepath.Join(dir, "cluster.json"))
	must(t, err)
	n := nodes[0]
	same(t, "defaults", []any{n.Name, n.Dir, n.API, n.Peer, len(n.Agents), n.Agents[0].Name},
		[]any{"n0000", "nodes/n0000", "http://127.0.0.1:7400", "127.0.0.1:7401", 5, "n0000-a0"})

	l = lab.New(t, lab.Plan{Nodes: 5, Hosts: 2, Agents: 3})
	var first int
	for i, node := range l.Nodes {
		api, err := url.Parse(node.API)
		must(t, err)
		host, _, err := net.SplitHostPort(node.Peer)
		must(t, err)
		same(t, "host and agents of "+node.Name, []any{host, len(node.Agents)}, []any{fmt.Sprint("127.1.0.", 1+i%2), 3})
		same(t, "the API is on loopback", net.ParseIP(api.Hostname()).IsLoopback(), true)
		for _, address := range []string{api.Host, node.Peer} {
			listener, err := net.Listen("tcp", address) // init starts nothing
			must(t, err)
			port := listener.Addr().(*net.TCPAddr).Port
			must(t, listener.Close())
			if first == 0 {
				first = port
			}
			same(t, address+" is among the 2N ports", first <= port && port < first+10, true)
		}
	}
	must(t, filepath.WalkDir(l.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".key" && entry.Name() != "cluster.json" {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			same(t, "mode of "+path, info.Mode(), 0o600)
		}
		return err
	}))

	key, err := os.ReadFile(filepath.Join(l.Dir, "authority.key"))
	must(t, err)
	_ = l.Command(httpapi.Client{}, "cluster", "init", "--dir", l.Dir, "--nodes", "2").Run()
	after, err := os.ReadFile(filepath.Join(l.Dir, "authority.key"))
	must(t, err)
	same(t, "a second init keeps the authority's key", string(after) == string(key), true)
}

func TestClusterUp(t *testing.T) {
	t.Parallel()
	l := lab.New(t, lab.Plan{Nodes: 3}) // only lends its waits: `up` makes the lab that they look at
	dir := filepath.Join(t.TempDir(), "lab")
	for run := range 2 { // the second finds the lab made
		up := l.Command(httpapi.Client{}, "cluster", "up", "--dir", dir, "--nodes", "3", "--port", strconv.Itoa(lab.FreePorts(t, 6)))
		up.Cancel = func() error { return up.Process.Signal(syscall.SIGTERM) }
		must(t, up.Start())
		eventually(t, "cluster.json", func() bool {
			var err error
			l.Nodes, err = httpapi.LoadCluster(filepath.Join(dir, "cluster.json"))
			return err == nil
		})
		l.AwaitAgreed(l.All()...)
		same(t, "claims", l.Status(2).Claims, run)
		agentOf(t, l, 2, 0).publish(observation("s"))
		must(t, up.Cancel())
		must(t, up.Wait())
		l.Await("stopped", func(s httpapi.Status) bool { return !listening(s) }, l.All()...)
	}
}

func TestDemoCommand(t *testing.T) {
	t.Parallel()
	out := lab.New(t, lab.Plan{Nodes: 1}).MustRun(httpapi.Client{}, "demo")
	same(t, "it shows something", len(out) > 0, true)
}

const sarifReport = `{"version": "2.1.0", "runs": [{"tool": {"driver": {"name": "scanner", "rules": [
  {"id": "R17", "messageStrings": {"m": {"text": "{0} overflows"}}}]}},
  "results": [{"ruleId": "R17", "message": {"id": "m", "arguments": ["buf"]},
    "locations": [{"physicalLocation": {"artifactLocation": {"uri": "src/parse.c"}, "region": {"startLine": 9}}}]}]}]}`

func TestImportCommand(t *testing.T) {
	l, agents := oneNode(t)
	write := func(name, content string) string {
		path := filepath.Join(t.TempDir(), name)
		must(t, os.WriteFile(path, []byte(content), 0o600))
		return path
	}
	requests := write("requests.jsonl", `{"kind":"observe","subject":"a","verdict":"v"}`+"\n"+`{"kind":"observe","subject":"b","body":"text"}`+"\n")
	same(t, "--json gives JSON", json.Valid(l.MustRun(agents[3].Client, "import", requests, "--json")), true)
	same(t, "claims", len(agents[0].claimIDs("agent", agents[3].name)), 2)

	report := write("report.sarif", sarifReport)
	l.MustRun(agents[0].Client, "import", report, "--project", "p")
	same(t, "another's report is refused", l.Command(agents[1].Client, "import", report, "--project", "p").Run() != nil, true)
	l.MustRun(agents[0].Client, "import", report, "--project", "p")
	c := agents[0].claim(agents[0].claimIDs("agent", agents[1].name)[0])
	same(t, "a result", []any{c.Kind, c.Verdict, c.Body, agents[0].finding(c.Finding).Count}, []any{httpapi.Observe, "reported", "R17", 1})
	l.MustRun(agents[1].Client, "import", report, "--project", "p", "--run", "its own")
	same(t, "the count with a second run", agents[0].finding(c.Finding).Count, 2)
	for _, part := range []string{"scanner", "R17", "src/parse.c"} {
		same(t, c.Subject+" has "+part, strings.Contains(c.Subject, part), true)
	}
}

func TestMCPCommand(t *testing.T) {
	l, agents := oneNode(t)
	agents[1].publish(observation("libfoo"))
	client := mcp.NewClient(&mcp.Implementation{Name: "check", Version: "1"}, nil)
	session, err := client.Connect(t.Context(), &mcp.CommandTransport{Command: l.Command(agents[0].Client, "mcp")}, nil)
	must(t, err)
	defer func() { _ = session.Close() }()
	result, err := session.CallTool(t.Context(), &mcp.CallToolParams{Name: "observe", Arguments: object{
		"subject": "libfoo", "verdict": "exploitable", "evidence": []object{{"uri": "file:///crash"}},
	}})
	must(t, err)
	same(t, "the tool failed", result.IsError, false)
	same(t, "findings at 2", len(agents[0].list("/v1/findings", "min_count", "2").Findings), 1)
}
