"""A retry with an explicit `at`, sent while its node refills an empty disk, becomes a second claim.

Promise: docs/api.md: a retry that sends the same `at` gives the same id.
Steps: Bo reports a run with the very time that Ada gave it, so his claim is put after hers. His node loses its disk, starts cut off, and he retries.
Got: another id, and both claims after the heal. Right: the same id, or a 503.
Cause: only a request with `default_at` is held back during a refill (journal/863).
CONTROL=1: he retries after the refill.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 3) as lab:
        a, b, c = lab.nodes
        await lab.up()
        run = dict(run="nightly-7", at=datetime.now(timezone.utc).isoformat())
        await observe(a, "png", **run)
        await level(lab)
        first = (await observe(b, "png", **run))[1]["id"]
        await level(lab)
        wipe(b)
        split([a, c], [b])
        b.start()
        await until(b.status, 20, "harness: it starts")
        if CONTROL:
            split()
            await level(lab)
        code, again = await observe(b, "png", **run)
        split()
        await level(lab)
        claims = (await a.status())["claims"]
        figure = f"the retry got {code}, the same id: {again.get('id') == first}; {claims} claims for 2 requests, count {await counts(a, 'png')}"
        need(claims == 2, figure)
    return figure


run(main)
