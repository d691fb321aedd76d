"""A piped log has a crash, and its node is away, so the import saves it and names a command. The bug is fixed and resolved, and somebody then runs that command.
The saved request has no time, so the old crash is dated now, and reopens the bug as a regression.

Promise: docs/import.md: a report is dated "when it came through a pipe".
Cause: (e219982b) internal/tools/importer/publish.go:keepUnsent writes items that clock.date could not date, since that asks the node. item.read is known, and is dropped.
Fix: give such an item item.read, by this machine's clock, as its `at`.
With CONTROL the saved file is imported before the resolve.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from crash_logs import *


async def main(scratch: Path) -> str:
    with make(scratch, 1) as lab:
        await lab.up()
        node, work = lab.nodes[0], scratch / "work"
        work.mkdir()
        finding = (await imported(node, crash_log(scratch, 110), agent=1))["finding"]
        node.kill(signal.SIGTERM)
        subprocess.run(
            [node.binary, "import", "-", "--mine", "--project", "png"],
            input=crash_log(scratch, 111).read_text(),
            capture_output=True,
            text=True,
            env={**node.env(), "TMPDIR": str(work)},
        )
        [saved] = work.iterdir()
        await lab.up()
        if CONTROL:
            await command(node, "import", "--mine", saved)
        await say(node, kind="resolve", finding=finding)
        await command(node, "import", "--mine", saved)
        f = await node.get(f"/v1/findings/{finding}")
    figure = f"both crashes came before the resolve, and the open count is {f['open_count']}"
    need(f["open_count"] == 0, figure)
    return figure


run(main)
