"""After any loosening of a policy with a total, a retired node that is started again brings back a fixed bug's sightings without its resolve, and the bug is open.

Steps: a lab of four confirms a bug. One machine dies, and is retired. The bug is resolved, and in time expires whole. The operator raises --claims
and --total. The machine is then started again, as the manual advises, to hand over what it alone holds. HOW=rekey undoes the retirement instead.
HOW=ephemeral retires nothing: the machine is an ephemeral one, which stops and starts with its disk.
CONTROL leaves the policy alone, and the node then drops those sightings and brings nothing back.
Right: the bug is not open. Here it stays so, with no new sighting, until the larger total reaches it.
Promise: (an expired id gets 410 even under a looser policy), and docs/expiry.md (a drop is never undone; what a resolve undid stays undone).
Cause: internal/retention/machine.go:mustRetreat has every node forget its cut once the policy is loosened, so a node that missed the cut has none
to follow, and its peers take all that it has. internal/retention/absences.go keeps no resolve for a retired or ephemeral node.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from coverage_probe import *
from expiring import *


HOW = os.environ.get("HOW")


async def main(scratch: Path) -> str:
    with make(scratch, 4) as lab:
        await lab.up()
        if HOW == "ephemeral":
            await enrol(lab, lab.nodes[0], "spot", "127.0.1.9", 7900, "--ephemeral")
            await lab.up()
        *rest, retired = lab.nodes
        a, b, *_ = rest
        sighting = await stored(a, "bug")
        await stored(b, "bug")
        await level(lab)
        retired.kill(signal.SIGTERM)
        if HOW != "ephemeral":
            await authority(lab, a, "retire", retired.name)
        resolve = await say(a, kind="resolve", parents=[sighting])
        await short_policy(lab, "--total", 10, "--reach", claims=5)

        async def gone():
            subject = f"confirmed {now()}"
            for agent in (0, 1):
                await observe(a, subject, agent)
            return set(await codes(rest, sighting) + await codes(rest, resolve)) == {410}

        await until(gone, 90, "harness: the expiry of the fixed bug")
        await asyncio.sleep(8)
        if not CONTROL:
            await authority(lab, a, "retain", "--claims", 1000, "--total", 2000)
            await asyncio.sleep(3)
        if HOW == "rekey":
            await rekey(lab, retired, a, scratch)
        else:
            retired.start()
        await asyncio.sleep(20)
        await all_ready(rest)
        opened = [
            sum(f["open_count"] for f in (await node.get("/v1/findings?subject=bug"))["findings"])
            for node in rest
        ]
        figure = f"the resolved bug's open count is {opened}; its sighting reads {await codes(rest, sighting)}, and its resolve {await codes(rest, resolve)}"
        need(not any(opened), figure)
    return figure


run(main)
