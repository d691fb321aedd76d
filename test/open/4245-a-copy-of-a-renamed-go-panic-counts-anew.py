"""A copy of a Go panic that de97a1f imported counts anew, since the crash has a new subject: one agent's two runs give a count of 2.

Steps: a Go program panics in a method that encoding/json calls. Agent 0 imports the log with de97a1f. After the upgrade agent 1 imports a copy of it,
and agent 0 imports the log of a second run. It needs go.
Right: no count above 1, as with either release alone.
Promise: "One report counts once, however many agents import it." (import --help).
Cause: 1d3b1965 keeps the run but changes the subject, for panics below a standard package's callback, under singleflight, or in a range's body.
Runs are compared within a finding, so the copy is the first in the new one. The changelog names new subjects only for Go crashes in closures.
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
            (before, 0, "first.log"),
            (lab.binary, 1, "first.log"),
            (lab.binary, 0, "second.log"),
        ):
            await command(a, "import", scratch / name, "--project", "p", agent=agent)
        found = {f["subject"]: f["count"] for f in (await a.get("/v1/findings"))["findings"]}
        figure = f"one agent ran the program; the counts are {found}"
        need(max(found.values()) == 1, figure)
    return figure


run(main)
