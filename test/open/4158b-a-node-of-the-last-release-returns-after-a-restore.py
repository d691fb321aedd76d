"""A node of de97a1f that is cut off during a restore, and returns as it was, pages resolved bugs.

Steps: three nodes of de97a1f, of which two are upgraded. Bugs are paged, resolved, exported and dropped. The third, which has the pager, is cut off for the restore.
Right: no page.
Promise: a restore "holds back every node's reads and streams" (docs/operations.md).
Cause: that release knows no holds. CONTROL upgrades it too.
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
            [(await n.call("/v1/findings?prefix=libpng&stale=true"))[1].get("findings") for n in lab.nodes]
        )

    await until(spread, 30, "harness: the first piece")
    await asyncio.sleep(1)
    return p


def pages(pager):
    return len([r for r in pager.reports if not r.get("fell")]) - len(BUGS)


async def main(scratch: Path) -> str:
    with Lab(
        scratch, 3, "--hosts", "127.0.1.1,127.0.1.2,127.0.1.3", binary=os.environ["ECHOMEM_BEFORE"]
    ) as lab:
        await lab.up()
        a, b, c = lab.nodes
        async with Pager(scratch, "--open") as pager:
            await pager.start(b)
            await fixed_and_expired(lab, pager, scratch)
            for node in lab.nodes if CONTROL else (a, c):
                node.kill(signal.SIGTERM)
                node.binary = build(scratch)
                await lab.up()
            split([b], [a, c])
            await asyncio.sleep(15)
            code, said = await cli(a, "restore", scratch / "export")
            split()
            await level(lab)
            await asyncio.sleep(8)
        figure = f"the restore exits with {code} ({said.strip()}), and {len(BUGS)} resolved bugs got {pages(pager)} new pages"
        need(not pages(pager), figure)
    return figure


run(main)
