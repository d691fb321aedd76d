"""Text that several claims shared goes into a backup folder's dictionary, though they expired before its first run.

Steps: twenty of 1,000 claims share a password, and expire. Back up at once. With CONTROL that waits until the node has packed its log again.
Right: the folder has no dictionary that was made from them.
Cause: a node keeps its old dictionaries for a while after a drop, and a folder keeps each as long as any claim uses it.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from expiring import *


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab:
        await lab.up()
        node, folder = lab.nodes[0], scratch / "backups"
        old = dict(body="correct horse battery staple", at=stamp(7200))
        reports = [old if i % 50 == 1 else dict(body=f"a line of report {i}\n" * 40) for i in range(1000)]
        await batch(
            node,
            [dict(kind="observe", subject=f"report {i}", verdict="v", **r) for i, r in enumerate(reports)],
        )

        async def dictionaries():
            return {path.read_bytes() for path in (node.dir / "data/log").glob("*.dictionary")}

        await until(dictionaries, 30, "harness: a dictionary")
        before = await dictionaries()
        await short_policy(lab, at_least="1h")
        await until(lambda: passed([node], utc(7000)), 30, "harness: the drop")
        await asyncio.sleep(10 if CONTROL else 0)
        await command(node, "backup", folder)
        kept = [path for path in folder.glob("dictionaries/*") if any(d in path.read_bytes() for d in before)]
        figure = f"the folder has {len(kept)} dictionaries that were made from the expired claims"
        need(not kept, figure)
    return figure


run(main)
