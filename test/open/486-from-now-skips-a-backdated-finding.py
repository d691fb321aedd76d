"""A pager whose node is down at its first start never reports a finding that is published meanwhile with an earlier `at`.

Promise: docs/commands.md, "Watching": --from now skips what stood when the watch first started, even if its node answers only later.
Steps: the pager starts with --from now while its node is down. Two agents on other nodes confirm a finding, dated an hour ago. The node starts.
Got: only a later finding is reported.
Right: both.
Cause: internal/pager/fromnow.go goes by the claims' `at`, and no node records when a claim was published.
Control: the claims are not backdated.
"""

import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


async def main(scratch):
    with make(scratch, 3) as lab:
        await lab.up()
        a, b, c = lab.nodes
        pages = scratch / "pages"
        pages.touch()
        a.kill(signal.SIGTERM)
        pager = subprocess.Popen(
            [a.binary, "watch", "--from", "now", "--state", scratch / "state", "--exec", f"cat >> {pages}"],
            env=a.env(4),
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )

        async def started():
            return (scratch / "state").exists()

        async def paged_last():
            return '"after"' in pages.read_text()

        try:
            await until(started, 60, "harness: the pager starts")
            await asyncio.sleep(3)
            at = (datetime.now(timezone.utc) - timedelta(hours=0 if CONTROL else 1)).isoformat()
            await observe(b, "meanwhile", at=at), await observe(c, "meanwhile", at=at)
            await lab.up()
            await asyncio.sleep(6)
            await observe(b, "after"), await observe(c, "after")
            await until(paged_last, 60, "harness: the last page")
        finally:
            pager.kill(), pager.wait()
        paged = [json.loads(line)["subject"] for line in pages.read_text().splitlines()]
        need(
            sorted(paged) == ["after", "meanwhile"],
            f"two findings rose while the pager ran; it paged {paged}",
        )
    return "both paged"


run(main)
