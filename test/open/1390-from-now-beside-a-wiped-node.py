"""A pager that first starts beside a wiped node never reports a finding that is published meanwhile with an earlier `at`.

Steps: a node is stopped and loses its data. The pager starts with --from now. Two agents on other nodes confirm a finding, dated an hour ago. The node refills.
Got: only a later finding is reported. Right: both.
Cause: a node that refills does not know when the lab accepted what it pulls, so it goes by the dates.
CONTROL=1: the node keeps its data.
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
        if not CONTROL:
            shutil.rmtree(a.dir / "data")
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
            at = (datetime.now(timezone.utc) - timedelta(hours=1)).isoformat()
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
