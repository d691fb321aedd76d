"""A large batch that has been let in is stored in part if its caller leaves.

Steps: send a batch of 60 MB, and hang up once the node holds a claim of it. CONTROL waits for the answer.
Right: the node holds all of the batch, or none.
Cause: a large batch is stored in pieces, at the lab's pace, and stops between two of them when its request ends.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *

ITEMS = 1000


async def main(scratch: Path) -> str:
    with make(scratch, 2) as lab:
        await lab.up()
        a = lab.nodes[0]
        claims = [
            dict(kind="observe", subject=f"s {i}", verdict="v", body=os.urandom(30000).hex())
            for i in range(ITEMS)
        ]
        call = asyncio.create_task(a.call("/v1/claims/batch", {"claims": claims}))
        while not call.done() and not (await a.status()).get("claims"):
            await asyncio.sleep(0.005)
        if CONTROL or not call.cancel():
            code, _ = await call
            need(code == 200, f"harness: the batch gave {code}")
        before, held = None, 0
        while held != before:
            await asyncio.sleep(8)
            before, held = held, (await a.status())["claims"]
        figure = f"the node holds {held} of the batch's {ITEMS} claims"
        need(held in (0, ITEMS), figure)
    return figure


run(main)
