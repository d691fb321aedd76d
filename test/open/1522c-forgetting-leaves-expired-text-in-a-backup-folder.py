"""Text that several claims shared stays in a backup folder's dictionary after they have expired and their snapshot is forgotten.

Steps: twenty of 1,000 claims share a password. Back up, let them expire, back up again, and forget the first snapshot. With CONTROL there is no first run.
Right: the folder has no dictionary that was made from them.
Cause: a folder keeps each dictionary as long as any claim uses it, and packs no claim again that it has saved.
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

        async def packed():
            return (node.dir / "data/log/00000001.log").stat().st_size < 300_000

        await until(packed, 30, "harness: a packed log")
        before = await dictionaries()
        if not CONTROL:
            await command(node, "backup", folder)
        await short_policy(lab, at_least="1h")
        await until(lambda: passed([node], utc(7000)), 30, "harness: the drop")
        await command(node, "backup", folder)
        await asyncio.sleep(2)
        await command(node, "backup", folder, "--forget-older-than", "1s")
        kept = [path for path in folder.glob("dictionaries/*") if any(d in path.read_bytes() for d in before)]
        figure = f"the folder has {len(kept)} dictionaries that were made from the expired claims"
        need(not kept, figure)
    return figure


run(main)
