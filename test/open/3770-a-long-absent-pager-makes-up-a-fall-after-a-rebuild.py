"""Under a total, a pager that was away for longer than claims are kept reports a false fall on a rebuilt node.

Steps: page a bug, and stop the pager. Others go on seeing the bug until the first witnesses have expired. Rebuild the index. CONTROL only restarts.
Right: started again, it reports nothing more.
Cause: only the index knows that a finding was thinned, and did not expire and begin again.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *
from pagers import *


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab:
        await lab.up()
        a = lab.nodes[0]
        await short_policy(lab, "--total", "100", "--witnesses", "2", claims=50, at_least="3s")

        async def see(agent):
            return await say(a, agent, kind="observe", subject="bug", verdict="exploitable")

        async with Pager(scratch) as pager:
            await pager.start(a)
            await see(0), await see(1)
            await observe(a, "kept", 0), await observe(a, "kept", 1)  # so that the pager's place stays
            await pager.tells("kept")
            await asyncio.sleep(0.7)
            await pager.stop()
            await see(2)
            await see(4)

            async def thinned():
                await see(4)  # it is still reported
                await noise(a, 10)
                return (await counts(a, "bug"))["exploitable"] == 2

            await until(thinned, 25, "harness: the drop")
            a.kill(signal.SIGTERM)
            if not CONTROL:
                shutil.rmtree(a.dir / "data" / "index")
            await lab.up()
            await pager.start(a)
            await observe(a, "sentinel", 0), await observe(a, "sentinel", 1)
            await pager.tells("sentinel")
            await asyncio.sleep(2)
        told = [
            ("fell" if r.get("fell") else "rose", r["count"]) for r in pager.reports if r["subject"] == "bug"
        ]
        figure = f"the bug's count was never under 2, and the pager reported {told}"
        need(pager.told("bug") == ["rose"], figure)
    return figure


run(main)
