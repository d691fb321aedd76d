"""A resolve with no --at hides crashes in its own fix, if they give the fix's time as --built-at. This is the rest of 3352.

Steps: two agents report a crash. A fix is committed, and a moment later the bug is resolved, with no time. Three agents crash that commit.
Right: the open count is 3, as with CONTROL, where they give no --built-at. It is 0, since nothing tells that commit from the one before the fix.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *

LOG = """=={pid}==ERROR: AddressSanitizer: heap-buffer-overflow on address 0x602000{pid}018 at pc 0x7f11 bp 0x7ffd sp 0x7ffc
WRITE of size 9 at 0x602000{pid}018 thread T0
    #0 0x55f6 in read_header src/read.c:9
    #1 0x55f7 in main src/main.c:27
"""


async def answer(node, *args, agent=0):
    return json.loads((await command(node, *args, "--json", agent=agent)).splitlines()[0])


async def main(scratch: Path) -> str:
    stamp = lambda: datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    with make(scratch, 3) as lab:
        await lab.up()

        async def crash(node, pid, commit):
            (scratch / "run.log").write_text(LOG.format(pid=pid))
            return await command(
                node,
                "import",
                scratch / "run.log",
                "--project",
                "png",
                *["--built-at", commit] * (not CONTROL),
            )

        old = stamp()
        for pid, node in enumerate(lab.nodes[:2], 100):
            await crash(node, pid, old)
        await level(lab)
        finding = (await lab.nodes[0].get("/v1/findings"))["findings"][0]
        need(finding["count"] == 2, "harness: the crash does not count 2")
        fix = stamp()
        await command(lab.nodes[0], "resolve", finding["id"], "--body", "fixed in 9f2c1e")
        await level(lab)
        for pid, node in enumerate(lab.nodes, 200):
            await crash(node, pid, fix)
        await level(lab)
        finding = await lab.nodes[0].get(f"/v1/findings/{finding['id']}")
        need(
            finding["open_count"] == 3,
            f"three agents crashed the fix, and the open count is {finding['open_count']} of {finding['count']}",
        )
    return "the failed fix shows"


run(main)
