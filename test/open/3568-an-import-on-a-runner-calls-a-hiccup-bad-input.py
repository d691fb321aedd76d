"""On an ephemeral node, a hiccup of the permanent ones makes `import` end with 1, as for bad input, and MCP say that nothing was published.

Steps: cut an ephemeral node off for 4 s. Meanwhile import a good line there, and call MCP's `report`.
Right: each is tried again and succeeds, as `observe` does, or says to try again: the import with exit code 3.
Promise: exit code 3 is for a node that "is away, busy, full or catching up", and 1 for refused input (docs/reference/commands.md).
`unkept`: "Send it again." (docs/reference/api.md)
Cause: Item.conclude in internal/tools/importer/requests.go keeps only the text of an item's problem, so a 503 or 507 of one item
counts as a bad line. The claims are in fact held, and count once the link is back.
"""

import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from faults import *
from mcp_agent import Agent

LOG = """==4711==ERROR: AddressSanitizer: heap-buffer-overflow on address 0x602000000015 at pc 0x55d1 bp 0x7ffc sp 0x7ffd
WRITE of size 1 at 0x602000000015 thread T0
    #0 0x55d1c0de1234 in copy_row /src/png/read.c:16:3
    #1 0x55d1c0de3456 in main /src/png/main.c:9:2

SUMMARY: AddressSanitizer: heap-buffer-overflow /src/png/read.c:16:3 in copy_row
"""


async def main(scratch: Path) -> str:
    (scratch / "asan.log").write_text(LOG)
    (scratch / "claims.jsonl").write_text(
        json.dumps({"kind": "observe", "subject": "bug", "verdict": "exploitable"})
    )
    with Lab(scratch, 3, "--ephemeral", "1", "--hosts", "127.0.1.1,127.0.1.2,127.0.1.3,127.0.1.4") as lab:
        await lab.up()
        *permanent, runner = lab.nodes
        with Agent(runner, scratch, 1) as agent:
            if not CONTROL:
                split(permanent, [runner])
                asyncio.get_running_loop().call_later(4, split)
            (code, _), (observed, _), report = await asyncio.gather(
                cli(runner, "import", scratch / "claims.jsonl"),
                cli(runner, "observe", "other", "exploitable"),
                asyncio.to_thread(agent.attempt, "report", file="asan.log", project="png"),
            )
        await asyncio.sleep(0 if CONTROL else 8)
        said, held = report["content"][0]["text"], (await permanent[0].status())["claims"]
        figure = f"observe ended with {observed} and import with {code}; report said {said[:40]!r}; the lab then had {held} of the 3 claims"
        need(code in (0, 3) and "nothing was published" not in said, figure)
    return figure


run(main)
