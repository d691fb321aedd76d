"""A resolve hides a regression that an agent dates among its own earlier sightings.

Steps: an agent makes 5,000 sightings of one bug, which is resolved. Its clock goes back, and it sees the bug again. In a second
finding, it sends a crash, a resolve and a new crash in one batch, all with one `default_at`.
Right: open_count 1 in both, as with a later date (CONTROL).
Promise: "no wrong clock hides" a regression (docs/triage.md).
Cause: claim/seen.go names sightings by date, and past 4,096 dates by a span of each origin's.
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
        for first in range(0, 5000, 1000):
            await batch(node, [crash("busy", str(i), stamp(6000 - i)) for i in range(first, first + 1000)])
        await say(node, kind="resolve", parents=[await say(node, **crash("busy", "last", stamp()))])
        await say(node, **crash("busy", "again", stamp() if CONTROL else stamp(5500.5)))

        parent, date = await say(node, **crash("quiet", "first", stamp())), stamp()
        fix = dict(kind="resolve", parents=[parent], default_at=date)
        await batch(
            node, [crash("quiet", "old", date), fix, crash("quiet", "new", stamp() if CONTROL else date)]
        )

        shown = [(await node.get(f"/v1/findings?subject={s}"))["findings"][0] for s in ("busy", "quiet")]
        figure = ", ".join(f"{f['subject']}: open_count {f['open_count']}" for f in shown)
        need(all(f["open_count"] == 1 for f in shown), figure)
    return figure


run(main)
