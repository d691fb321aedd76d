"""A late retry in a refill undoes a retraction if the agent clock is 20 s ahead of the node clock. CONTROL=1: the clocks agree."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    stamp = lambda: (datetime.now(timezone.utc) + timedelta(seconds=0 if CONTROL else 20)).isoformat()
    with make(scratch, 3) as lab:
        a, b, c = lab.nodes
        await lab.up()
        request = dict(kind="observe", subject="s", verdict="v", default_at=stamp())
        first = await say(c, **request)
        await level(lab)
        wipe(c)
        split([a, b], [c])
        c.start()
        await until(c.status, 20, "harness: the node starts")
        again = await say(c, kind="observe", subject="s", verdict="v", default_at=stamp())
        await say(c, kind="retract", parents=[again], default_at=stamp())
        code, reply = await c.call("/v1/claims", request)
        split()
        await level(lab)
        got = (await counts(a, "s")).get("v", 0)
        figure = f"the retry gave {code}, same id: {reply.get('id') == first}; the count is {got}"
        need(got == 0, figure)
    return figure


run(main)
