"""A thousand watches on one core stay seconds behind after a burst.

Steps: 1,000 watches with mixed thresholds follow a node that has one core. Publish 40,000 claims, and then confirm one more bug. CONTROL has ten watches.
Right: every watch names that bug within 5 s.
Cause: a crowd that is behind is not much faster than the lab.
"""

import os
import random
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "lib"))
from crowding import crowded
from faults import *


async def main(scratch):
    with make(scratch, 1, "--agents-per-node", "20") as lab:
        await lab.up()
        [node] = lab.nodes
        rng, begun, watches = random.Random(1), set(), 10 if CONTROL else 1000

        async def confirm(subject):
            for agent in range(5):
                await observe(node, subject, agent)

        async def watch(n):
            options = ("", "&open=true", "&changes=true", "&verdict=exploitable")[n % 4]
            reader, writer = await node._dial()
            code, _ = await node._send(
                (reader, writer), f"/v1/watch?min_count={1 + n % 5}{options}", None, n % 20
            )
            need(code == 200, f"harness: a watch with {options!r} gave {code}")
            text = b""
            while b"the last bug" not in text:  # unparsed, so that the readers keep up
                piece = await reader.read(1 << 20)
                need(piece, "harness: a watch has ended")
                text = text[-20:] + piece
                if n not in begun and b"the first bug" in text:
                    begun.add(n)
            writer.close()

        async def all_begun():
            if crowd.done():
                crowd.result()
            return len(begun) == watches

        await confirm("the first bug")
        crowd = asyncio.gather(*map(watch, range(watches)))
        await until(all_begun, 60, "harness: the watches begin")
        with crowded(lab.nodes, 0):
            for turn in range(200):
                subjects = (f"bug {rng.randrange(10_000)}" for _ in range(200))
                claims = [
                    dict(kind="observe", subject=s, verdict="exploitable", run=f"job-{turn}")
                    for s in subjects
                ]
                await batch(node, claims, turn % 5)
            await confirm("the last bug")
            began, used = now(), node.cpu_seconds()
            await crowd
        late = now() - began
        figure = f"the last watch was {late:.1f} s late, of which the node worked {node.cpu_seconds() - used:.1f} s"
        need(late < 5, figure)
    return figure


run(main)
