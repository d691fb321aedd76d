"""A resolve hides a regression whose date it lists, where it has no name to go by.

Steps: an agent makes 34,000 sightings of one bug, which is resolved. Its clock goes back past nearly all of them, and it sees the bug
again. In a second finding, it concludes from a crash, which is resolved, and later from a new crash with the very date of the first.
Right: open_count 1 in both, as with later dates (CONTROL).
Promise: "no wrong clock hides" a regression (docs/triage.md).
Cause: a resolve names its finding's latest 32,768 claims. Older ones, and roots in other findings, go by their dates (claim/named.go).
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *


def crash(subject: str, run: str, date: str) -> dict[str, str]:
    return dict(kind="observe", subject=subject, verdict="v", run=run, default_at=date)


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab:
        node = lab.nodes[0]
        await lab.up()
        for first in range(0, 34000, 1000):
            await batch(node, [crash("busy", str(i), stamp(40000 - i)) for i in range(first, first + 1000)])
        await say(node, kind="resolve", parents=[await say(node, **crash("busy", "last", stamp()))])
        await say(node, **crash("busy", "again", stamp() if CONTROL else stamp(39500.5)))

        async def conclude(run: str, date: str) -> str:
            root = await say(node, **crash("crash", run, date))
            return str(await say(node, kind="derive", subject="concluded", verdict="v", parents=[root]))

        date = stamp()
        await say(node, kind="resolve", parents=[await conclude("old", date)])
        await conclude("new", stamp() if CONTROL else date)

        shown = [(await node.get(f"/v1/findings?subject={s}"))["findings"][0] for s in ("busy", "concluded")]
        figure = ", ".join(f"{f['subject']}: open_count {f['open_count']}" for f in shown)
        need(all(f["open_count"] == 1 for f in shown), figure)
    return figure


run(main)
