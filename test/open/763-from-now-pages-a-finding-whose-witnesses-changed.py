"""A pager whose node is down at its first start with `--from now` pages a finding that stood all along, if one witness was replaced meanwhile.

Promise: docs/commands.md, "Watching": --from now skips what stood when the watch first started, even if its node answers only later. It then goes by the claims' `at`.
Steps: a finding has count 2. The pager starts while its node is down. A third agent observes, and then the first retracts, so the count goes 2, 3, 2. The node starts. Nothing is backdated, unlike in 486.
Got: the finding is paged as a rise.
Right: no page.
Cause: internal/pager/asof.go asOf() counts today's witnesses that are older than the start, and so heeds a retraction that is dated after it.
Control: nobody retracts.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 3) as lab:
        await lab.up()
        a, b, c = lab.nodes
        _, first = await observe(b, "old")
        await observe(c, "old")
        await level(lab)
        a.kill(signal.SIGTERM)
        pages = scratch / "pages"
        pages.touch()
        pager = subprocess.Popen(
            [a.binary, "watch", "--from", "now", "--state", scratch / "state", "--exec", f"cat >> {pages}"],
            env=a.env(4),
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )

        async def paged_last():
            return '"new"' in pages.read_text()

        try:
            await asyncio.sleep(4)
            await observe(c, "old", 1)
            if not CONTROL:
                await say(b, kind="retract", parents=[first["id"]])
            await lab.up()
            await asyncio.sleep(6)
            await observe(b, "new"), await observe(c, "new")
            await until(paged_last, 60, "harness: the last page")
        finally:
            pager.kill(), pager.wait()
        paged = [json.loads(line)["subject"] for line in pages.read_text().splitlines()]
        need(paged == ["new"], f"only one finding rose; it paged {paged}")
    return paged


run(main)
