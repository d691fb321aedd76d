"""As 4151, but the live bug was confirmed and resolved on a cut-off node that heals during a restore. The watch and the pager never hear of it.

Steps: three nodes, with a watch and a pager on A. C is cut off, and its agents confirm and resolve a bug. A restore, which has nothing on that
  bug, begins on A. The split heals, and the restore ends. With CONTROL the restore ends first.
Right: a rise and a fall, as with de97a1f.
Promise: a watch gives an event for each finding that reaches its threshold (H20), and "misses nothing" (K24).
Cause: Watch.isHistory in internal/query/watch/restores.go takes every claim of the stretch that is dated before Began for a restored one.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *
from operator_steps import step
from pagers import Pager

BUGS = [f"libpng bug {i}" for i in range(10)]


async def fixed_and_expired(lab, pager, scratch):
    """Bugs are paged, resolved, exported and dropped. Returns the export, cut before the resolves."""
    a = lab.nodes[0]
    for agent in 0, 1:
        ids = await batch(
            a, [dict(kind="observe", subject=bug, verdict="exploitable") for bug in BUGS], agent
        )
    await pager.tells(BUGS[-1])
    for _ in range(20):  # more than one piece of a restore
        await noise(a, 100, body=" ".join(["lorem ipsum"] * 600))
    await batch(a, [dict(kind="resolve", parents=[i]) for i in ids])
    await pager.tells(BUGS[-1], 2)
    await level(lab)
    await step(a, "export", scratch / "export")
    await short_policy(lab, "--total", "100", claims=50)

    async def gone():
        await noise(a, 50)
        return not any(
            [(await n.call("/v1/findings?prefix=libpng"))[1].get("findings", 1) for n in lab.nodes]
        )

    await until(gone, 90, "harness: the bugs expire")
    await authority(lab, a, "retain", "--all")
    await asyncio.sleep(3)
    await level(lab)
    lines = (scratch / "export").read_bytes().splitlines(True)
    return b"".join(lines[:-20]), b"".join(lines[-20:])


async def begin_restore(lab, first):
    """`echomem restore -` on the first node, until every node has the bugs' witnesses."""
    a = lab.nodes[0]
    p = await asyncio.create_subprocess_exec(
        a.binary,
        "restore",
        "-",
        *as_operator(a, "restore"),
        env=a.env(),
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
    )
    p.stdin.write(first)
    await p.stdin.drain()

    async def spread():
        return all(
            [
                (await n.call("/v1/findings?prefix=libpng&stale=true"))[1].get("findings")
                for n in lab.nodes[:2]
            ]
        )

    await until(spread, 30, "harness: the first piece")
    await asyncio.sleep(1)
    return p


def pages(pager):
    return len([r for r in pager.reports if not r.get("fell")]) - len(BUGS)


async def main(scratch: Path) -> str:
    with make(scratch, 3) as lab:
        await lab.up()
        (a, b, c), seen = lab.nodes, []

        async def watch():
            async for event in a.events("/v1/watch?min_count=2&open=true&prefix=live"):
                seen.append("fell" if event.get("fell") else "rose")

        async with Pager(scratch, "--open") as pager:
            await pager.start(a)
            first, rest = await fixed_and_expired(lab, pager, scratch)
            watching = asyncio.create_task(watch())
            split([a, b], [c])
            ids = [
                await say(c, agent, kind="observe", subject="live bug", verdict="exploitable")
                for agent in (0, 1)
            ]
            resolve = await say(c, kind="resolve", parents=ids[-1:])
            restore = await begin_restore(lab, first)
            if CONTROL:
                await restore.communicate(rest)
            split()

            async def arrived():
                return (await a.call(f"/v1/claims/{resolve}?stale=true"))[0] == 200

            await until(arrived, 40, "harness: the heal")
            if not CONTROL:
                await restore.communicate(rest)
            await asyncio.sleep(5)
            need(not watching.done(), "harness: the watch ended")
            watching.cancel()
        figure = f"the watch gave {seen}, and the pager {pager.told('live bug')}"
        need(seen == ["rose", "fell"], figure)
    return figure


run(main)
