"""A repeat of a retracted claim is published again, unless that claim was the first with its key. It can then reopen a fixed bug.

Steps: an agent observes twice with one key and two bodies, and retracts the second, which withdraws both. The bug is resolved.
The agent sends the second again, word for word. The retraction is voided. CONTROL leaves the first observation out.
Right: the repeat gets the earlier claim, and the bug stays closed.
Promise: a request whose key is withdrawn "gets that earlier claim as its reply if it says the same" (docs/reference/api.md).
Cause: saysMore compares the request only with firstToSpend's claim.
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
        bug = dict(kind="observe", subject="bug", verdict="exploitable", key="crash-17")
        earlier = set()
        if not CONTROL:
            earlier.add((await publish(a, **bug, body="first"))["id"])
        second = await publish(a, **bug, body="more detail")
        since = stamp()
        await publish(a, kind="retract", parents=[second["id"]])
        end = stamp()
        await publish(a, 1, kind="resolve", parents=[second["id"]])
        anew = (
            {(await publish(a, **bug, body="more detail"))["id"] for _ in range(3)} - {second["id"]} - earlier
        )
        await authority(lab, a, "void", "agent", a.agents[0]["name"], "--since", since, "--until", end)
        await asyncio.sleep(1)
        finding = await a.get(f"/v1/findings/{second['finding']}")
        figure = f"3 repeats made {len(anew)} new claims; count {finding['count']}, open_count {finding['open_count']}"
        need(not anew and finding["open_count"] == 0, figure)
    return figure


run(main)
