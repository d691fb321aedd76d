#!/usr/bin/env python3
"""Holds every interface of real nodes against a model of the counts. Start it in the checkout, as root.

It exits with 1 on a difference, and writes that history to TMPDIR. The environment may set SEED, HISTORIES and SIZE,
WILD=1 for extreme times, and ODD=1 for withholding and for claims that only a node without the parent signs.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "open", "lib"))
from delivery import deliver
from histories import generate
from reads import *


async def main(scratch):
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=3g", "none", scratch], check=True
    )  # in this process's own mount namespace
    try:
        return await fuzz(scratch)
    finally:
        subprocess.run(["umount", "-l", scratch])


async def fuzz(scratch):
    with make(scratch, 5 + 2 * ODD, "--agents-per-node", "4") as lab:
        for n in lab.nodes:
            n.more_env = {"GOMAXPROCS": R.choice(["2", "6"])}
        await lab.up()
        await level(lab)
        gens, watchers = lab.nodes[:3], lab.nodes[3:5]
        for n in watchers:
            n.records = [record(r) for r in (await n.get("/v1/records"))["records"]]
        split(gens + lab.nodes[6:], watchers[:1], watchers[1:], *[lab.nodes[5:6]] * ODD)
        await asyncio.sleep(7)
        agents = {n.agents[i]["name"]: (n, i) for n in gens for i in (1, 2, 3)}
        t0 = (int(time.time()) - 10**6) // 1000 * 10**9
        for h in range(1, int(os.environ.get("HISTORIES", 10)) + 1):
            p, base = f"h{h}-", t0 + h * 10**9 + 10**6
            R.seed(f"{SEED} {h}")  # so that the timing of one history does not change the next
            claims, end, records = await generate(lab, gens, agents, p, base)
            if not claims:
                continue
            for n in watchers:
                await deliver(n, claims, end, records, p, base)
            m = Model(claims + end, records)
            dump["f"] = lambda: show(m, claims)
            await check(gens[1], m, p, base, 1, asker=False)
            await alike([gens[0], *watchers], m, p)
            await extras(lab, gens[2], m, claims, records, base, scratch)
            stats["histories"] += 1
            stats["claims published"] += len(claims)
    print(dict(stats))
    need(not seen, f"differences: {dict(seen)}")
    return "all agree"


if __name__ == "__main__":
    run(main)
