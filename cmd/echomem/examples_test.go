package main

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
)

// agentCommand returns a command that runs as one of a node's agents.
func agentCommand(t *testing.T, node *cluster.Process, agent int, dir string, args ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(t.Context(), 5*scriptWait)
	t.Cleanup(cancel)
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	cmd.Dir, cmd.Env, cmd.Stderr = dir, mcpProcess(node, agent).Env, os.Stderr
	return cmd
}

func TestTheTypeScriptExample(t *testing.T) {
	t.Parallel()
	const dir = "../../examples/typescript"
	if _, err := os.Stat(filepath.Join(dir, "node_modules")); err != nil {
		t.Skip("needs `npm ci` in examples/typescript")
	}
	node := startMCPLab(t, 1)[0]
	if out, err := agentCommand(t, node, 0, dir, "npm", "run", "build").Output(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	must(t, agentCommand(t, node, 0, dir, "echomem", "observe", "libfoo", "crashes").Run())
	out, err := agentCommand(t, node, 1, dir, "npm", "start", "--silent", "--", "libfoo", "s3://runs/2").Output()
	if err != nil || string(out) != "observed: stored\nconfirmed: count 2\n" {
		t.Errorf("it printed %q: %v", out, err)
	}
}

func TestTheAsyncioExample(t *testing.T) {
	t.Parallel()
	if exec.Command("timeout", "60", "python3", "-c", "from asyncio import TaskGroup").Run() != nil {
		t.Skip("needs timeout, and python3 3.11 or later")
	}
	python, err := filepath.Abs("../../python")
	must(t, err)
	const program = `#!/bin/sh
grep -q boom "$1" || exit 0
echo "==$$==ERROR: AddressSanitizer: SEGV on unknown address 0x000000000000
    #0 0x55a321616a97 in parse /src/p/parse.c:14:5
SUMMARY: AddressSanitizer: SEGV /src/p/parse.c:14:5 in parse" >&2
exit 1
`
	node, dir := startMCPLab(t, 1)[0], t.TempDir()
	verifier := agentCommand(t, node, 1, dir, "env", "PYTHONPATH="+python, "python3", "-B", python+"/examples/verifier.py", "p", "./fuzz")
	must(t, verifier.Start())
	const find = `echo "$0" >fuzz; chmod +x fuzz; echo boom >crash; ./fuzz crash 2>&1 | echomem import - --mine --project p --attach crash`
	must(t, agentCommand(t, node, 0, dir, "sh", "-c", find, program).Run())
	ctx, cancel := context.WithTimeout(t.Context(), 5*scriptWait)
	defer cancel()
	confirmed, err := node.Node.Client(0).Watch(ctx, client.Threshold{MinCount: 2}, "")
	must(t, err)
	defer confirmed.Close()
	_, err = confirmed.Next()
	must(t, err)
	must(t, verifier.Process.Signal(os.Interrupt))
	must(t, verifier.Wait())
}
