"""Under a total, a cut-off node's old relay brings back a bug's expired witness without its resolve, so a fixed bug is open again and pages.

Steps: a bug is observed. A node is cut off, observes it too, and relays the first. The others then resolve it, and the far horizon passes all of that.
Watch for open counts of 2, and heal. With CONTROL the cut-off node publishes nothing.
Right: no page, since every sighting is from before the resolve.
Promise: "expiry never raises" a count (docs/guarantees.md); expired claims do not go round again. This is 3724's wrong count.
Cause: a follower now spares its UnderReplicated claims (Collector.Do), with their ancestors and reasons, however far they are. de97a1f passes.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *


async def main(scratch: Path) -> str:
    with make(scratch, 3) as lab:
        await lab.up()
        a, b, c = lab.nodes
        first = await say(a, kind="observe", subject="bug", verdict="exploitable")
        await level(lab)
        split([a, b], [c])
        await asyncio.sleep(7)
        if not CONTROL:
            await say(c, kind="observe", subject="bug", verdict="exploitable")
            await say(c, 1, kind="relay", parents=[first])
        await asyncio.sleep(1)
        resolve = await say(a, kind="resolve", parents=[first])
        moment = utc()
        await short_policy(lab, "--total", "40", claims=10)

        async def step():
            claims = [dict(kind="observe", subject=f"other {random.random()}", verdict="v") for _ in range(3)]
            await asyncio.gather(batch(a, claims), batch(b, claims))
            return await passed([a, b], moment, "far_horizon")

        await until(step, 90, "harness: the far horizon's move")
        need(await codes([a], resolve) == [410], "harness: the resolve has stayed")
        with open(scratch / "pages", "w") as out:
            watch = subprocess.Popen(
                [a.binary, "watch", "--prefix", "bug", "--min-count", "2", "--open", "--json"],
                env=a.env(),
                stdout=out,
                stderr=subprocess.DEVNULL,
            )
        try:
            await asyncio.sleep(1)
            split()
            await level(lab)
            await asyncio.sleep(10)
        finally:
            watch.kill()
        pages = (scratch / "pages").read_text().count('"open_count":2')
        left = [(f["count"], f["open_count"]) for f in (await a.get("/v1/findings?subject=bug"))["findings"]]
        figure = f"the fixed bug was paged {pages} times, and its count and open_count are {left}"
        need(pages == 0 and not any(n for _, n in left), figure)
    return figure


run(main)
