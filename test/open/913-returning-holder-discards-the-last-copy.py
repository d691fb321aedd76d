"""A holder that was down at the cut discards the last copy of a pending claim, if the wiped node is back first.

Promise 1: a 202 pending with 2 copies survives the loss of one disk.
Steps: the claim's node loses its disk while the holder is down. The horizon passes. The node is back for 20 s, and then the holder starts.
Got: 410 on all five. Right: 202 somewhere.
CONTROL=1: the holder starts first.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


def ago(minutes):
    return (datetime.now(timezone.utc) - timedelta(minutes=minutes)).isoformat()


async def codes(nodes, id):
    return [(await n.call(f"/v1/claims/{id}"))[0] for n in nodes]


async def give(nodes, id, code):
    async def all_do():
        try:
            return set(await codes(nodes, id)) == {code}
        except DOWN:
            return False

    await until(all_do, 70, f"harness: {code} on all")


async def policy(lab, node, at_least):
    flags = "--claims", 1, "--at-least", at_least, "--step", "60s", "--grace", "3s", "--yes"
    await command(node, "retain", *flags, "--authority", lab.root / "authority.key")


async def main(scratch):
    with make(scratch, 5) as lab:
        await lab.up()
        *others, c = lab.nodes
        old = await say(c, kind="observe", subject="old", verdict="bad", at=ago(180))
        await observe(c, "new")
        await lab.agree(2)
        absent = f"{int(old[:16], 16) - 1:016x}-{'a1' * 32}"
        p = await say(c, kind="derive", subject="p", verdict="bad", parents=[absent], at=ago(120))
        holders = [n for n, code in zip(others, await codes(others, p)) if code == 202]
        need(len(holders) == 1, "harness: one holder")
        rest = [n for n in others if n not in holders]
        holders[0].kill()
        wipe(c)
        await policy(lab, rest[0], "1h")
        await give(rest, old, 410)
        if not CONTROL:
            c.start()
            await asyncio.sleep(20)
        holders[0].start()
        await give(holders, old, 410)
        await asyncio.sleep(3)
        await lab.up()
        await asyncio.sleep(30)
        figure = f"after one lost disk, the nodes answer {(got := await codes(lab.nodes, p))} for the pending claim"
        need(202 in got, figure)
    return figure


run(main)
