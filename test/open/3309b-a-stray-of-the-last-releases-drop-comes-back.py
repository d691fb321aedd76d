"""A second record that the last release left of a claim, which it then dropped, still comes back at a rebuild.

Steps: as in 3309, but the last release meets the damage and makes the drop. A is then upgraded, and its index removed.
Right: every node still says open_count 1, and holds 203 claims.
Promise: "a drop is never undone" (docs/expiry.md).
Cause: internal/store/strays.go knows a spare record by its claim being held. One whose claim has gone looks like a record that was left out.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *


def ago(hours):
    return (datetime.now(timezone.utc) - timedelta(hours=hours)).isoformat()


async def numbers(node):
    (finding,) = (await node.get("/v1/findings?subject=the+bug"))["findings"]
    return finding["count"], finding["open_count"]


async def main(scratch: Path) -> str:
    with Lab(
        scratch, 3, "--hosts", "127.0.1.1,127.0.1.2,127.0.1.3", binary=os.environ["ECHOMEM_BEFORE"]
    ) as lab:
        a, b, _ = lab.nodes
        await lab.up()
        seen = await say(
            a,
            kind="observe",
            subject="the crash",
            verdict="exploitable",
            body="the place of the flip",
            at=ago(60),
        )
        await say(a, kind="derive", parents=[seen], subject="the bug", verdict="exploitable", at=ago(55))
        await say(b, kind="observe", subject="the crash", verdict="exploitable")
        await lab.agree(3)

        a.kill()
        path = a.dir / "data/log/00000001.log"
        content = bytearray(path.read_bytes())
        need(b"the place of the flip" in content, "harness: the claim is not in the log as plain text")
        content[content.index(b"the place of the flip")] ^= 0 if CONTROL else 1
        path.write_bytes(content)
        await lab.up()
        await lab.agree(3)

        await batch(a, [dict(kind="observe", subject=f"other {i}", verdict="v") for i in range(200)])
        await lab.agree(203)
        await retain(lab, "--claims", "100", "--now")
        await lab.agree(202)
        await say(b, 1, kind="observe", subject="the bug", verdict="exploitable")
        await lab.agree(203)
        need(
            [await numbers(n) for n in lab.nodes] == [(1, 1)] * 3, "harness: the finding did not start again"
        )

        a.kill(signal.SIGTERM)
        a.binary = build(scratch)
        shutil.rmtree(a.dir / "data/index")
        await lab.up()
        await asyncio.sleep(10)
        await level(lab)
        after = [await numbers(n) for n in lab.nodes]
        need(
            all(open_count == 1 for _, open_count in after),
            f"(count, open_count) went from (1, 1) on each node to {after}, with nothing published",
        )
        await lab.agree(203)
        return f"(count, open_count) is {after}"


run(main)
