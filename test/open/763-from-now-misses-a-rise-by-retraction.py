"""A pager whose node is down at its first start with `--from now` misses a finding that a retraction raises meanwhile.

Promise: docs/commands.md, "Watching": --from now skips what stood when the watch first started, even if its node answers only later.
Steps: an agent concludes a finding from two runs, and two others observe it from one of those runs each, so the count is 1. The pager starts while its node is down.
The first retracts, so the two copies stand and the count is 2. The node starts.
Got: the finding is not paged.
Right: a page.
Cause: internal/pager/fromnow.go goes by today's witnesses, and both are older than the start.
Control: nobody retracts, and a further agent observes.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 3) as lab:
        await lab.up()
        a, b, c = lab.nodes
        roots = [(await observe(b, "root", run=job))[1]["id"] for job in ("one", "two")]
        first = await b.get(
            "/v1/claims/" + await say(b, kind="derive", subject="old", verdict="bad", parents=roots)
        )
        await level(lab)
        for agent, job in enumerate(("one", "two")):
            await say(c, agent, kind="observe", subject="old", verdict="bad", run=job)
        await level(lab)
        count = (await a.get("/v1/findings/" + first["finding"]))["count"]
        need(count == 1, f"harness: the count is {count}")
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
            if CONTROL:
                await say(c, 2, kind="observe", subject="old", verdict="bad")
            else:
                await say(b, kind="retract", parents=[first["id"]])
            await lab.up()
            await asyncio.sleep(6)
            await observe(b, "new"), await observe(c, "new")
            await until(paged_last, 60, "harness: the last page")
        finally:
            pager.kill(), pager.wait()
        paged = [json.loads(line)["subject"] for line in pages.read_text().splitlines()]
        count = (await a.get("/v1/findings/" + first["finding"]))["count"]
        need(paged == ["old", "new"], f"two findings rose, the old one from 1 to {count}; it paged {paged}")
    return paged


run(main)
