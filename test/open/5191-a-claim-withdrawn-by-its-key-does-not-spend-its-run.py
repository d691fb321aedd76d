"""A claim that its key has withdrawn counts again when its run is imported.

Steps: an agent observes with a key, and retracts that. It observes with that key and a run, and gets a claim that is retracted.
It imports a line with that run. CONTROL retracts the second claim by name too.
Right: if the node holds a withdrawn claim with that run, the import brings nothing back.
Promise: "If the agent's earlier claim with this key, run or report in the finding is withdrawn, so is this one" (docs/reference/fields.md).
Cause: firstToSpend asks ofItself, which leaves keys out.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *


async def publish(node, agent=0, **request):
    code, reply = await node.call("/v1/claims", request | {"default_at": stamp()}, agent)
    need(code == 201, f"harness: a publish gave {code}")
    await asyncio.sleep(0.1)
    return reply


async def main(scratch: Path) -> str:
    with make(scratch, 2) as lab:
        await lab.up()
        a = lab.nodes[0]
        bug = dict(kind="observe", subject="bug", verdict="exploitable")
        first = await publish(a, **bug, key="crash-17")
        await publish(a, kind="retract", parents=[first["id"]])
        second = await publish(a, **bug, key="crash-17", run="job-2")
        if CONTROL:
            await publish(a, kind="retract", parents=[second["id"]])
        (scratch / "f.jsonl").write_text(json.dumps(bug | {"run": "job-2"}) + "\n")
        code, out = await cli(a, "import", scratch / "f.jsonl")
        need(code == 0, f"harness: {out}")
        count = (await a.get(f"/v1/findings/{first['finding']}"))["count"]
        figure = f"the reply had the run {second.get('run')!r} and retracted {second['retracted']}; after the import the count is {count}"
        need(count == 0 or not second.get("run"), figure)
    return figure


run(main)
