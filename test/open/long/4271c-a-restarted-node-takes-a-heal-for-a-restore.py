"""A watch misses a bug that a heal brings during a restore, if its node has restarted during the split.

Steps: C is cut off, and its agents confirm and resolve a bug. A restarts. The split heals while a restore of claims up to today holds A's reads.
Right: a rise and a fall, as with CONTROL, where A runs on.
Cause: A has forgotten its watermark for C, and so takes each claim that is dated within the restore's span for a restored one.
"""

import os
import sys
import urllib.request

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from expiring import *


def hold(node, method):
    env = node.env()
    headers = {
        "Authorization": f"Bearer {env['ECHOMEM_TOKEN']}",
        "Operator-Token": (node.dir / "operator.token").read_text().strip(),
    }
    url = f"{env['ECHOMEM_API']}/v1/restore/hold?name=backup"
    urllib.request.urlopen(urllib.request.Request(url, None, headers, method=method)).close()


async def main(scratch: Path) -> str:
    with make(scratch, 3) as lab:
        await lab.up()
        (a, b, c), seen = lab.nodes, []

        async def watch():
            async for event in a.events("/v1/watch?min_count=2&open=true"):
                seen.append("fell" if event.get("fell") else "rose")

        await noise(c, 1)
        await asyncio.sleep(3)
        split([a, b], [c])
        ids = [await say(c, agent, kind="observe", subject="bug", verdict="exploitable") for agent in (0, 1)]
        await say(c, kind="resolve", parents=ids[-1:])
        await asyncio.sleep(6)
        if not CONTROL:
            a.kill(signal.SIGTERM)
            a.start()
        need(await ready(a, 40), "harness: A is not ready")
        watching = asyncio.create_task(watch())
        await asyncio.sleep(1)
        hold(a, "POST")
        split()
        await level(lab)
        await asyncio.sleep(5)
        hold(a, "DELETE")
        await asyncio.sleep(5)
        need(not watching.done(), "harness: the watch ended")
        watching.cancel()
        need(seen == ["rose", "fell"], f"the watch gave {seen}")
    return "the watch gave a rise and a fall"


run(main)
