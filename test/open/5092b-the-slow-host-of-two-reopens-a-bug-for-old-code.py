"""In a lab of two hosts, a crash of code from before the fix reopens the bug on the one whose clock is 20 s slow.

Right: the open count is 0, as with CONTROL, where the clocks are right.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *
from wrong_clock import start_fast

BUG = dict(kind="observe", subject="libpng png_read_row", verdict="exploitable")


async def publish(node, agent=0, **request):
    code, reply = await node.call("/v1/claims", request, agent)
    need(code in (201, 202), f"harness: a publish gave {code}: {reply}")
    return reply


async def main(scratch: Path) -> str:
    size, slow_by = 2, 20
    with make(scratch, size) as lab:
        a, slow = lab.nodes[:2]
        start_fast(slow, 0 if CONTROL else -slow_by)
        await lab.up()
        first = await publish(a, **BUG)
        await asyncio.sleep(slow_by)
        built = stamp()
        await asyncio.sleep(slow_by / 2)
        resolve = await publish(a, kind="resolve", parents=[first["id"]])
        await asyncio.sleep(slow_by * 0.6)
        crash = await publish(slow, **BUG, built_at=built)
        await level(lab)
        opened = [(await n.get(f"/v1/findings/{first['finding']}"))["open_count"] for n in lab.nodes]
        figure = f"built {crash['built_at'][11:]}, resolved {resolve['at'][11:]}; open_count {opened}"
        need(not any(opened), figure)
    return figure


run(main)
