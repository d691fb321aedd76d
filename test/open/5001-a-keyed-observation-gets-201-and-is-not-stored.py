"""A new observation whose `key` is that of a retracted claim gets 201 `stored`, and is not stored. The reply is the old claim.

Steps: an agent observes with a key, and retracts that. The bug is resolved. The agent observes it again with the same key, and
a new body and evidence. The operator then voids the span of the retraction, which was a mistake.
Right: the second observation is held. It is withdrawn until the void, and then stands and reopens the bug, as with no key (CONTROL).
Promise: "A claim acknowledged as stored survives" (B1, S10). "If the agent's earlier claim with this key, run or report in the
finding is withdrawn, so is this one" (docs/reference/fields.md). No page says that the request is dropped.
Cause: internal/publish/seal.go answers a keyed request with the earlier withdrawn claim, whatever else the request says.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *
from expiring import authority, stamp


async def main(scratch: Path) -> str:
    with make(scratch, 2) as lab:
        await lab.up()
        a = lab.nodes[0]

        async def publish(agent=0, **request):
            await asyncio.sleep(0.5)
            code, reply = await a.call("/v1/claims", request | {"default_at": stamp()}, agent)
            need(code == 201, f"harness: a publish gave {code}")
            await asyncio.sleep(0.5)
            return reply

        bug = dict(kind="observe", subject="libpng png_read_row", verdict="exploitable") | (
            {} if CONTROL else {"key": "crash-17"}
        )
        first = await publish(**bug, body="first sighting")
        since = stamp()
        await publish(kind="retract", parents=[first["id"]])
        end = stamp()
        await publish(1, kind="resolve", parents=[first["id"]])
        second = await publish(**bug, body="seen after the fix", evidence=[{"uri": "s3://crashes/2"}])
        await authority(lab, a, "void", "agent", a.agents[0]["name"], "--since", since, "--until", end)
        bodies = [c["body"] for c in (await a.get("/v1/claims"))["claims"]]
        finding = await a.get(f"/v1/findings/{first['finding']}")
        figure = f"the 201 had the body {second['body']!r}; the new body is {'' if 'seen after the fix' in bodies else 'not '}held; count {finding['count']}, open_count {finding['open_count']}"
        need("seen after the fix" in bodies and finding["open_count"] == 1, figure)
    return figure


run(main)
