"""A node whose network flaps refuses publishes with 429 for seconds, in a lab that is far from overloaded.

Promise: docs/api.md, "Overload": "Being cut off, one frozen peer and a heal cause no refusal"; docs/concepts.md: "In a split every side takes publishes" (553's kin).
Steps:   three nodes. One takes 20 publishes a second, and one batch of 100 claims a second. Its network is cut six times, for 0.3 to 1 s, with 0.05 to 0.4 s
         between. That is done up to twelve times, until a publish is refused. BODY gives the size of the batch's bodies.
Got:     429 "claims are being published faster than the lab can take them" for up to half of a round's publishes.
Right:   201 or 202, as in one unbroken cut.
Cause:   by reading: mesh/spread/abroad.go frees the window only when the node is alone, and heartbeats in the gaps keep it from being so while its own claims
         are still held up. mesh/flow/gate.go then refuses after a wait of 1 s, and goes on refusing.
CONTROL=1: one unbroken cut of 6 s in place of the six."""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *


def stamp(seconds=0):
    return (datetime.now(timezone.utc) + timedelta(seconds=seconds)).isoformat().replace("+00:00", "Z")


async def main(scratch):
    choose, body = random.Random(SEED), "x" * int(os.environ.get("BODY", 4000))
    with make(scratch, 3) as lab:
        await lab.up()
        for turn in range(int(os.environ.get("ROUNDS", 12))):
            await asyncio.sleep(3)
            a = lab.nodes[turn % 3]
            cuts = (
                [(6, 0)]
                if CONTROL
                else [(choose.uniform(0.3, 1), choose.uniform(0.05, 0.4)) for _ in range(6)]
            )

            async def flap():
                await asyncio.sleep(1)
                for cut, gap in cuts:
                    await asyncio.to_thread(split, [a], [n for n in lab.nodes if n is not a])
                    await asyncio.sleep(cut)
                    await asyncio.to_thread(split)
                    await asyncio.sleep(gap)

            async def one_batch(i):
                await asyncio.sleep(i)
                claims = [
                    dict(kind="observe", subject=f"s {turn} {i} {k}", verdict="v", body=body)
                    for k in range(100)
                ]
                return (await a.call("/v1/claims/batch", {"claims": claims}, 1))[0]

            _, (singles, *_), *batches = await asyncio.gather(
                flap(), probe(a, 8, rate=20), *map(one_batch, range(8))
            )
            refused = singles.get(429, 0)
            need(
                not refused and 429 not in batches,
                f"round {turn}: 429 for {refused} of 160 publishes and {batches.count(429)} of 8 batches",
            )
    return "no 429"


run(main)
