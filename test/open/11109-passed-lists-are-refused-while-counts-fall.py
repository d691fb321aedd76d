"""A lab of three takes 1,333 claims a second, of which 5% are retractions of recent ones. A rebuilding node is asked for the 1,000 newest findings. No node fails.

Promise (P85): the node passes reads. Here some get 503 "a second peer has a lower count", and the guest drops healthy peers for it.
Cause: api/standin.go:confirm checks the counts of a list against its present state, so any retraction or resolve since the stand-in read them is a denial. guest/guest.go:Read gives up after three.
Fix to try: have the second confirm a count that the finding had at the stand-in's version, or leave out and read again only the items that it denies.
With CONTROL nothing is retracted.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from guests import *


RATE, SHARE = 1333, 0 if CONTROL else 0.05


async def main(scratch: Path) -> str:
    with make(scratch, 3) as lab:
        guest, *peers = lab.nodes
        await stocked(lab)
        disk = await rebuild(lab, guest, delay=2)
        sent = 0

        async def traffic(node):
            nonlocal sent
            own, began, ticks = [], now(), 0
            while True:
                retracted = [
                    own.pop(random.randrange(len(own))) for _ in range(10) if own and random.random() < SHARE
                ]
                claims = [
                    dict(kind="observe", subject=f"crash {random.random()}", verdict="v")
                    for _ in range(10 - len(retracted))
                ]
                ids = await batch(node, claims + [dict(kind="retract", parents=[p]) for p in retracted])
                own, ticks, sent = (own + ids[: len(claims)])[-500:], ticks + 1, sent + 10
                await asyncio.sleep(began + ticks * 10 / (RATE / 2) - now())

        load = [asyncio.create_task(traffic(n)) for n in peers]
        await asyncio.sleep(2)
        began, sent, seen, slowest = now(), 0, defaultdict(int), 0
        while now() - began < 30:
            asked = now()
            code, reply, _ = await ask(guest, f"/v1/findings?limit={os.environ.get('LIMIT', 1000)}")
            seen[
                code
                if code == 200
                else f"{code} {'lower count' if 'lower count' in reply['detail'] else reply['detail'][-60:]}"
            ] += 1
            slowest = max(slowest, now() - asked)
            await asyncio.sleep(0.2)
        rate = sent / (now() - began)
        for task in load:
            task.cancel()
        need((await ask(guest, "/healthz"))[1]["state"] != "ready", "harness: the rebuild has ended")
        disk.end()
        drops = log_of(guest).count("no longer passing calls")
    figure = f"at {rate:.0f} claims a second, passed lists got {dict(seen)}, in up to {slowest:.1f} s; the guest dropped a peer {drops} times"
    need(set(seen) == {200}, figure)
    return figure


run(main)
