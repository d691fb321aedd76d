"""Findings with conclusions take several times as long to evaluate as with ECHOMEM_BEFORE.

Steps: twenty agents observe, derive from their own claims, and retract. After each of some voids, list the findings that stand.
Right: that takes under twice the processor time, as with CONTROL, where both labs run this release.
"""

import os
import random
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from faults import *

AGENTS = 20


def request(rng, turn, own):
    claim = {"subject": f"bug {turn + int(rng.expovariate(1 / 6))}", "verdict": "crashes"}
    if own and rng.random() < 0.4:
        return claim | {"kind": "derive", "parents": rng.choices(own, k=3)}
    if rng.random() < 0.5:
        claim["subject"] = f"case {rng.random()}"
    return claim | {"kind": "observe", "run": f"job-{turn}-{rng.randrange(40)}"}


async def seconds(scratch, binary):
    rng, own = random.Random(1), [[] for _ in range(AGENTS)]
    os.environ["ECHOMEM"] = str(binary)
    with make(scratch, 1, "--agents-per-node", str(AGENTS)) as lab:
        await lab.up()
        [node] = lab.nodes
        for turn in range(200):
            for agent in range(AGENTS):
                parents = own[agent] if turn % 3 else []
                own[agent] = await batch(node, [request(rng, turn, parents) for _ in range(10)], agent)
            await say(node, turn % AGENTS, kind="retract", parents=own[turn % AGENTS][:1])
        began = node.cpu_seconds()
        for hours in range(1, 11):
            span = ("--since", f"{hours + 1}h", "--until", f"{hours}h", "--dated-only")
            key = ("--authority", lab.root / "authority.key")
            await command(node, "void", "agent", node.agents[0]["name"], *span, *key)
            await node.get("/v1/findings?min_count=2&limit=1000")
        return node.cpu_seconds() - began


async def main(scratch):
    ours = build(scratch)
    now = await seconds(scratch, ours)
    before = await seconds(scratch, ours if CONTROL else os.environ["ECHOMEM_BEFORE"])
    figure = f"the lists took {now:.2f} s of processor time, against {before:.2f} s"
    need(now < 2 * before, figure)
    return figure


run(main)
