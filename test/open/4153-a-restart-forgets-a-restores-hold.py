"""A node that restarts in the middle of a restore forgets the hold, and serves the half as current while the restore still runs.

Steps: one node. Bugs are paged, resolved, exported and dropped. Restore. Between two pieces, restart the node. The restore goes on, sends the rest, and asks to be run again.
Right: no plain read shows the bugs as open, and nothing pages.
Promise: a restore holds back reads and streams "from the first claim that it brings until the node has the last" (docs/operations.md); a restart never costs a right answer.
Cause: holds are in memory alone, and hold.place is not repeated before later pieces. Only the next renewal, up to 3 s later, places another.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *
from operator_steps import serving, step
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
    with make(scratch, 1) as lab:
        await lab.up()
        a = lab.nodes[0]
        async with Pager(scratch, "--open") as pager:
            await pager.start(a)
            first, rest = await fixed_and_expired(lab, pager, scratch)
            restore = await begin_restore(lab, first)
            if not CONTROL:
                a.kill()
                await serving(a)
            shown, end = 0, now() + 5
            while now() < end:
                shown = max(
                    shown, len((await a.call("/v1/findings?prefix=libpng&open=true"))[1].get("findings", []))
                )
                await asyncio.sleep(0.05)
            await restore.communicate(rest)
            await asyncio.sleep(3)
            after = len((await a.get("/v1/findings?prefix=libpng&open=true"))["findings"])
        figure = f"plain reads showed {shown} resolved bugs as open during the restore (exit {restore.returncode}) and {after} after it, with {pages(pager)} new pages"
        need(not shown and not pages(pager), figure)
    return figure


run(main)
