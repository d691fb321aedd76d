"""A copy of a Go panic that this release names anew counts, if the command of ECHOMEM_BEFORE imports it second.

Right: no count is over 1, as with CONTROL, where this release makes every import.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *

PROGRAM = """package main

import "encoding/json"

type T struct{ s []int }

func (t *T) UnmarshalJSON([]byte) error { t.s[3] = 1; return nil }

func main() { json.Unmarshal([]byte("[1]"), new([]T)) }
"""


async def main(scratch):
    (scratch / "main.go").write_text(PROGRAM)
    subprocess.run(["go", "build", "-o", "app", "main.go"], cwd=scratch, check=True)
    logs = set()
    for _ in range(200):
        if len(logs) < 2:
            logs.add(subprocess.run([scratch / "app"], capture_output=True).stderr)
    need(len(logs) == 2, "harness: all runs print the same")
    for name, log in zip(("first.log", "second.log"), logs):
        (scratch / name).write_bytes(log)
    with make(scratch, 1) as lab:
        await lab.up()
        a = lab.nodes[0]
        before = lab.binary if CONTROL else os.environ["ECHOMEM_BEFORE"]
        for a.binary, agent, name in (
            (lab.binary, 0, "first.log"),
            (before, 1, "first.log"),
            (before, 0, "second.log"),
        ):
            await command(a, "import", scratch / name, "--project", "p", agent=agent)
        found = {f["subject"]: f["count"] for f in (await a.get("/v1/findings"))["findings"]}
        figure = f"one agent ran the program; the counts are {found}"
        need(max(found.values()) == 1, figure)
    return figure


run(main)
