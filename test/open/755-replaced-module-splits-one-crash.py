"""One panic in a dependency is two findings for a plain build and one that replaces it with a local copy. Right: one, with count 2. CONTROL=1: the second build vendors it. Run it in the checkout."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *

PROGRAM = """package main

import (
	"context"

	"golang.org/x/sync/semaphore"
)

func load(s *semaphore.Weighted) { _ = s.Acquire(context.Background(), 1) }
func serve()                     { load(nil) }
func run()                       { serve() }
func main()                      { run() }
"""
REPLACE = (
    "cp -r --no-preserve=mode $(go list -m -f '{{.Dir}}' golang.org/x/sync) copy"
    " && go mod edit -replace golang.org/x/sync=./copy"
)


async def main(scratch):
    tree = Path(".")
    version = re.search(r"golang.org/x/sync \S+", (tree / "go.mod").read_text())[0]
    go = re.search(r"(?m)^go \S+", (tree / "go.mod").read_text())[0]
    (scratch / "main.go").write_text(PROGRAM)
    (scratch / "go.mod").write_text(f"module app\n{go}\nrequire {version}\n")
    shutil.copy(tree / "go.sum", scratch)
    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        for agent, first in enumerate(["true", "go mod vendor" if CONTROL else REPLACE]):
            subprocess.run(
                f"export GOPROXY=off GOFLAGS=; {first} && go build -o app .",
                shell=True,
                check=True,
                cwd=scratch,
            )
            subprocess.run("./app 2>crash.log", shell=True, cwd=scratch)
            await command(
                node, "import", scratch / "crash.log", "--project", "p", "--run", f"job-{agent}", agent=agent
            )
        got = {f["subject"]: f["count"] for f in (await node.get("/v1/findings"))["findings"]}
        need(list(got.values()) == [2], f"one bug, two true runs: {got}")
    return got


run(main)
