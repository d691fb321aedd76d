package main

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
)

// The recipe is followed where the authority's key is, and that machine can reach the live lab.
func TestReadingAnArchiveLeavesTheLiveLabAlone(t *testing.T) {
	t.Parallel()
	if out, err := exec.Command("unshare", "-rn", "sh", "-c", "ip link set lo up && jq -n .").CombinedOutput(); err != nil {
		t.Skipf("needs a network namespace, ip and jq: %v: %s", err, out)
	}
	guide, err := os.ReadFile("../../docs/expiry.md")
	must(t, err)
	recipe := regexp.MustCompile("(?s)To read an archive.*?```sh\n(.*?)```").FindSubmatch(guide)[1]
	lab, nodes := startMCPCluster(t, 2)
	node, dir := nodes[0].Node, t.TempDir()
	must(t, os.Symlink(lab.Dir, filepath.Join(dir, "lab")))

	ctx, cancel := context.WithTimeout(t.Context(), 2*scriptWait)
	defer cancel()
	shell := exec.CommandContext(ctx, "bash")
	shell.Dir, shell.Env = dir, append(os.Environ(), "ECHOMEM_API="+node.API, "ECHOMEM_TOKEN="+node.Agents[0].Token)
	shell.WaitDelay = time.Second
	shell.Stdin = strings.NewReader(`
		echomem observe archived-crash seen >/dev/null
		echomem retain --claims 1000 --yes --authority lab/authority.key
		echomem backup archive
		` + string(recipe) + `
		# By now it has either met the live nodes, or says that it cannot.
		for _ in $(seq 300); do echomem status 2>&1 | grep -E 'do not answer|3 of 3 nodes' && break; sleep 0.1; done
		kill $! && wait
	`)
	out, err := shell.CombinedOutput()
	if err != nil || !containsAll(string(out), []string{"archived-crash", "do not answer"}) {
		t.Errorf("%v:\n%s", err, out)
	}
	status, err := client.New(node.API, node.Agents[0].Token).Status(t.Context())
	must(t, err)
	if status.Policy == nil || status.Roster != 2 {
		t.Errorf("the live lab has the policy %v, and %d nodes", status.Policy, status.Roster)
	}
}
