"""One Go panic in a closure is two findings for a plain and a debug build, if inlining gave the closure another number. Right: one, with a count of 2."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *

SOURCE = """package main

import "os"

func rows(b []int) func(func(int) bool) {
	return func(yield func(int) bool) { yield(b[len(os.Args)]) }
}

func decode() {
	for r := range rows(nil) {
		println(r)
	}
}

func main() {
	rows([]int{1, 2})(func(int) bool { return true })
	decode()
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
