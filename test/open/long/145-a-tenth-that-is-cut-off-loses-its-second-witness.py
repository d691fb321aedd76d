"""With a tenth of the lab cut off for longer than --at-least and the grace, the rest drop their lone witness, so a bug that two agents saw never counts 2.

Steps: ten nodes, under a policy that keeps findings with a count of 2. One node is cut off. An agent on each side then sees the same crash.
The nine go on expiring. The split heals. CONTROL makes no split. AWAY=2 cuts off two, for which expiry does wait.
Right: after the heal every node counts 2.
Promise: (a real second finding is not dismissed), and (both claims were acknowledged, and the policy keeps a finding of two).
Cause: internal/mesh/coverage/verdict.go:Judge sets Depleted only if over a tenth are away. So internal/retention/machine.go:AwaitsNodes
is false, waitedForOthers ends after one grace, and the cut judges the finding by the witnesses on its own side.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from coverage_probe import *
from expiring import *


async def main(scratch: Path) -> str:
    with make(scratch, 10) as lab:
        await lab.up()
        cut = int(os.environ.get("AWAY", 1))
        rest, away = lab.nodes[:-cut], lab.nodes[-cut:]
        node = rest[0]
        await short_policy(lab, claims=1, at_least="8s", grace="3s")
        await pass_horizon(lab.nodes)
        if not CONTROL:
            split(rest, away)
        first = await stored(node, "png")
        second = await say(away[0], kind="observe", subject="png", verdict="exploitable")
        lone = await stored(node, "a lone claim, which shows the drop")

        end = now() + 45
        while now() < end and await codes([node], lone) != [410]:
            await noise(node, 2)
            await asyncio.sleep(0.5)
        dropped = await codes([node], lone) == [410]
        need(dropped or not CONTROL, "harness: nothing expired")
        split()
        await level(lab, 90)
        seen = {(await counts(each, "png")).get("exploitable", 0) for each in lab.nodes}
        figure = f"the count is {sorted(seen)}; the two sightings read {await codes([node], first) + await codes([node], second)}; a drop came: {dropped}"
        need(seen == {2}, figure)
    return figure


run(main)
