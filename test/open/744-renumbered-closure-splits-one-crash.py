"""One Go panic in a closure is two findings for a plain and a debug build, if inlining gave the closure another number. Right: one, with a count of 2."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *

SOURCE = """package main

import "os"

var done func()
var at func(int) int

func rows(b []int) func(int) int {
	return func(i int) int { return b[i] }
}

func main() {
	done = func() { println() }
	at = rows(nil)
	at(len(os.Args))
}
"""


async def main(scratch):
    (scratch / "png.go").write_text(SOURCE)
    flags = "" if CONTROL else "-gcflags='-N -l'"
    subprocess.run(
        f"go build -o a png.go && go build {flags} -o b png.go; ./a 2>a.log; ./b 2>b.log",
        shell=True,
        cwd=scratch,
    )
    with make(scratch, 1) as lab:
        await lab.up()
        node = lab.nodes[0]
        for agent, name in enumerate("ab"):
            await command(
                node,
                "import",
                scratch / f"{name}.log",
                "--project",
                "png",
                "--run",
                f"job-{name}",
                agent=agent,
            )
        got = {f["subject"]: f["count"] for f in (await node.get("/v1/findings"))["findings"]}
        need(list(got.values()) == [2], f"one bug, seen twice: {got}")
    return got


run(main)
