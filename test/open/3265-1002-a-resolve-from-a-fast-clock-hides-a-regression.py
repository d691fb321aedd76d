"""A resolve hides a later regression if its program's clock is fast, or if one host of two has a wrong clock (K15).

Steps: resolve a bug on one node, and then observe it on the other. Send that again. Resolve and observe once more, and restart.
Right: the open count goes 0, 1, 0, 1, and each request that is sent again is the same claim.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from wrong_clock import *


async def main(scratch: Path) -> str:
    for what, clocks, program in (
        ("a program 4 s fast", (0, 0), 4),
        ("a host an hour fast", (3600, 0), 0),
        ("a host a day slow", (0, -86400), 0),
    ):
        if CONTROL:
            clocks, program = (0, 0), 0
        with make(scratch, 2) as lab:
            for node, seconds in zip(lab.nodes, clocks):
                start_fast(node, seconds)
            await lab.up()
            a, b = lab.nodes
            seen = (await observe(b, "bug"))[1]
            await level(lab)
            sent = []

            async def want(count, when):
                await level(lab)
                found = [
                    (await node.get(f"/v1/findings/{seen['finding']}"))["open_count"] for node in lab.nodes
                ]
                need(found == [count] * 2, f"with {what}, the open counts {when} are {found}")

            async def send(node, ahead, count, **request):
                request["default_at"] = (datetime.now(timezone.utc) + timedelta(seconds=ahead)).isoformat()
                sent.append((node, request, await say(node, 1, **request)))
                await want(count, f"after step {len(sent)}")

            for _ in range(2):
                await send(a, clocks[0] + program, 0, kind="resolve", finding=seen["finding"])
                await asyncio.sleep(1)
                await send(b, clocks[1], 1, kind="observe", subject="bug", verdict="exploitable")
            await send(b, clocks[1], 0, kind="resolve", parents=[seen["id"]])
            await send(b, clocks[1], 1, kind="observe", subject="bug", verdict="exploitable")
            for node, seconds in zip(lab.nodes, clocks):
                node.kill(signal.SIGTERM)
                need(
                    subprocess.run([node.binary, "verify", "--dir", node.dir], capture_output=True).returncode
                    == 0,
                    "verify failed",
                )
                start_fast(node, seconds)
            await lab.up()
            for node, request, first in sent:
                need(await say(node, 1, **request) == first, f"with {what}, a retry made another claim")
            await want(1, "after the retries")
    return "no regression was hidden"


run(main)
