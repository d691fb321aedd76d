"""A new `watch --from now` skips a bug that backdated claims confirm while its node is down, if that returns with an empty disk.

Steps: stop one node of three, and wipe its disk. With CONTROL it keeps it. Start a pager for it. Two agents elsewhere see a bug,
and date that an hour back. Start the node.
Right: the bug is paged.
Cause: the node's first fill brings old and new claims alike, so only their dates tell (internal/tools/notify/fromnow.go).
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *


async def main(scratch: Path) -> str:
    with make(scratch, 3) as lab:
        a, b, down = lab.nodes
        await lab.up()
        for node in (a, b):
            await say(node, kind="observe", subject="old", verdict="v")
        await lab.agree(2)
        await asyncio.sleep(2)
        down.kill() if CONTROL else wipe(down)
        flags = ["--min-count", "2", "--from", "now", "--json", "--limit", "1", "--state", scratch / "state"]
        pager = await asyncio.create_subprocess_exec(
            down.binary, "watch", *flags, env=down.env(), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
        )
        try:
            await asyncio.sleep(3)
            for node in (a, b):
                await say(node, kind="observe", subject="backdated", verdict="v", at=stamp(3600))
            await lab.up()
            await asyncio.sleep(10)
            for node in (a, b):
                await say(node, kind="observe", subject="later", verdict="v")
            first = json.loads((await asyncio.wait_for(pager.communicate(), 60))[0])["subject"]
        finally:
            if pager.returncode is None:
                pager.kill()
        figure = f"the first page is for the bug {first!r}"
        need(first == "backdated", figure)
    return figure


run(main)
