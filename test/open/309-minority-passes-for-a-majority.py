"""In the first 5 s of a split, a node that starts on the small side becomes ready, and lacks a claim that was stored before it started.

Promise: "No answer from an old view", as a user would read it: a node that comes back catches up before it answers.
Steps: five nodes. One is stopped, and it and one more are cut off. A claim gets 201 on the large side. Then the stopped node starts, and is asked for it.
Got: 404 from a node that calls itself ready, with two nodes of five on its side. Its `synced_at` is from before the 201, so the header is true.
Right: 503.
Cause: its peer counts silent nodes until their watermarks are 4.275 s old, so it is still ready, and being in sync with a ready peer is enough.
CONTROL=1 waits 6 s before the start.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 5) as lab:
        for turn in range(5):  # which node starts decides how soon it finds its peer
            await lab.up()
            await level(lab)
            await asyncio.sleep(3)
            late, peer, *rest = lab.nodes[turn:] + lab.nodes[:turn]
            late.kill(signal.SIGTERM)
            await asyncio.sleep(1)
            split([late, peer], rest)
            code, claim = await observe(rest[0], f"s{turn}")
            await asyncio.sleep(6 * CONTROL)
            late.start()
            if await ready(late, 6):
                read, status = (await late.call(f"/v1/claims/{claim['id']}"))[0], await late.status()
                need(
                    read != 404,
                    f"a node that started after the {code} is ready at {status['connected']} of 5 with one peer in reach, and gives {read}",
                )
            split()
        return "no node on the small side answered"


run(main)
